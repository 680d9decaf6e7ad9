package parent

// maxSeeking bounds the tasks that are in their first agreement. Separate submissions
// are paced by the wait for their answers. An ensemble comes in one call, and asking
// for all of it at once would keep everyone else's workflows waiting for seconds.
const maxSeeking = 256

// A pacer lets tasks ask for a start in the order in which they were let in.
type pacer struct {
	line    []*workflow
	seeking int
}

// askSoon has a waiting workflow ask for a start without waiting for nudges.
func (p *Parent) askSoon(w *workflow) {
	if w.row.Ticket.GetArray() == 0 {
		w.eager = true
		p.wake(w)
		return
	}
	p.pacer.line = append(p.pacer.line, w)
	p.letSeek()
}

func (p *Parent) letSeek() {
	for pc := &p.pacer; pc.seeking < maxSeeking && len(pc.line) > 0; pc.line = pc.line[1:] {
		if w := pc.line[0]; p.live[w.id] == w && w.open() && !w.seeking && !w.moving() {
			w.seeking, w.eager = true, true
			pc.seeking++
			p.wake(w)
		}
	}
}

// sought gives up a workflow's turn, if it has one.
func (p *Parent) sought(w *workflow) {
	if w.seeking {
		w.seeking = false
		p.pacer.seeking--
		p.letSeek()
	}
}
