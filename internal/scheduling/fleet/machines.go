package fleet

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// Lingering lists, in order, the agents whose nodes have all been removed, and may still have work.
func (f *Fleet) Lingering() (agents []int32) {
	for i := range f.agents {
		if p := &f.agents[i]; f.cluster.Vacant(p.number) && len(f.sharesOn(p))+len(f.fencedOn(p))+len(p.strays) > 0 {
			agents = append(agents, int32(p.number))
		}
	}
	return agents
}

func (f *Fleet) inUse(agent int, lingering []int32) bool {
	_, lingers := slices.BinarySearch(lingering, int32(agent))
	return lingers || !f.cluster.Vacant(agent)
}

// Machines digests where each of the first so many agents was last heard to run, if it has nodes or lingers. It is zero until this leader has heard them all.
func (f *Fleet) Machines(agents int, lingering []int32) uint64 {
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

// Relocates reports whether a greeting is news to Machines.
func (f *Fleet) Relocates(agent int, g *wire.Greeting) bool {
	p := &f.agents[agent-1]
	return p.incarnation == 0 || p.machine != g.Machine || p.place != g.Place
}

// RunOf returns the run that a row is, or nil.
func RunOf(key core.Key, value []byte) (*rows.FleetRun, error) {
	if key.Table() != runTable {
		return nil, nil
	}
	row := &rows.FleetRun{}
	return row, proto.Unmarshal(value, row)
}

// Name returns its job's.
func (r *Run) Name() string { return r.row.Task.Name }
