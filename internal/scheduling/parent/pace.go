package parent

// maxAsking bounds the tasks that are in a round at once. Separate submissions are
// paced by the wait for their answers. An ensemble comes in one call, and asking for
// all of it together would outlast every quote, and keep other workflows waiting.
const maxAsking = 256

// A pacer gives tasks slots for a round, first come, first served.
type pacer struct {
	line   []*workflow
	asking int
}

// A slot is where a task stands with the pacer.
type slot uint8

const (
	noSlot slot = iota
	inLine
	hasSlot
)

// mayAsk reports whether w may begin a round. If not, it is woken when it may.
func (p *Parent) mayAsk(w *workflow) bool {
	if w.row.Ticket.GetArray() == 0 {
		return true
	}
	if w.slot == noSlot {
		w.slot, p.pacer.line = inLine, append(p.pacer.line, w)
		p.giveSlots()
	}
	return w.slot == hasSlot
}

func (p *Parent) giveSlots() {
	for pc := &p.pacer; pc.asking < maxAsking && len(pc.line) > 0; pc.line = pc.line[1:] {
		if w := pc.line[0]; p.live[w.id] == w {
			w.slot = hasSlot
			pc.asking++
			p.wake(w)
		}
	}
}

// freeSlot is called for a workflow that is in no round.
func (p *Parent) freeSlot(w *workflow) {
	if w.slot == hasSlot {
		w.slot = noSlot
		p.pacer.asking--
		p.giveSlots()
	}
}
