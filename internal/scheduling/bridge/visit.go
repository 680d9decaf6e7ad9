package bridge

import "tutti/internal/contract/wire"

// OnFileVisit gives what serves a visit for files, on the bridge's own machine. A pilot could not, once its job is over.
func (b *Bridge) OnFileVisit(serve func(*wire.Visit)) { b.book.serveFiles = serve }

// Visit gives a visit for a command to the piece's pilot.
func (b *book) Visit(m *wire.Visit) {
	if len(m.Files) > 0 && b.serveFiles != nil {
		b.serveFiles(m)
		return
	}
	for _, p := range b.pilots { //nolint:gocritic // a piece has one pilot that is going
		if h := p.hold; h.id.Job == m.Job && h.row.Phase == going && p.task().Piece == m.Piece && len(p.visits) < mostVisits {
			p.visits = append(p.visits, m)
			b.wake(h)
		}
	}
}

// mostVisits bounds those that wait for a pilot's next call.
const mostVisits = 64
