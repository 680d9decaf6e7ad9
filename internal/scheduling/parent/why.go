package parent

import (
	"cmp"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

const setsT = " sets T: "

// whatSets says which cluster keeps the first common start from being sooner, and why. That is
// the one whose room opens last. It is empty if the start is now.
func (pl *poll) whatSets(start, now core.Time) string {
	if start <= now {
		return ""
	}
	b := slices.MaxFunc(pl.bids, func(a, b bid) int { return cmp.Compare(a.opens(start), b.opens(start)) })
	sets := b.part.name() + setsT
	switch {
	case int64(start) <= b.part.wire.Begin:
		return "its begin time sets T"
	case b.opens(start) < start:
		return "workflows that were booked just before it set T"
	case b.estimate() < start:
		return sets + "its earlier gaps do not suit the other clusters"
	}
	return sets + cmp.Or(b.quote.Reason, "it has no room sooner")
}

// whyItWaits names the cluster of the binding bid, unless nothing but the begin time holds the workflow back.
func (b bid) whyItWaits() string {
	if b.quote.Reason == "" || int64(b.estimate()) <= b.part.wire.Begin {
		return b.quote.Reason
	}
	return b.part.name() + ": " + b.quote.Reason
}

// asPromised returns the reason to keep with a promise. No round follows for a fixed start, so its reason must stay true whatever comes free.
func (w *workflow) asPromised(why string) string {
	if cluster, _, named := strings.Cut(why, setsT); named && w.asked.FixedStart {
		return cluster + " set T, which is fixed: it had no earlier room that suited when T was agreed"
	}
	return why
}

// excuse follows a nudge. A cluster that set T now has room, and no round will say what sets T until the others have too.
func (n *negotiator) excuse(w *workflow, pt *part) {
	i := slices.IndexFunc(w.parts, func(other *part) bool { return !other.nudged })
	if i >= 0 && slices.Contains(w.parts, pt) && strings.HasPrefix(w.row.Why, pt.name()+setsT) {
		n.restate(w, w.parts[i].name()+setsT+"it has no room much sooner")
	}
}

// restate says what now keeps a promised start from being sooner.
func (n *negotiator) restate(w *workflow, why string) {
	if why != "" && why != w.row.Why && w.row.State == tuttiv1.State_STATE_PROMISED && w.row.Reason == w.row.Why {
		w.row.Why = why
		n.announce(w, w.row.State, core.Time(w.row.ShownStart), why)
	}
}

// heldBackUntil returns until when a part's own cluster keeps it waiting. Its estimate does not say: that
// is the joint start, on an idle cluster too.
func (b bid) heldBackUntil() core.Time {
	o, estimate := b.part.openings, b.estimate()
	if estimate == core.Never || o.expires != core.Never || o.slipsUntil != 0 {
		return estimate
	}
	if passed, _ := slices.BinarySearch(o.edges, int64(estimate.Add(imminent))); passed%2 == 1 {
		return min(estimate, core.Time(o.edges[passed-1]))
	}
	return estimate
}

// opens returns when the stretch of room begins in which a start lies.
func (b bid) opens(start core.Time) (from core.Time) {
	for i, at := range b.quote.From {
		if core.Time(at) <= start && (i == 0 || b.quote.Room[i-1] < b.part.nodes()) {
			from = core.Time(at)
		}
	}
	return from
}
