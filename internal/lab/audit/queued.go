package audit

import "tutti/internal/lab/record"

// firstLoss gives a job's mayFail. A scheduler that loses touch with an agent must
// take a start that it has ordered to have happened.
func (h *history) firstLoss(j *job) float64 {
	first := never
	if j.submit == nil || !j.submit.NoRequeue || j.final != "" && j.final != record.Failed {
		return first
	}
	// lostIn looks for a fault between a start and the news of its end.
	lostIn := func(start, end float64, harm harm) {
		heard := h.faults.deadline(end, tooLate, down|cut|silent, j.groups())
		for _, o := range h.faults {
			if o.does(harm, j.groups()) && o.until+cleanUp > start && o.from <= heard &&
				(len(j.attempts) > 0 || j.workflow || !j.surelyHeld(o.from-cleanUp, o.until+cleanUp)) {
				first = min(first, max(o.from, start))
			}
		}
	}
	switch {
	case len(j.attempts) > 0:
		a := j.attempts[0]
		lostIn(a.firstStart, a.lastEnd, silent|nodeLost)
		if a.short && j.workflow { // a partial start is a loss, however its pieces end
			first = min(first, a.lastEnd-record.MergeWithin.Seconds())
		}
	case j.workflow:
		for _, p := range j.promises {
			lostIn(p.Start-lag, p.Start, silent)
		}
	default: // the record does not show when a start was ordered
		lostIn(max(j.sent(), or(j.submit.Begin, -never)-lag), never, silent)
	}
	return first
}

// letIn returns the time from which nothing but rank kept an acknowledged job from
// starting, or never.
func (h *history) letIn(j *job) float64 {
	if j.mayBeCapped() {
		return max(h.ungated(j), j.uncapped)
	}
	return h.ungated(j)
}

// ungated is letIn, but for caps.
func (h *history) ungated(j *job) float64 {
	if !j.gated() {
		return j.submit.Replied
	}
	ended := h.waitsEnded(j)
	if j.submit.Throttle > 0 {
		ended = max(ended, h.allBut(int(j.submit.Throttle), j.submit.Array))
	}
	at := max(j.submit.Replied, j.released())
	if ended != -never {
		// The news may pass through any scheduler, and a new one asks for it again.
		at = h.faults.deadline(max(at, ended), tooLate, down|cut|silent|struck, nil)
	}
	return at
}

// allBut returns when at most n of the jobs that id stands for were not over.
func (h *history) allBut(n int, id string) float64 {
	ends, isArray := h.ends[id]
	if !isArray {
		ends = []float64{h.standsFor(id)[0].over()}
	}
	if n >= len(ends) {
		return -never
	}
	return ends[len(ends)-1-n]
}

// released returns when the last hold on the job was surely over, or never.
func (j *job) released() float64 {
	held := -never
	if j.submit.StartsHeld() {
		held = j.submit.Replied
	}
	for _, u := range j.updates {
		switch {
		case u.Held == nil || !*u.Held:
		case u.Answer == record.Unknown:
			return never
		default:
			held = max(held, u.Replied)
		}
	}
	if held == -never {
		return held
	}
	first := never
	for _, u := range j.updates {
		if u.Held != nil && !*u.Held && u.Answer == record.OK && u.Sent > held {
			first = min(first, u.Replied)
		}
	}
	return first
}
