package audit

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// contradiction says how the agents' record rules out that a job was in a state
// at any moment of [from, until], or returns "". If until is never, the job may
// have moved on after witnessing ended.
func (h *history) contradiction(j *job, state string, from, until float64) string {
	if state != "" && j.settleSent(state) < until {
		return ""
	}
	if j.unclearEnd && (state == record.Completed || state == record.Failed || state == record.Timeout) {
		return ""
	}
	switch state {
	case record.Completed:
		return unless("no attempt had completed", j.attempts, func(a *attempt) bool {
			// Scripts may complete before they have missed a node that never started. Their own rules see that all did their work.
			early := h.Processes != nil && a.short && a.has(record.Completed)
			return (early || j.butLostServices(a).completed()) && a.lastEnd <= until+blur || a.lastEnd == never && until == never
		})
	case record.Failed:
		if h.stageFailed(j, until) {
			return ""
		}
		if j.mayFail < until || h.missedBooking(j, until) {
			return h.guessed(j, until)
		}
		return cmp.Or(unless("no run had failed", j.attempts, endedBy(until, record.Failed, record.NodeFailure, record.KilledAlone)), h.guessed(j, until))
	case record.Timeout:
		return unless("no run had reached its limit", j.attempts, endedBy(until, record.Timeout))
	case record.Running:
		return h.notRunning(j, from, until)
	case record.Promised:
		if len(j.promises) == 0 && until != never || len(j.promises) > 0 && j.promises[0].At > until+lag {
			return "no start had been agreed"
		}
		return h.notWaiting(j, from, until)
	case record.Pending:
		return h.notWaiting(j, from, until)
	case record.Cancelled, record.Missing:
		return "" // only clients can say
	case record.Unknown:
		return "" // it is a refusal
	}
	return "there is no such state"
}

func unless(why string, attempts []*attempt, bearsOut func(*attempt) bool) string {
	if slices.ContainsFunc(attempts, bearsOut) {
		return ""
	}
	return why
}

// endedBy tests for a run with one of the outcomes. A line ends with the last of
// its agents, and the first of them is enough to decide such an outcome.
func endedBy(until float64, outcomes ...string) func(*attempt) bool {
	return func(a *attempt) bool {
		return slices.ContainsFunc(a.runs, func(run *record.Run) bool {
			return endOf(run) <= until+record.MergeWithin.Seconds() && (run.End == nil || slices.Contains(outcomes, run.Outcome))
		})
	}
}

// notRunning allows for the time that news takes. No fault excuses more: a scheduler that
// has had no word of a job for that long must say that it does not know.
func (h *history) notRunning(j *job, from, until float64) string {
	if until+lag > h.closed && (len(j.attempts) == 0 || !j.attempts[len(j.attempts)-1].completed()) {
		return ""
	}
	why := "it had not started"
	for _, a := range j.attempts {
		if a.firstStart > until+lag {
			break
		}
		lostLater := j.butLostServices(a).lacksAPiece() && slices.ContainsFunc(a.outlived, func(run *record.Run) bool { return endOf(run) >= from-lag-blur })
		if a.lastEnd < from-lag-blur && !lostLater && !j.unclearEnd && !h.awaitsNodes(j, a, from) {
			why = fmt.Sprint("it had ended at ", moment(a.lastEnd))
		} else if why = h.unheard(j, a, from, until); why == "" {
			break
		}
	}
	return why
}

// unheard says why nobody can have known that an attempt ran, at any moment of [from, until], or returns "".
func (h *history) unheard(j *job, a *attempt, from, until float64) string {
	for _, o := range h.faults {
		if o.from >= from-lag-blur {
			break
		}
		// Once the attempt is given up, it runs for as long as its other nodes do.
		givenUp := until >= o.from+h.nodeTimeout-reconnection || h.Processes != nil && h.mayBeGivenUp(j, a, until)
		stopping := givenUp &&
			slices.ContainsFunc(a.runs, func(run *record.Run) bool {
				return !o.strikes(run) && endOf(run) >= from-lag || j.onNodeLoss(run) == trace.Replace
			})
		if o.harm&mute != 0 && o.back > until && !stopping && slices.ContainsFunc(a.runs, func(run *record.Run) bool {
			return run.Start <= o.from && endOf(run) >= o.from && o.strikes(run) && !h.dropped(j, run, until)
		}) {
			return fmt.Sprint("one of its nodes had been silent since ", moment(o.from))
		}
	}
	return ""
}

// notWaiting says why a job cannot have been waiting to start. An ordinary job
// is marked as running before it starts, and a workflow once the parent hears.
func (h *history) notWaiting(j *job, from, until float64) string {
	for _, a := range j.attempts {
		known := a.lastStart + blur
		if j.workflow {
			if !j.together(a) {
				continue
			}
			known = a.lastStart + lag
		}
		switch {
		case from <= known, h.mayBeGivenUp(j, a, until):
		case until < a.firstEnd-record.MergeWithin.Seconds() || min(until, h.closed) == h.closed && a.firstEnd == never:
			return fmt.Sprint("it had been running since ", moment(a.firstStart))
		case a.completed() && !h.resultLost(j, a) && !h.releasedUnawares(j, a, until):
			return fmt.Sprint("it had started at ", moment(a.firstStart), ", and completed")
		}
	}
	return ""
}
