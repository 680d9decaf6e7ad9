package bridge

import "tutti/internal/contract/wire"

// A Machine is the bridge's own. It takes the visits that need no pilot, since none outlasts its job.
type Machine interface {
	// Lacks reports whether any of a visit's files is not there. It may block.
	Lacks(*wire.Visit) bool
	// StandIn serves files, or tells a far piece that its partner has gone. It does not wait.
	StandIn(*wire.Visit)
	// Copy carries out one end of a transfer, and says how that stands. It may block.
	Copy(*wire.CopyOrder) *wire.CopyReport
	// FindReceipt looks in a script's working folder. Its answer has no finding if it could not tell. It may block.
	FindReceipt(blank *wire.Receipt) *wire.Receipt
}

// UseMachine gives the bridge one.
func (b *Bridge) UseMachine(m Machine) { b.machine = m }

// Visit gives a visit to the piece's pilot, unless the bridge's machine will do.
func (b *book) Visit(m *wire.Visit) {
	switch machine, p := b.machine, b.visited(m); {
	case machine != nil && len(m.Files) > 0:
		var lacks bool
		b.env.Background(func() { lacks = machine.Lacks(m) }, func() {
			if p := b.visited(m); lacks && p != nil && p.row.Ending == nil && p.silence() < callGap {
				b.passVisit(p, m)
			} else {
				machine.StandIn(m)
			}
		})
	case p != nil:
		b.passVisit(p, m)
	case machine != nil && m.Hail != nil && b.standing[m.Job] == nil:
		machine.StandIn(m)
	}
}

// visited returns the piece that a visit is for, if that has had go and has not ended.
func (b *book) visited(m *wire.Visit) (found *piece) {
	for _, h := range b.inOrder() {
		for _, p := range h.pieces {
			if h.id.Job == m.Job && h.row.Phase == going && p.task().Piece == m.Piece && p.row.Status.Ended == 0 {
				found = p
			}
		}
	}
	return found
}

func (b *book) passVisit(p *piece, m *wire.Visit) {
	if len(p.visits) < mostVisits {
		p.visits = append(p.visits, m)
		b.wake(p.hold)
	}
}

// mostVisits bounds those that wait for a pilot's next call.
const mostVisits = 64
