package fleet

import (
	"encoding/binary"
	"hash/fnv"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// Machines digests where each agent that has nodes was last heard to run.
func (f *Fleet) Machines() uint64 {
	digest := fnv.New64a()
	for i := range f.agents {
		if p := &f.agents[i]; !f.cluster.Vacant(p.number) {
			_ = binary.Write(digest, binary.BigEndian, []uint64{uint64(p.number), p.machine, p.place}) // A hash takes anything.
		}
	}
	return digest.Sum64()
}

// AllPresent reports whether those agents are all in touch.
func (f *Fleet) AllPresent() bool {
	for i := range f.agents {
		if f.agents[i].state != present && !f.cluster.Vacant(i+1) {
			return false
		}
	}
	return true
}

// RunOf returns the run that a row is, or nil.
func RunOf(key core.Key, value []byte) (*rows.FleetRun, error) {
	if key.Table() != runTable {
		return nil, nil
	}
	row := &rows.FleetRun{}
	return row, proto.Unmarshal(value, row)
}
