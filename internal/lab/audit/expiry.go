package audit

import (
	"slices"

	"tutti/internal/lab/record"
)

// clockError is by how many seconds site time may differ from the true clock over a job's life.
const clockError = 1

// checkExpiries checks that each job was kept for as long as the site file says, while it ran, and while an unfinished job named it.
func (h *history) checkExpiries(v *Verdict) {
	expired := make(map[*job]float64, len(h.Expiries))
	for _, e := range h.Expiries {
		j := h.byID[e.ID]
		if j == nil || j.submit == nil || j.uncoupled || h.Site == nil {
			continue
		}
		expired[j] = e.At
		finished := or(j.submit.Sent, j.submit.Due)
		for _, a := range j.attempts {
			if j.haltedIn(e.At, a.firstStart) && h.voidedByRestore(e.At, a.firstStart, j.groups()) {
				break // A restore brought it back, held.
			}
			if a.lastEnd > e.At+blur {
				v.blame(j, "expired at %v, but ran until %v", moment(e.At), moment(a.lastEnd))
			}
			if j.final == record.Completed && a.completed() {
				finished = a.lastEnd
			}
		}
		if h.Site.Keep == 0 || e.At+e.SiteAhead+clockError < finished+h.Site.Keep {
			v.blame(j, "expired at %v, but had not finished before %v", moment(e.At), moment(finished))
		}
	}
	for i := 0; i < len(h.jobs) && len(expired) > 0; i++ {
		h.checkNamed(v, h.jobs[i], expired)
	}
}

// checkNamed looks at the jobs that one was submitted with. A singleton's line also has its namesakes, which it does not name.
func (h *history) checkNamed(v *Verdict, j *job, expired map[*job]float64) {
	if !j.acknowledged() || j.submit.Singleton != "" || len(j.attempts) == 0 {
		return
	}
	until := min(j.attempts[0].firstStart, j.cancelSent())
	for _, u := range j.updates {
		if u.After != nil || u.Settle != "" {
			until = min(until, u.Sent)
		}
	}
	for _, id := range j.submit.After() {
		for _, named := range append(slices.Clip(h.arrays[id]), h.byID[id]) {
			byOwnID := named == h.byID[id] && !slices.Contains(j.submit.AfterCorr, id)
			if at, gone := expired[named]; gone && j.submit.Replied < at && at < until && (byOwnID || at < h.leftItsArray(named)) {
				v.blame(named, "expired at %v, while %q named it", moment(at), j.id)
			}
		}
	}
}

// leftItsArray returns when a restored scheduler lost a task's array, or never. It rebuilds the task as a job of no array.
func (h *history) leftItsArray(task *job) float64 {
	if task.submit.Array == "" {
		return never
	}
	owner := task.submit.Pieces[0].Cluster
	if task.workflow {
		owner = task.parents()[0]
	}
	return h.parentForgot(owner, task.sent(), task.submit.Replied)
}
