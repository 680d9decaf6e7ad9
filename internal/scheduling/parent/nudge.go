package parent

import (
	"slices"
	"time"

	"tutti/internal/contract/wire"
)

// lonePatience is how long a child keeps room for a part whose partners have not nudged. Their nodes may have come free
// in the same moment. But the room is idle meanwhile, and the next in line may be ready: see journal/answering-a-nudge.md.
const lonePatience = 100 * time.Millisecond

func (n *negotiator) takeNudge(l *link, m *wire.Nudge) {
	switch w, pt := n.findWay(l, m.Job); {
	case w == nil:
	case m.HopeLost:
		n.endHope(w)
	case m.Overtaken:
		n.overtake(w, m.Revision)
	case m.Revision == w.row.Revision || m.Job != w.id:
		if m.Keeps && w.menu == nil {
			pt.keptAt = n.env.Now()
		}
		w.noteNudge(pt)
		n.excuse(w, pt)
		n.noteTurn(w, pt)
		n.wake(w)
	}
}

// overtake drops a start that has yet to be promised, and asks again. Testing a hold on Slurm takes up to a pass
// of its backfill, and meanwhile lower jobs would get the nodes that come free.
func (n *negotiator) overtake(w *workflow, revision uint32) {
	switch {
	case w.phase == holding && w.round.revision == revision && !w.round.fallsBack:
		n.dropRound(w)
		n.wake(w)
	case w.phase == confirming && w.row.Revision == revision:
		// Once every cluster has confirmed it the start is binding, and word of that may be on its way.
		for _, pt := range w.parts {
			if pt.link.cluster.Slurm != nil && !w.confirmedBy(pt) {
				n.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Abort{Abort: &wire.Abort{Job: w.id, Attempt: w.row.Attempt, Revision: revision, Overtaken: true}}})
			}
		}
	}
}

// declineLone follows a step in which no round began. A child with traits may take longer to nudge.
func (n *negotiator) declineLone(w *workflow) {
	if w.phase != idle || !slices.ContainsFunc(w.parts, func(pt *part) bool { return !pt.nudged && pt.link.traits == nil }) {
		return
	}
	for _, pt := range w.parts {
		if pt.keptAt != 0 && n.reached(w, pt.keptAt.Add(lonePatience)) {
			pt.keptAt = 0
			n.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Decline{Decline: &wire.Decline{Job: w.id, Lone: true}}})
		}
	}
}
