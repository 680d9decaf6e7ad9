package parent

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// No workflow is promised a start that is too late for it, even one that might move earlier. So a promise is never taken back for that.

// lastStart returns the latest that w may be promised with a poll's parts.
func (w *workflow) lastStart(pl *poll) core.Time {
	last := pl.lastStart(w.spec.Deadline)
	if w.isTenant() && !w.decided() {
		last = min(last, w.tenancy.last)
	} else if w.row.Retries {
		last = min(last, w.bookedEnd())
	}
	return last
}

// lastStart returns the latest from which the poll's parts end by a deadline, which may be zero for none.
func (pl *poll) lastStart(deadline float64) core.Time {
	last := core.Never
	for i := 0; deadline != 0 && i < len(pl.bids); i++ {
		last = min(last, core.TimeOf(deadline).Add(-time.Duration(pl.bids[i].part.wire.Limit)))
	}
	return last
}

// tooLong is like a refusal, for a combination whose limit has come to pass the deadline.
func (n *negotiator) tooLong(w *workflow, pl *poll) string {
	if w.menu != nil && !n.env.Guessing() && pl.lastStart(w.spec.Deadline) < max(n.env.Now(), core.TimeOf(w.spec.Begin)) {
		return jobspec.WhyLate(w.asked)
	}
	return ""
}

// inTime returns an outlook that is not firm, in place of one whose start is too late for w.
func (n *negotiator) inTime(w *workflow, pl *poll, o outlook) outlook {
	if last := w.lastStart(pl); o.firm && o.start > last {
		w.pausedUntil = n.env.Now().Add(retryPause)
		return o.by(last)
	}
	return o
}

func (o outlook) by(last core.Time) outlook {
	if o.firm && o.start > last {
		o.firm, o.reason = false, "the first start that could be promised is too late, so it waits for other jobs to end early"
	}
	return o
}
