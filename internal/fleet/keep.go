package fleet

import (
	"math"
	"time"

	"tutti/internal/core"
)

// A script may be using any of its run's nodes, by ssh if not by steps. When a run is
// stopped, the other shares are empty at once while the script has its grace. So they
// stay in the ledger, as kept, until the script has ended too.

// keptPatience is how long a silent agent's script keeps them. Without a bound, a job
// whose first machine has died could not be cancelled to free the rest.
const keptPatience = 30 * time.Second

// end retires a share of which nothing is left, or keeps it for the script.
func (f *Fleet) end(s *share, ran bool) {
	r := s.run
	if !ran || s == r.lead || f.env.Now() >= r.keptUntil() {
		f.retire(s)
		return
	}
	s.row.Kept = true
	f.saveShare(s)
	if r.keep(s); r.lead.agent.state == silent {
		f.reviewSoon(r)
	}
}

// keep lists a share as kept. It acknowledges no more leases, so it must not hold the run's back.
func (r *Run) keep(s *share) {
	if s.lease == r.Status.Lease {
		r.atLeastLease--
	}
	s.lease, r.kept = math.MaxInt64, append(r.kept, s)
}

// keptUntil returns when the run's ended shares give up their nodes, as things stand.
func (r *Run) keptUntil() core.Time {
	switch {
	case !r.row.Scripted || r.lead == nil || !r.lead.mayStart():
		return 0
	case r.lead.agent.state == silent:
		return r.lead.agent.silentSince.Add(keptPatience)
	}
	return core.Never
}

// releaseKept retires the kept shares, once their time has come.
func (f *Fleet) releaseKept(r *Run) {
	if f.env.Now() >= r.keptUntil() {
		for _, s := range r.kept {
			f.retire(s)
		}
		r.kept = nil
	}
}
