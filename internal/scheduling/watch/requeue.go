package watch

import (
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// RefuseWish returns why the job's processes may not now ask for it to be requeued, or nothing if they may.
// Signalled says whether its owner has sent it any signal.
func (w *Watchdog) RefuseWish(signalled bool) string {
	switch {
	case w.order.Task.NoRequeue:
		return "this job has no_requeue, and runs at most once"
	case jobspec.StagesIn(w.order):
		return "a prepare command cannot requeue its job, which has not started"
	case w.order.Task.Booked:
		return "this job is a booking, which cannot be requeued: book again"
	case w.verdict == wire.Outcome_OUTCOME_CANCELLED:
		return "this job, or this run of its script, has been cancelled"
	case !signalled && w.stopsOnlyForTheJobsEnd():
		return "this job's work has completed or failed, and the rest of it is being stopped"
	}
	return ""
}

// stopsOnlyForTheJobsEnd reports whether nothing but that can have prompted a request. A trap that is
// meant for a preemption would otherwise repeat the job for ever.
func (w *Watchdog) stopsOnlyForTheJobsEnd() bool {
	ended := w.verdict == wire.Outcome_OUTCOME_COMPLETED || w.verdict == wire.Outcome_OUTCOME_FAILED
	warned := w.warning == nil && warningOf(w.order.Task) != nil
	return ended && w.state.Wish == wire.Wish_WISH_UNSPECIFIED && !warned
}

// Wish takes such a request. It is part of the share's state from then on, so no scheduler
// can hear of the script's end without it. It counts during the grace too.
func (w *Watchdog) Wish(wish wire.Wish) {
	w.state.Wish = max(w.state.Wish, wish)
	w.kernel.Publish()
}
