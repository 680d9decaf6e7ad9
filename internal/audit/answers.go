package audit

import (
	"fmt"
	"slices"
	"sort"

	"tutti/internal/record"
)

// checkAnswers checks promise 5: a query may be refused or delayed, but its
// answer is never wrong.
func (h *history) checkAnswers(v *Verdict) {
	answers := 0
	for _, j := range h.jobs {
		if len(j.answers) == 0 && len(j.cancels) == 0 || j.uncoupled {
			continue
		}
		answers += len(j.answers)
		for _, q := range j.answers {
			if q.Replied > h.closed {
				continue // the agents' record has ended
			}
			if why := h.contradiction(j, q.State, or(q.Sent, q.Due), q.Replied); why != "" {
				v.blame(j, "was shown as %q at %v, but %s", q.State, moment(q.Replied), why)
			}
		}
		if j.submit == nil {
			continue // promise 3's check reports it
		}
		if calls := h.calls(j); !h.linearizable(j, calls) {
			v.blame(j, "got answers that fit no single order: %v", calls)
		}
	}
	listings := h.checkListings(v)
	refused := 0
	for _, q := range h.Queries {
		if q.Answer != record.OK {
			refused++
		}
	}
	v.Checked = answers + listings
	v.Detail = fmt.Sprintf("%d status answers, %d listings, %d queries refused", answers, listings, refused)
}

// A tally holds, for one user's jobs, the times that bound a listing of them.
type tally struct{ acknowledged, mayEnd []float64 }

// checkListings checks that no listing left out jobs which had been acknowledged
// and could not yet have ended. It returns how many it checked.
func (h *history) checkListings(v *Verdict) (checked int) {
	var tallies map[string]*tally
	for _, q := range h.Queries {
		if q.ID != "" || q.Answer != record.OK {
			continue
		}
		if q.Listed == nil {
			v.skip("listings, since their lines do not say how many jobs were listed")
			continue
		}
		if tallies == nil {
			tallies = h.tallies()
		}
		checked++
		if t := tallies[q.User]; t != nil && q.Replied <= h.closed {
			least := sort.SearchFloat64s(t.acknowledged, or(q.Sent, q.Due)) - sort.SearchFloat64s(t.mayEnd, q.Replied+blur)
			if *q.Listed < least {
				v.violate("a listing at %v showed %d jobs of %q, who had at least %d", moment(q.Replied), *q.Listed, q.User, least)
			}
		}
	}
	return checked
}

func (h *history) tallies() map[string]*tally {
	tallies := map[string]*tally{}
	for _, j := range h.jobs {
		if !j.acknowledged() {
			continue
		}
		t := tallies[j.submit.User]
		if t == nil {
			t = &tally{}
			tallies[j.submit.User] = t
		}
		mayEnd := j.cancelSent()
		for _, a := range j.attempts {
			mayEnd = min(mayEnd, a.firstEnd-record.MergeWithin.Seconds())
		}
		t.acknowledged, t.mayEnd = append(t.acknowledged, j.submit.Replied), append(t.mayEnd, mayEnd)
	}
	for _, t := range tallies {
		slices.Sort(t.acknowledged)
		slices.Sort(t.mayEnd)
	}
	return tallies
}
