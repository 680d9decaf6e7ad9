package fleet

import (
	"encoding/binary"
	"hash/fnv"
)

// Whereabouts digests where each of the first so many agents was last heard to run, if it has nodes or lingers. It is zero until this leader has heard them all.
func (f *Fleet) Whereabouts(agents int, lingering []int32) uint64 {
	digest := fnv.New64a()
	first := f.agents[:min(agents, len(f.agents))]
	for i := range first {
		if first[i].incarnation == 0 && f.inUse(i+1, lingering) {
			return 0
		}
	}
	for i := range first {
		if p := &first[i]; f.inUse(p.number, lingering) {
			_ = binary.Write(digest, binary.BigEndian, []uint64{uint64(p.number), p.machine, p.place}) // A hash takes anything.
		}
	}
	return digest.Sum64()
}

// ReplacedAfter reports whether an agent after the first so many has had a credential for another machine.
func (f *Fleet) ReplacedAfter(agents int) bool {
	for i := agents; i < len(f.agents); i++ {
		if f.agents[i].machine != 0 {
			return true
		}
	}
	return false
}
