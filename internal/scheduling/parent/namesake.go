package parent

import (
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/lobby"
)

// namesakes has the live and the dying workflows, and the arrays, but no tasks.
type namesakes map[ownedName]idSet

type ownedName struct{ user, name string }

func (n namesakes) set(user, name string, id uint64, in bool) {
	key := ownedName{user, name}
	ids := n[key]
	if in {
		ids.add(id)
	} else {
		ids.remove(id)
	}
	if len(ids) == 0 {
		delete(n, key)
	} else {
		n[key] = ids
	}
}

// registerDying is for a new leader.
func (r *runner) registerDying() {
	for _, id := range slices.Sorted(maps.Keys(r.dying)) {
		d := r.dying[id]
		if d.Name == nil {
			d.Name = new(r.stored(id).GetSummary().GetName())
			r.env.Put(core.NumberKey(dyingTable, id), d)
		}
		r.namesakes.set(d.User, *d.Name, id, d.Ticket.GetArray() == 0)
	}
}

var _ lobby.Registrar = host{}

// Register implements lobby.Registrar.
func (p host) Register(user, name string, id uint64, live bool) {
	p.namesakes.set(user, name, id, live)
}

// Namesake implements lobby.Registrar.
func (p host) Namesake(user, name string, below uint64) uint64 {
	return p.namesakes[ownedName{user, name}].before(below)
}
