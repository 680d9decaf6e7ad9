package fleet

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// Lingering lists, in order, the agents whose nodes have all been removed, and may still have work.
func (f *Fleet) Lingering() (agents []int32) {
	for i := range f.agents {
		if p := &f.agents[i]; f.cluster.Vacant(p.number) && len(f.sharesOn(p))+len(fencedOn(p))+len(p.strays) > 0 {
			agents = append(agents, int32(p.number))
		}
	}
	return agents
}

func (f *Fleet) inUse(agent int, lingering []int32) bool {
	_, lingers := slices.BinarySearch(lingering, int32(agent))
	return lingers || !f.cluster.Vacant(agent)
}

// Machines digests where each agent that has nodes, or lingers, was last heard to run. It is zero until this leader has heard them all.
func (f *Fleet) Machines(lingering []int32) uint64 {
	for i := range f.agents {
		if f.agents[i].incarnation == 0 && f.inUse(i+1, lingering) {
			return 0
		}
	}
	digest := fnv.New64a()
	for i := range f.agents {
		if p := &f.agents[i]; f.inUse(p.number, lingering) {
			_ = binary.Write(digest, binary.BigEndian, []uint64{uint64(p.number), p.machine, p.place}) // A hash takes anything.
		}
	}
	return digest.Sum64()
}

// Relocates reports whether a greeting is news to Machines.
func (f *Fleet) Relocates(agent int, g *wire.Greeting) bool {
	p := &f.agents[agent-1]
	return p.incarnation == 0 || p.machine != g.Machine || p.place != g.Place
}

// AllPresent reports whether those agents are all in touch, but for some, which are in order.
func (f *Fleet) AllPresent(lingering []int32, but ...int32) bool {
	for i := range f.agents {
		if _, spared := slices.BinarySearch(but, int32(i+1)); !spared && f.agents[i].state != present && f.inUse(i+1, lingering) {
			return false
		}
	}
	return true
}

// KillUnwanted ends what an agent runs of some jobs, and the ledger lacks.
func (f *Fleet) KillUnwanted(agent int, unwanted func(job uint64) bool) {
	p := &f.agents[agent-1]
	for _, id := range p.forgotten(unwanted) {
		if !slices.Contains(p.watched.spared, id) {
			f.killStray(p, id)
		}
	}
}

// KillUnadopted is KillUnwanted for one job, on every agent.
func (f *Fleet) KillUnadopted(job uint64) {
	for _, p := range f.strayOn[job] {
		f.KillUnwanted(p.number, func(of uint64) bool { return of == job })
	}
}

// Spare keeps both from killing a share in an agent's inventory, if it has been told to stop already. Its job's end or next start still does.
func (f *Fleet) Spare(agent int, state *wire.ShareState) {
	if w := &f.agents[agent-1].watched; state.Killed && state.FrozenAt == 0 {
		w.spared = append(w.spared, state.Share)
	}
}

// HasUnwanted reports whether any of those has yet to end.
func (f *Fleet) HasUnwanted(unwanted func(job uint64) bool) bool {
	for i := range f.agents {
		if p := &f.agents[i]; len(p.strays) > 0 && len(p.forgotten(unwanted)) > 0 {
			return true
		}
	}
	return false
}

// forgotten returns the strays of some jobs, but for those that were written off.
func (p *peer) forgotten(of func(job uint64) bool) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.strays)), func(id uint64) bool { return p.lost[id] != nil || !of(p.strays[id].job) })
}

// Ordered returns the task of a piece that has not been forgotten, with its script.
func (r *Run) Ordered() *wire.Task {
	task := proto.CloneOf(r.row.Task)
	task.Script = cmp.Or(r.script, r.spentScript)
	return task
}

// RunOf returns the run that a row is, or nil.
func RunOf(key core.Key, value []byte) (*rows.FleetRun, error) {
	if key.Table() != runTable {
		return nil, nil
	}
	row := &rows.FleetRun{}
	return row, proto.Unmarshal(value, row)
}
