package sim_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// Each home's user ranks first on its own cluster, second on the next, and last on the third.
func TestHomesThatRankInACircleNeitherChaseNorStarveEachOther(t *testing.T) {
	homes, clusters := []string{"north", "south", "west"}, []string{"ash", "beech", "cedar"}
	const earlier = `{"at":0,"id":"%s%d","user":"of-%[1]s","limit":%[3]d,"runtime":%[3]d,"pieces":[{"cluster":%q,"nodes":2}]}` + "\n"
	var lines strings.Builder
	for i, home := range homes {
		for step := 1; step <= 2; step++ {
			fmt.Fprintf(&lines, earlier, home, step, 3000*step, clusters[(i+step)%3])
		}
	}
	// Any two workflows share a cluster, so they run one at a time.
	random, stop := rand.New(rand.NewPCG(1, 1)), 6000.0
	for n := range 45 {
		runtime, first := float64(100+random.IntN(900)), random.IntN(3)
		lines.WriteString(wide(fmt.Sprint("w", n), homes[n%3], runtime, "", clusters[first], clusters[(first+1)%3]))
		stop += runtime + 15
	}
	checkAllCompleted(t, playAbroad(t, false, fmt.Sprintf(`%s{"at":%g,"stop":true}`, &lines, stop)))
}
