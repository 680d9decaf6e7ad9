package audit

import (
	"fmt"
	"math"
	"slices"

	"tutti/internal/lab/record"
)

// checkStarts checks promise 1: a workflow starts on all its clusters within 5 s
// of T, or on none, and what is left of a failed start is gone within 30 s.
func (h *history) checkStarts(v *Verdict) {
	var attempts, lone int
	for _, j := range h.jobs {
		if j.uncoupled {
			v.skip("workflows, which were played as ordinary jobs")
		}
		if !j.workflow {
			continue
		}
		if !j.described() {
			v.skip("pieces that were never held, since submit lines do not list pieces")
		}
		if j.chooses() {
			h.checkChoice(v, j)
		}
		if j.isBooking() {
			h.checkBooking(v, j)
		}
		checkShown(v, j)
		h.checkAttemptsApart(v, j)
		for _, a := range j.attempts {
			attempts++
			if !j.together(a) {
				lone++
			}
			h.checkAttempt(v, j, a)
			h.checkPieces(v, j, a)
		}
		for _, hold := range j.holds {
			h.checkHold(v, j, hold)
		}
	}
	var holds int
	for _, hold := range h.Holds {
		if slices.Contains(h.slurms, hold.Cluster) {
			v.skip("the release of holds in a cluster's own Slurm")
		} else {
			holds++
		}
	}
	v.Checked = attempts + holds
	v.Detail = fmt.Sprintf("%d joint starts, %d partial starts, %d holds", attempts-lone, lone, holds)
}

// checkShown checks that the start which a client was promised had been agreed.
func checkShown(v *Verdict, j *job) {
	if j.submit == nil || j.submit.Answer != record.Promised || j.submit.Start == nil {
		return
	}
	shown := *j.submit.Start
	if !slices.ContainsFunc(j.promises, func(p *record.Promise) bool { return math.Abs(p.Start-shown) <= 1 }) {
		v.blame(j, "was promised a start at %v that the parent never committed", moment(shown))
	}
}

// together reports whether an attempt started whole and on time.
func (j *job) together(a *attempt) bool {
	p := j.promise(a.number)
	return p != nil && !a.short && onTime(a, p) && a.lastStart-a.firstStart <= window
}

func onTime(a *attempt, p *record.Promise) bool {
	return !slices.ContainsFunc(a.runs, func(run *record.Run) bool {
		due := p.Start - run.SiteAhead
		return run.Start < due-window || or(run.LastStart, run.Start) > due+window && run.Replaces == ""
	})
}

func (h *history) checkAttempt(v *Verdict, j *job, a *attempt) {
	switch p := j.promise(a.number); {
	case p == nil:
		v.blame(j, "began attempt %d at %v with no agreed start", a.number, moment(a.firstStart))
	case !onTime(a, p):
		v.blame(j, "was to start at %v, but its pieces started from %v to %v",
			moment(p.Start), moment(a.firstStart), moment(a.lastStart))
	case !j.together(a):
		// Agents kill a lone piece by themselves, so no fault excuses a delay.
		if min(a.lastEnd, h.closed) > a.firstStart+cleanUp {
			v.blame(j, "started only in part at %v, and that part ran until %v", moment(a.firstStart), moment(a.lastEnd))
		}
	default:
		h.checkPartners(v, j, a)
	}
}

func (h *history) checkHold(v *Verdict, j *job, hold *record.Hold) {
	since, why := j.abandoned(hold)
	released := or(hold.Released, never)
	due, held := max(since, hold.Placed), min(released, h.closed)
	if held > due+cleanUp && held > h.faults.deadline(due, cleanUp, down, []string{hold.Cluster}) {
		v.blame(j, "held %d nodes of %q until %v, though %s at %v (attempt %d, revision %d)",
			hold.Count, hold.Cluster, moment(released), why, moment(since), hold.Attempt, hold.Revision)
	}
}

// abandoned returns when a hold lost its purpose, and why.
func (j *job) abandoned(hold *record.Hold) (since float64, why string) {
	since, why = hold.Placed, "it was never committed after it was placed"
	earlier := func(when float64, cause string) {
		if when < since {
			since, why = when, cause
		}
	}
	for _, p := range j.promises {
		switch {
		case p.Attempt == hold.Attempt && p.Revision == hold.Revision:
			since, why = p.Start, "its start came"
		case slices.Contains(j.interrupted, p):
			if a := j.attempt(p.Attempt); p.Attempt == hold.Attempt && a != nil && j.together(a) {
				earlier(a.lastStart, "its workflow started")
			}
		case p.Attempt > hold.Attempt || p.Attempt == hold.Attempt && p.Revision > hold.Revision:
			earlier(p.At, "another start was agreed")
		}
	}
	earlier(j.cancelled(), "it was cancelled")
	lastHeld := map[string]float64{}
	for _, other := range j.holds {
		if other.Attempt == hold.Attempt && other.Cluster != hold.Cluster && j.partners(hold, other.Cluster) {
			if last, ok := lastHeld[other.Cluster]; !ok || or(other.Released, never) > last {
				lastHeld[other.Cluster] = or(other.Released, never)
			}
		}
	}
	for _, last := range lastHeld {
		earlier(last, "a partner's hold was released")
	}
	return since, why
}
