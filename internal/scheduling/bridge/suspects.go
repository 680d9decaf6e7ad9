package bridge

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A suspect is a node that Slurm counts as sound, and on which a user's pilot did not come to its gate or
// could not launch its script. That may be the user's own doing, so only their parts avoid it. A new leader forgets it.
type suspect struct {
	user, node string
	until      core.Time
}

func (b *book) suspect(h *hold, node string) {
	if user := h.row.Part.User; node != "" {
		b.suspects = slices.DeleteFunc(b.suspects, func(s suspect) bool { return s.user == user && s.node == node })
		b.suspects = append(b.suspects, suspect{user, node, b.env.Now().Add(suspectLife)})
	}
}

// shunned returns the nodes that a part is to do without: its owner's latest suspects, as far as it can.
func (b *book) shunned(spec *wire.Part) (nodes []int32) {
	var empty *board
	for _, s := range slices.Backward(b.suspects) {
		n, known := b.view.places[s.node]
		if !known || s.user != spec.User {
			continue
		}
		if empty == nil {
			empty = newBoard(b.view.Scan, b.env.Now())
		}
		empty.take([]int32{n}, span{0, core.Never})
		if b.view.roomFor(spec, empty, 1) == nil {
			break
		}
		nodes = append(nodes, n)
	}
	return nodes
}
