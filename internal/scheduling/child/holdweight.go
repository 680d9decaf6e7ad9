package child

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/lobby"
)

// holdWeights adds up those of all holds, and of each user's.
type holdWeights struct {
	whole  int
	byUser map[string]int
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
	return m.FallsBack || m.Part.Priority == core.KeptPriority || b.preparer.lobby.HasRoomFor(lobby.HoldWeight(m.Tasks), has)
}
