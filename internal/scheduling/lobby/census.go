package lobby

import "tutti/internal/contract/rows"

// A census is what a new leader needs from the tickets of all jobs. It is kept as their rows are
// loaded, so that Start need not look at a million of them.
type census struct {
	// heldInSeat may also have tasks that no longer are.
	heldInSeat []uint64
	// unannounced may likewise have jobs whose hold has since been announced.
	unannounced []uint64
	// restored is set if a restore may hold any.
	restored bool
	// dependents are the jobs that have unmet dependencies.
	dependents map[uint64]bool
	// inside counts each array's tasks that have been let in.
	inside map[uint64]int32
}

// Loaded is called, before Start, with the ticket of each live job. That may be nil.
func (l *Lobby) Loaded(id uint64, t *rows.Ticket) {
	l.growth.add(id, "", afterWeight(t.GetAsked()))
	if len(t.GetAfter()) > 0 {
		l.census.dependents[id] = true
	}
	if t.GetOutside() == heldInSeat {
		l.census.heldInSeat = append(l.census.heldInSeat, id)
	}
	if t.GetUnannounced() {
		l.census.unannounced = append(l.census.unannounced, id)
	}
	l.census.restored = l.census.restored || t.GetRestored() == heldAfterRestore
	l.census.count(t, 1)
}

// Unloaded undoes Loaded.
func (l *Lobby) Unloaded(id uint64, t *rows.Ticket) {
	l.growth.drop(id)
	delete(l.census.dependents, id)
	l.deadlines.forget(id)
	delete(l.names, id)
	l.census.count(t, -1)
}

func (c census) count(t *rows.Ticket, n int32) {
	if t.GetArray() == 0 || !seated(t) {
		return
	}
	c.inside[t.Array] += n
	if c.inside[t.Array] == 0 {
		delete(c.inside, t.Array)
	}
}
