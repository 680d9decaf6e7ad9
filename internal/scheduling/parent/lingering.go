package parent

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// An attempt that is over lingers on a cluster while a stage-in of it, or a partner's epilog, may be running there. The child keeps
// and reports it until it does not. Meanwhile the workflow keeps its place, and begins no round.

// lingerPatience is how long a cluster that is out of reach is waited for. By then it has given up its holds, and their stage-ins are past their fences.
const lingerPatience = core.LinkLease + time.Minute

// mayLinger reports whether the part would, if its attempt were over now.
func (w *workflow) mayLinger(pt *part) bool {
	if pt.ended() {
		return pt.report.Lingers
	}
	return slices.ContainsFunc(pt.wire.Pieces, stagesIn) && w.decided() && (pt.report != nil || !pt.link.open)
}

// lingering returns the last attempt that may, if the current one is over, and the groups where it may.
func (g *registry) lingering(w *workflow) (attempt uint32, groups []int32) {
	for _, pt := range w.parts {
		if w.mayLinger(pt) {
			groups = append(groups, int32(pt.link.cluster.Group))
		}
	}
	if groups != nil || g.lingersUntil(w) <= g.env.Now() {
		return w.row.Attempt, groups
	}
	return w.row.LingeringAttempt, w.row.Lingering
}

// mayLinger is the lobby's MayLinger.
func (g *registry) mayLinger(id uint64) bool {
	_, groups := g.lingering(g.live[id])
	return len(groups) > 0 || g.epilogs[id] != nil
}

// lingersUntil returns when w stops waiting for an earlier attempt, if it hears no more.
func (g *registry) lingersUntil(w *workflow) (until core.Time) {
	for _, group := range w.row.Lingering {
		if l := g.link(int(group)); l.open {
			until = max(until, g.env.Now().Add(lingerPatience))
		} else {
			until = max(until, l.closedAt.Add(lingerPatience))
		}
	}
	return until
}

// lingers reads no clock while rows are loaded, which is before Start has dated the links. The site's time is not settled until then.
func (g *registry) lingers(w *workflow) bool {
	return len(w.row.Lingering) > 0 && g.link(int(w.row.Lingering[0])).closedAt != 0 && g.env.Now() < g.lingersUntil(w)
}

// ceased notes that an attempt no longer lingers on a cluster.
func (r *runner) ceased(l *link, job uint64, attempt uint32) {
	w := r.live[job]
	if w == nil || w.row.LingeringAttempt != attempt {
		return
	}
	if i := slices.Index(w.row.Lingering, int32(l.cluster.Group)); i >= 0 {
		w.row.Lingering = slices.Delete(w.row.Lingering, i, i+1)
		r.save(w)
		r.show(w, core.Time(w.row.ShownStart), w.row.Reason)
		r.wake(w)
		r.reviewEpilogs(job)
	}
	if len(w.row.Lingering) == 0 {
		delete(r.behindLast, job)
	}
}

// noteLingering follows the making or loading of a workflow's row.
func (r *runner) noteLingering(w *workflow) {
	if len(w.row.Lingering) > 0 {
		r.behindLast[w.id] = true
	}
}

// reconcileLingering takes an attempt that a child no longer knows to have ceased.
func (r *runner) reconcileLingering(l *link, inventory *wire.Inventory) {
	known := map[uint64]bool{}
	for _, report := range inventory.Reports {
		if w := r.live[report.Job]; w != nil && w.row.LingeringAttempt == report.Attempt {
			known[w.id] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.behindLast)) {
		if w := r.live[id]; w == nil {
			delete(r.behindLast, id)
		} else if !known[id] {
			r.ceased(l, id, w.row.LingeringAttempt)
		}
	}
}
