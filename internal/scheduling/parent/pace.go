package parent

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// maxAsking bounds the tasks that are in a round at once. Separate submissions are
// paced by the wait for their answers. An ensemble comes in one call, and asking for
// all of it together would outlast every quote, and keep other workflows waiting.
// Each hold carries its scripts to a child's log, so a task counts once more for each slotBytes of those.
// One with many ways counts for its effort, if that is more.
//
// One end can let in thousands of separate workflows too, or give them their turns. Their lanes share as many slots again,
// and each may have leastAsking whatever the others have.
const (
	maxAsking   = 256
	leastAsking = 16
	slotBytes   = 16 << 10
)

// A pacer has one lane for all arrays' tasks, and one for each kind of separate workflow that is asking.
type pacer struct {
	tasks    lane
	separate map[laneKey]*lane
	// asking adds up that of all the lanes.
	asking int
}

// A lane gives slots for a round, first come, first served.
type lane struct {
	key    laneKey
	line   []*workflow
	asking int
}

// A laneKey keeps a separate workflow from waiting for another priority, or for a cluster that it does not need itself.
type laneKey struct {
	priority int32
	groups   [core.MaxGroups/8 + 1]byte
}

// A slot is where a workflow stands with the pacer.
type slot uint8

const (
	noSlot slot = iota
	inLine
	hasSlot
)

// mayAsk reports whether w may begin a round. If not, it is woken when it may.
func (n *negotiator) mayAsk(w *workflow) bool {
	if !w.paced() {
		return true
	}
	if w.slot == noSlot {
		w.slot, w.lane = inLine, n.pacer.laneOf(w)
		w.lane.line = append(w.lane.line, w)
		n.giveSlots(w.lane)
		n.queueMeanwhile(w)
	}
	return w.slot == hasSlot
}

// paced reports whether w's next round needs a slot. A separate workflow's does not if a submitter waits for it, or if it has
// a start to keep or to move.
func (w *workflow) paced() bool {
	keeps := w.spec.Book || w.decided() || w.row.Fallback != nil
	return w.row.Ticket.GetArray() != 0 || w.phase != fresh && len(w.submitters.calls) == 0 && !keeps
}

func (pc *pacer) laneOf(w *workflow) *lane {
	if w.row.Ticket.GetArray() != 0 {
		return &pc.tasks
	}
	key := laneKey{priority: w.spec.Priority}
	for _, pt := range w.parts {
		group := pt.link.index % core.MaxGroups
		key.groups[group/8] |= 1 << (group % 8)
	}
	if pc.separate[key] == nil {
		pc.separate[key] = &lane{key: key}
	}
	return pc.separate[key]
}

func (pc *pacer) hasRoom(ln *lane) bool {
	if ln == &pc.tasks {
		return ln.asking < maxAsking
	}
	return ln.asking < leastAsking || pc.asking-pc.tasks.asking < maxAsking
}

// count adds w's slot, or with a sign of -1 takes it off.
func (pc *pacer) count(w *workflow, sign int) {
	slots := sign * max(w.weight, w.effort())
	w.lane.asking += slots
	pc.asking += slots
}

// queueMeanwhile gives a workflow that must wait for a slot its place in its clusters' queues, as its ask would have.
// One that has yet to compare its alternatives stands in line as its first combination.
func (n *negotiator) queueMeanwhile(w *workflow) {
	if w.slot == inLine && w.phase != idle && !w.decided() {
		for _, pt := range w.parts {
			n.sendWatch(pt)
		}
	}
}

func (n *negotiator) giveSlots(ln *lane) {
	for ; n.pacer.hasRoom(ln) && len(ln.line) > 0; ln.line = ln.line[1:] {
		if w := ln.line[0]; n.live[w.id] == w {
			w.slot, w.weight = hasSlot, n.weigh(w)
			n.pacer.count(w, 1)
			n.wake(w)
		}
	}
	if ln.asking == 0 && ln != &n.pacer.tasks {
		delete(n.pacer.separate, ln.key)
	}
}

func (n *negotiator) weigh(w *workflow) int {
	bytes := int(w.stowed)
	for piece := range w.spec.Pieces {
		task := n.task(w, piece)
		bytes += proto.Size(task.Script) + len(task.Array.GetIndices())
	}
	return 1 + bytes/slotBytes
}

// needsSlot reports whether w is in a round, or has large scripts that are still on their way: to its
// clusters' disks, or to its nodes if it starts at once.
func (n *negotiator) needsSlot(w *workflow) bool {
	switch {
	case w.phase.inRound() || w.comparing():
		return true
	case w.slot != hasSlot || w.weight <= 1 || closedLink(w.parts) != nil:
		return false
	}
	starting := (w.committed() || w.row.Stage == rows.ParentProgress_STAGE_GO) && w.start() <= n.env.Now()
	return w.phase == saving || w.phase == confirming || starting && !n.reached(w, w.start().Add(core.StartWindow))
}

// freeSlot is called for a workflow that needs none.
func (n *negotiator) freeSlot(w *workflow) {
	if w.slot == hasSlot {
		w.slot = noSlot
		n.pacer.count(w, -1)
		n.giveSlots(w.lane)
	}
}
