package fleet

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// A share that is surely dead may have finished well, and its agent may be
	// about to say so. These are how long its run waits for that word, once its
	// lease or its limit has passed, before it ends as a failure.
	leasePatience = 10 * time.Second
	limitPatience = 15 * time.Minute
	// planPatience is how long the plan counts on a silent agent's busy nodes. If a
	// blip took them out, a wide job would lose its reserved start to narrow ones.
	planPatience = 10 * time.Second
)

// A review looks at every share, and every agent that comes or goes asks for one.
// So a run on more than manyShares agents rests between reviews, for about ten
// times as long as one takes.
const (
	manyShares   = 64
	restPerShare = 10 * time.Microsecond
)

func (f *Fleet) reviewSoon(r *Run) { f.reviewAt(r, max(f.env.Now(), r.restUntil)) }

func (f *Fleet) reviewAt(r *Run, at core.Time) {
	f.timers.Set(&r.timer, at, func() { f.review(r) })
}

// review does whatever the passing of time means for a run. A run whose agents
// are all present has no timer once it has started.
func (f *Fleet) review(r *Run) {
	if len(r.shares) > manyShares {
		r.restUntil = f.env.Now().Add(time.Duration(len(r.shares)) * restPerShare)
	}
	next := f.reviewArming(r)
	for _, s := range slices.Clone(r.shares) {
		switch {
		case s.row.Kept:
		case s.agent.state == silent:
			next = min(next, f.reviewSilent(s))
		case r.leased() && r.Status.Started == 0 && s.mayStart() && !s.started:
			next = min(next, f.reviewUnconfirmed(s))
		}
	}
	f.progress(r)
	if len(r.kept) > 0 {
		next = min(next, r.keptUntil())
	}
	if next != core.Never && len(r.shares) > 0 && !r.timer.Pending() {
		f.reviewAt(r, next)
	}
}

// reviewSilent writes off a silent agent's share once it is surely dead, and
// returns when to look again.
func (f *Fleet) reviewSilent(s *share) core.Time {
	r, now := s.run, f.env.Now()
	if !s.mayStart() {
		if r.decided() {
			f.retire(s)
			f.noteUnstarted(s)
		}
		return core.Never
	}
	dead, patience, outcome := f.surelyDead(r)
	if s.row.Lead {
		f.notify(r) // KeptUntil has changed.
	}
	if doubted := min(dead, s.agent.foundSilent.Add(planPatience)); !r.decided() && now < doubted {
		return doubted
	}
	f.uncount(s) // The plan should not count on these nodes coming back.
	if now < dead {
		return dead
	}
	if until := s.agent.silentSince.Add(patience); !r.decided() {
		if outcome == wire.Outcome_OUTCOME_NODE_FAILURE {
			until = max(until, dead.Add(patience))
		}
		if until = max(until, f.trustSilenceAt(dead)); now < until {
			return until
		}
	}
	f.lose(s, outcome, "the agent of "+f.hostList(s.row.Nodes)+" fell silent")
	return core.Never
}

// reviewUnconfirmed does the same for a piece's share of which an agent that is in touch
// says nothing, as when its disk has hung. Its nodes stay out of use until it does.
func (f *Fleet) reviewUnconfirmed(s *share) core.Time {
	dead, _, outcome := f.surelyDead(s.run)
	now := f.env.Now()
	if now < dead {
		return dead
	}
	if s.agent.aliveAt < dead {
		// Only a report from after that shows that no word of the share is on its way.
		f.readClock(s.agent)
		return now.Add(time.Second)
	}
	f.disown(s.agent, s.row.Id, s.row.Job, s.row.Nodes, true)
	f.lose(s, outcome, "the agent of "+f.hostList(s.row.Nodes)+" did not confirm the start")
	return core.Never
}

// SetLinked tells the fleet whether its scheduler is in touch with the parent.
func (f *Fleet) SetLinked(linked bool) {
	f.noteAlone()
	f.unlinked = !linked
}

func (f *Fleet) noteAlone() {
	if f.unlinked && f.inReach == 0 {
		f.aloneAt = f.env.Now()
	}
}

// trustSilenceAt returns when silence says something about one agent. A scheduler
// that hears no one is probably the one that is cut off, and the run may have
// completed. Waiting costs nothing then, since there is no one to tell.
func (f *Fleet) trustSilenceAt(dead core.Time) core.Time {
	f.noteAlone()
	return min(f.aloneAt.Add(leasePatience), dead.Add(limitPatience))
}

// surelyDead returns when every agent will have ended the run by itself, how
// long to wait for word of that, and the outcome if none comes.
func (f *Fleet) surelyDead(r *Run) (core.Time, time.Duration, wire.Outcome) {
	life := core.StartDeadline + time.Duration(r.row.Task.Limit)
	patience, outcome := limitPatience, wire.Outcome_OUTCOME_NODE_FAILURE
	// A piece that is not known to have started holds up listings, however short its limit.
	if lease := time.Duration(r.lease); r.leased() && (lease < life || r.Status.Started == 0) {
		life, patience, outcome = lease, leasePatience, wire.Outcome_OUTCOME_KILLED_ALONE
	}
	// The slack covers a slow clock on the agent, and the time that a kill takes.
	slack := time.Second + life/100
	// However site time has jumped, a run from before that had started just after it.
	start := max(core.Time(r.row.Start), f.env.SteadySince().Add(core.ArmLead))
	return start.Add(life + core.KillGrace + slack), patience, outcome
}

// lose retires a share that may have run, and of which nothing is left.
func (f *Fleet) lose(s *share, outcome wire.Outcome, detail string) {
	r := s.run
	r.lastEnd = f.env.Now()
	f.retire(s)
	f.charge(s, s.lastedInTouch())
	if r.decided() {
		f.admitStart(r)
	} else {
		f.decide(r, outcome, detail)
	}
	f.keep(s)
}
