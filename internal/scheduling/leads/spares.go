package leads

import "math"

// sickShare is the share of nodes that spares allow for failing their prolog or their launch.
const sickShare = 0.01

// SparesFor returns how many nodes are prepared beside so many. They are too few about once in 20,000 times.
func SparesFor(nodes int32) int32 {
	sick := sickShare * float64(nodes)
	return int32(math.Ceil(sick+4*math.Sqrt(sick))) + 1
}
