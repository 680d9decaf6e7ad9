package parent

// maxAsking bounds the tasks that are in a round at once. Separate submissions are
// paced by the wait for their answers. An ensemble comes in one call, and asking for
// all of it together would outlast every quote, and keep other workflows waiting.
const maxAsking = 256

// A pacer gives tasks turns at a round, first come, first served.
type pacer struct {
	line   []*workflow
	asking int
}

// A turn is where a task stands with the pacer.
type turn uint8

const (
	noTurn turn = iota
	inLine
	hasTurn
)

// mayAsk reports whether w may begin a round. If not, it is woken when it may.
func (p *Parent) mayAsk(w *workflow) bool {
	if w.row.Ticket.GetArray() == 0 {
		return true
	}
	if w.turn == noTurn {
		w.turn, p.pacer.line = inLine, append(p.pacer.line, w)
		p.giveTurns()
	}
	return w.turn == hasTurn
}

func (p *Parent) giveTurns() {
	for pc := &p.pacer; pc.asking < maxAsking && len(pc.line) > 0; pc.line = pc.line[1:] {
		if w := pc.line[0]; p.live[w.id] == w {
			w.turn = hasTurn
			pc.asking++
			p.wake(w)
		}
	}
}

// endTurn is called for a workflow that is in no round.
func (p *Parent) endTurn(w *workflow) {
	if w.turn == hasTurn {
		w.turn = noTurn
		p.pacer.asking--
		p.giveTurns()
	}
}
