package parent

import (
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// A child reserves a booking that is still applying like an accepted one. So a quote with no room refuses a booking only
// if no other applicant can have been in its way. Otherwise it stands back: it leaves its clusters' queues, and asks
// again when it has them to itself.
//
// One that stands back waits only for those that do not, and for lower ids, so the waits have no circle. bookingPatience ends them all.

// contestMargin is more than a hold takes of the time before its start.
const contestMargin = time.Minute

// An application is a booking's standing among those that are yet to be accepted or refused.
type application struct {
	// contested is set if another may have been in the way of its latest round.
	contested  bool
	standsBack bool
	// waiters stand back until this one does, or is decided.
	waiters []*workflow
}

// mayBlock reports whether an applicant's reservations could be in another's way. One that has
// no room at its start is reserved later, however much.
func (w *workflow) mayBlock(other *workflow) bool {
	shared := func(pt *part) bool { return pt.link.parts[other.id] != nil }
	end := other.bookedStart().Add(core.HoldLength(other.limit()) + contestMargin)
	return w != other && w.bookedStart() < end && slices.ContainsFunc(w.parts, shared)
}

// applicants lists the bookings that are yet to be accepted or refused, in order of id.
func (n *negotiator) applicants() []*workflow {
	n.applied = slices.DeleteFunc(n.applied, (*workflow).accepted)
	return n.applied
}

// apply begins a round of an applying booking.
func (n *negotiator) apply(w *workflow) {
	w.contested, w.standsBack = false, false
	for _, other := range n.applicants() {
		if !other.standsBack {
			w.contested = w.contested || other.mayBlock(w)
			other.contested = other.contested || w.mayBlock(other)
		}
	}
}

// turnDown ends a round that found no room for an applying booking.
func (n *negotiator) turnDown(w *workflow, why string) {
	if !w.contested {
		n.attempts.finish(w, tuttiv1.State_STATE_FAILED, notBooked+why, 0)
		return
	}
	n.endRound(w, false)
	w.phase, w.rounds, w.standsBack = due, 0, true
	for _, pt := range w.parts {
		n.sendWithdraw(w, pt)
	}
	n.wakeWaiters(w)
}

// awaitsApplicant reports whether w must go on standing back. If so, it is woken when that may have changed.
func (n *negotiator) awaitsApplicant(w *workflow) bool {
	if !w.standsBack {
		return false
	}
	for _, other := range slices.Backward(n.applicants()) {
		if (!other.standsBack || other.id < w.id) && other.mayBlock(w) {
			other.waiters = append(other.waiters, w)
			return true
		}
	}
	return false
}

func (n *negotiator) wakeWaiters(w *workflow) {
	n.wakeLive(w.waiters)
	w.waiters = nil
}
