package parent

import (
	"time"

	"tutti/internal/contract/core"
)

// Alone, each piece of a workflow starts in the first gap that comes up. Together they need gaps at
// one moment, and while they wait for a joint start later arrivals keep pushing it back. To make up for
// that, some workflows are promised their joint start from as far off as their reach. That leaves less
// work to fill gaps with, so it goes to those that gain most for their size: see journal/reach.md.
const (
	// reachPerPart is in horizons.
	reachPerPart = 48
	// A part is narrow if it needs at most 1/narrowDivisor of its cluster. It is also tiny if
	// it needs at most 1/tinyDivisor, or tinyNodes.
	narrowDivisor = 12
	tinyDivisor   = 512
	tinyNodes     = 4
	// On manyBusy clusters or more, gaps hardly ever line up.
	manyBusy = 4
)

// reachOf returns how far ahead w may be promised its joint start, or zero. A piece on an
// idle cluster earns it nothing.
func (n *negotiator) reachOf(w *workflow) time.Duration {
	busy := 0
	for _, pt := range w.parts {
		if !pt.openings.always(n.env.Now()) {
			busy++
		}
	}
	// Uncoupled, it might have started by now.
	owed := w.every(func(pt *part) bool { return pt.hadTurn && pt.tiny() })
	far := core.TimeOf(w.spec.Begin) > n.env.Now().Add(core.BeginHorizons*n.site.Policy.Horizon)
	// A start that cannot move would keep the lateness of an estimate by limits.
	if w.spec.FixedStart || far || !w.every((*part).narrow) || !owed && busy < manyBusy {
		return 0
	}
	return time.Duration(reachPerPart*len(w.parts)) * n.site.Policy.Horizon
}

// reachPast returns the reach of a part whose overhead is so much less than a partner's. The joint start
// comes no nearer than that until it is promised, so the part might otherwise never have its turn.
func (n *negotiator) reachPast(w *workflow, gap time.Duration) time.Duration {
	horizon := n.site.Policy.Horizon
	switch near := horizon / core.NearDivisor; {
	case gap <= near/2:
		return 0
	case w.spec.Begin > 0:
		return gap + near + core.BeginHorizons*horizon // The partner's turn comes that much sooner.
	default:
		return gap + near
	}
}

// noteTurn follows a nudge, which may complete what a workflow needs for a reach.
func (n *negotiator) noteTurn(w *workflow, pt *part) {
	if !pt.hadTurn {
		pt.hadTurn = true
		n.aim(w)
	}
}

func (pt *part) narrow() bool { return int(pt.nodes()) <= pt.link.cluster.Size()/narrowDivisor }

func (pt *part) tiny() bool {
	return int(pt.nodes()) <= max(tinyNodes, pt.link.cluster.Size()/tinyDivisor)
}
