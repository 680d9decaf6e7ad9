package watchdog

import (
	"net"
	"os"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// hearWish takes a request to be requeued from one of the job's processes. It is part of the share's state
// from then on, so no scheduler can hear of the script's end without it. It counts during the grace too.
func (w *watchdog) hearWish(conn *net.UnixConn) {
	// Slurm's tasks are the owner's like the watchdog itself, but are not below it.
	if caller, err := step.PeerOf(conn); err != nil || !isOurs(caller) && int(caller.Uid) != os.Geteuid() {
		return
	}
	step.ServeWish(conn, func(wish wire.Wish) string {
		refusal := make(chan string, 1)
		w.events <- func() { refusal <- w.noteWish(wish) }
		return <-refusal
	})
}

func (w *watchdog) noteWish(wish wire.Wish) (refusal string) {
	switch {
	case w.order.Task.NoRequeue:
		return "this job has no_requeue, and runs at most once"
	case w.order.Task.Booked:
		return "this job is a booking, which cannot be requeued: book again"
	case w.verdict == wire.Outcome_OUTCOME_CANCELLED:
		return "this job, or this run of its script, has been cancelled"
	}
	w.state.Wish = max(w.state.Wish, wish)
	w.memory.wish.Store(int32(w.state.Wish))
	w.recorder.publish(w.report)
	return ""
}
