package audit

import (
	"fmt"
	"slices"

	"tutti/internal/lab/record"
)

// checkDurability checks promise 3: what was acknowledged stays so. Each
// submission makes one job, a cancel sticks, and final states tell the truth.
func (h *history) checkDurability(v *Verdict) {
	var acknowledged, cancels int
	numbered := make(map[uint64]*job, len(h.jobs))
	for _, j := range h.jobs {
		if j.submit == nil {
			switch {
			case len(h.Submits) == 0:
				v.skip("jobs that no client made, since there are no submit lines")
			case !j.exists():
			case h.Site != nil && h.Site.Open:
				v.skip("the jobs that others submitted")
			default:
				v.blame(j, "exists, but no submission made it: it may be a duplicate")
			}
			continue
		}
		if other := numbered[j.submit.Job]; other != nil && j.submit.Job != 0 {
			v.blame(j, "was given job number %d, and so was %q", j.submit.Job, other.id)
		}
		numbered[j.submit.Job] = j
		if j.acknowledged() {
			acknowledged++
		}
		h.checkKept(v, j)
		if !j.uncoupled {
			h.checkRequeues(v, j)
			h.checkLastStart(v, j)
			h.checkTime(v, j)
		}
		if j.cancelled() != never && !j.uncoupled {
			cancels++
			h.checkCancel(v, j)
		}
	}
	h.checkExpiries(v)
	v.Checked = acknowledged + cancels
	v.Detail = fmt.Sprintf("%d acknowledged jobs, %d cancels", acknowledged, cancels)
}

// exists reports whether a scheduler is seen to have had the job.
func (j *job) exists() bool {
	return len(j.attempts) > 0 || len(j.promises) > 0 || j.final != "" && j.final != record.Missing
}

func (h *history) checkKept(v *Verdict, j *job) {
	switch {
	case j.submits > 1:
		v.blame(j, "has %d submit lines", j.submits)
	case j.submit.Answer == record.Refused:
		if j.exists() && !h.onlyRefused(j) {
			v.blame(j, "was refused, but exists")
		}
	case len(h.Finals) == 0:
		v.skip("whether jobs survived, since there are no final lines")
	case j.final == "" || j.final == record.Missing:
		if j.acknowledged() {
			v.blame(j, "was acknowledged at %v, but is missing at the end", moment(j.submit.Replied))
		} else if j.exists() && j.final != "" {
			v.blame(j, "ran or was promised a start, but is missing at the end")
		}
	case j.final == record.Cancelled && j.cancelSent() == never:
		v.blame(j, "ended cancelled, but nobody cancelled it")
	case !j.uncoupled:
		from, until := h.finalsRead()
		if why := h.contradiction(j, j.final, from, until); why != "" {
			v.blame(j, "ended as %q, but %s", j.final, why)
		}
	}
}

// finalsRead returns the interval in which the final states were read.
func (h *history) finalsRead() (from, until float64) {
	switch {
	case h.Stop == nil:
		return h.closed, never
	case h.Stop.Closed == 0:
		return h.Stop.At, never
	}
	return h.Stop.At, h.closed
}

// lastCancelSent returns when the last cancel that was acknowledged was sent.
func (j *job) lastCancelSent() float64 {
	last := -never
	for _, c := range j.cancels {
		if c.Answer == record.OK {
			last = max(last, or(c.Sent, c.Due))
		}
	}
	return last
}

// checkCancel allows for a start that was on its way when the cancel came. One that a restore lost stands until a person releases the job.
func (h *history) checkCancel(v *Verdict, j *job) {
	at := j.cancelled()
	lost := h.takenBack(j, j.lastCancelSent(), at)
	if from, _ := h.finalsRead(); at < from && !j.releasedIn(lost, from) && (j.final == record.Pending || j.final == record.Promised) {
		v.blame(j, "was cancelled at %v, but is %q at the end", moment(at), j.final)
	}
	for _, a := range j.attempts {
		if j.releasedIn(lost, a.firstStart) {
			return
		}
		if a.firstStart > at+lag && a.firstStart > h.faults.on(a.runs...).deadline(at, lag, down|cut|silent, j.groups()) {
			v.blame(j, "was cancelled at %v, but started at %v", moment(at), moment(a.firstStart))
		} else if slices.ContainsFunc(a.runs, func(run *record.Run) bool { return h.outlives(j, run, at) }) {
			v.blame(j, "was cancelled at %v, but ran until %v", moment(at), moment(a.lastEnd))
		}
	}
}
