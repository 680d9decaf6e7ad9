package child

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/lobby"
)

// weigh follows any change to a hold's tasks.
func (b *book) weigh(h *hold) {
	weight := lobby.HoldWeight(h.Row.Tasks)
	b.weight, h.weight = b.weight+weight-h.weight, weight
}

// affords reports whether the scheduler's memory has room for a new hold. The parent asks again for one that is refused. A start that
// was promised before is not.
func (b *book) affords(m *wire.Hold) bool {
	return m.FallsBack || m.Part.Priority == core.KeptPriority || b.preparer.lobby.HasRoomFor(lobby.HoldWeight(m.Tasks))
}
