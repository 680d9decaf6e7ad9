package child

import (
	"maps"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/lobby"
)

// holdWeights adds up those of all holds, and of each user's.
type holdWeights struct {
	whole  int
	byUser map[string]int
	// refused has when each workflow's last hold was refused for its weight, if that was lately. Pruned is when the others were dropped.
	refused map[uint64]core.Time
	pruned  core.Time
}

// refusalLife outlasts the parent's pause between tries.
const refusalLife = time.Minute

func (w *holdWeights) note(job uint64, affordable bool, now core.Time) {
	if affordable {
		delete(w.refused, job)
		return
	}
	if w.refused == nil {
		w.refused = map[uint64]core.Time{}
	}
	if w.refused[job] = now; now.Sub(w.pruned) > refusalLife {
		w.pruned = now
		maps.DeleteFunc(w.refused, func(job uint64, _ core.Time) bool { return !w.lacks(job, now) })
	}
}

// lacks reports whether a workflow waits for memory. A quote cannot know that, since the scripts come only with the hold.
func (w *holdWeights) lacks(job uint64, now core.Time) bool {
	at, refused := w.refused[job]
	return refused && now.Sub(at) <= refusalLife
}

func (w *holdWeights) set(h *hold, weight int) {
	if w.byUser == nil {
		w.byUser = map[string]int{}
	}
	user, more := h.Row.Part.User, weight-h.weight
	h.weight, w.whole, w.byUser[user] = weight, w.whole+more, w.byUser[user]+more
	if w.byUser[user] == 0 {
		delete(w.byUser, user)
	}
}

// weigh follows any change to a hold's tasks.
func (b *book) weigh(h *hold) { b.weights.set(h, lobby.HoldWeight(h.Row.Tasks)) }

// affords reports whether the scheduler's memory has room for a new hold. The parent asks again for one that is refused. A start that
// was promised before is not, and its owner's other holds count against none that is booked or outranks the ordinary.
func (b *book) affords(m *wire.Hold) bool {
	has := b.weights.byUser[m.Part.User]
	if m.Part.Booked || m.Part.Priority > 0 {
		has = 0
	}
	affordable := m.FallsBack || m.Part.Priority == core.KeptPriority || b.preparer.lobby.HasRoomFor(lobby.HoldWeight(m.Tasks), has)
	b.weights.note(m.Part.Job, affordable, b.env.Now())
	return affordable
}

// orLackOfMemory returns the plan's reason for a workflow, unless it waits for memory.
func (c *Child) orLackOfMemory(job uint64, reason string) string {
	if c.book.weights.lacks(job, c.env.Now()) {
		return lobby.LacksMemory
	}
	return reason
}
