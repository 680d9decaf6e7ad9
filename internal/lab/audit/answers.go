package audit

import (
	"fmt"
	"runtime"
	"slices"
	"sort"
	"sync"

	"tutti/internal/lab/record"
)

// checkAnswers checks promise 5: a query may be refused or delayed, but its
// answer is never wrong.
func (h *history) checkAnswers(v *Verdict) {
	var shards sync.WaitGroup
	verdicts := make([]Verdict, runtime.GOMAXPROCS(0))
	for i := range verdicts {
		shards.Go(func() {
			for _, j := range h.jobs[i*len(h.jobs)/len(verdicts) : (i+1)*len(h.jobs)/len(verdicts)] {
				h.checkJobAnswers(&verdicts[i], j)
			}
		})
	}
	shards.Wait()
	for _, shard := range verdicts {
		v.Checked, v.Violations = v.Checked+shard.Checked, v.Violations+shard.Violations
		v.Examples = append(v.Examples, shard.Examples[:min(len(shard.Examples), maxExamples-len(v.Examples))]...)
	}
	listings, refused := h.checkListings(v), 0
	for _, q := range h.Queries {
		if q.Answer != record.OK {
			refused++
		}
	}
	v.Detail = fmt.Sprintf("%d status answers, %d listings, %d queries refused", v.Checked, listings, refused)
	v.Checked += listings
}

func (h *history) checkJobAnswers(v *Verdict, j *job) {
	if len(j.answers) == 0 && len(j.cancels) == 0 || j.uncoupled {
		return
	}
	v.Checked += len(j.answers)
	for _, q := range j.answers {
		if q.Replied > h.closed {
			continue // the agents' record has ended
		}
		if why := h.contradiction(j, q.State, or(q.Sent, q.Due), q.Replied); why != "" {
			v.blame(j, "was shown as %q at %v, but %s", q.State, moment(q.Replied), why)
		}
	}
	if j.submit == nil {
		return // promise 3's check reports it
	}
	if calls := h.calls(j); !h.linearizable(j, calls) {
		v.blame(j, "got answers that fit no single order: %v", calls)
	}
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
		t.acknowledged, t.mayEnd = append(t.acknowledged, j.submit.Replied), append(t.mayEnd, j.mayEnd())
	}
	for _, t := range tallies {
		slices.Sort(t.acknowledged)
		slices.Sort(t.mayEnd)
	}
	return tallies
}
