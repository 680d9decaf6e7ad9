package parent

import "google.golang.org/protobuf/proto"

// maxAsking bounds the tasks that are in a round at once. Separate submissions are
// paced by the wait for their answers. An ensemble comes in one call, and asking for
// all of it together would outlast every quote, and keep other workflows waiting.
// Each hold carries its scripts to a child's log, so a task counts once more for each slotBytes of those.
// One with many ways counts for its effort, if that is more.
const (
	maxAsking = 256
	slotBytes = 16 << 10
)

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
		p.queueMeanwhile(w)
	}
	return w.slot == hasSlot
}

// queueMeanwhile gives a task that must wait for a slot its place in its clusters' queues, as its ask would have.
func (p *Parent) queueMeanwhile(w *workflow) {
	if w.slot == inLine && w.phase != idle && !w.decided() && (w.menu == nil || w.row.Chosen != nil) {
		for _, pt := range w.parts {
			p.sendWatch(pt)
		}
	}
}

func (p *Parent) giveSlots() {
	for pc := &p.pacer; pc.asking < maxAsking && len(pc.line) > 0; pc.line = pc.line[1:] {
		if w := pc.line[0]; p.live[w.id] == w {
			w.slot, w.weight = hasSlot, p.weigh(w)
			pc.asking += max(w.weight, w.effort())
			p.wake(w)
		}
	}
}

func (p *Parent) weigh(w *workflow) int {
	bytes := 0
	for piece := range w.spec.Pieces {
		bytes += proto.Size(p.task(w, piece).Script)
	}
	return 1 + bytes/slotBytes
}

// needsSlot reports whether w is in a round, or has large scripts that its clusters have yet to save.
func (w *workflow) needsSlot() bool {
	unsaved := w.weight > 1 && (w.phase == saving || w.phase == confirming) && closedLink(w.parts) == nil
	return w.phase.inRound() || w.comparing() || unsaved
}

// freeSlot is called for a workflow that needs none.
func (p *Parent) freeSlot(w *workflow) {
	if w.slot == hasSlot {
		w.slot = noSlot
		p.pacer.asking -= max(w.weight, w.effort())
		p.giveSlots()
	}
}
