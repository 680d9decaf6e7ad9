package fleet

import (
	"math"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// A script may be using any of its run's nodes, by ssh if not by steps. When a run is
// stopped, the other shares are empty at once while the script has its grace. So they
// stay in the ledger, as kept, until the script has ended too.

// keptPatience is how long a silent agent's script keeps them. Without a bound, a job
// whose first machine has died could not be cancelled to free the rest.
const keptPatience = 30 * time.Second

// keep takes back the nodes of a share that has been retired and judged, if the script
// may still be using them. One that never started is in the script's node list all the
// same, unless it has been swapped.
func (f *Fleet) keep(s *share) {
	r := s.run
	swapped := !s.started && !r.decided() || slices.ContainsFunc(s.row.Nodes, func(n int32) bool { return f.pool.nodes[n].share != nil })
	if swapped || s.row.Lead || f.env.Now() >= r.keptUntil() {
		return
	}
	s.row.Kept = true
	f.saveShare(f.enrolKept(r, s.row))
	if r.lead.agent.state == silent {
		f.reviewSoon(r)
	}
}

// enrolKept enters a share that has nothing left to do, and so holds back no start or lease.
func (f *Fleet) enrolKept(r *Run, row *rows.FleetShare) *share {
	s := f.enrol(r, row)
	f.setArmed(s, true)
	r.atLeastLease--
	s.lease, r.kept = math.MaxInt64, append(r.kept, s)
	return s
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

// KeptUntil returns the time before which a script on a silent agent will not give up
// the run's other nodes, whatever its limit. It is zero for any other run.
func (r *Run) KeptUntil() core.Time {
	if until := r.keptUntil(); until != core.Never && len(r.shares) > 1 {
		return until
	}
	return 0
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
