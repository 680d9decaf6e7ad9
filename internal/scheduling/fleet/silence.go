package fleet

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// Silence raises three questions, each with its own clock:
//  1. What are users told? Status.Silence says who is out of touch, and since when.
//  2. When does a run stop waiting? At the site's node timeout, as hearing.go counts it, if waiting cannot save it.
//  3. When may its job run again? Once the share has surely stopped, by fence.go.

// planPatience is how long the plan counts on a silent agent's busy nodes. If a
// blip took them out, a wide job would lose its reserved start to narrow ones.
const planPatience = 10 * time.Second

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
// are all present needs none once it has started.
func (f *Fleet) review(r *Run) {
	shares := len(r.shares) + len(r.lost)
	if shares > manyShares {
		r.restUntil = f.env.Now().Add(time.Duration(shares) * restPerShare)
	}
	f.effort.steps += 1 + shares/looksPerStep
	r.reviews++
	next, this := f.reviewArming(r), r.reviews
	var troubled []*share
	f.noteCutOff(r)
	for _, s := range r.shares {
		if s.agent.state == silent || s.unconfirmed() {
			troubled = append(troubled, s)
		}
	}
	o := over(troubled, func(s *share) { next = min(next, f.reviewShare(s)) })
	o.done = func() {
		if r.reviews == this {
			f.endReview(r, next)
		}
	}
	if !f.atOnce(len(troubled)) {
		f.noteSilence(r)
	}
	f.fanOut(urgent, o)
}

// reviewShare returns when to look again.
func (f *Fleet) reviewShare(s *share) core.Time {
	switch {
	case s.row.Kept:
	case s.agent.state == silent:
		return min(f.knock(s), f.reviewSilent(s))
	case s.unconfirmed():
		return f.reviewUnconfirmed(s)
	}
	return core.Never
}

// endReview sums up what has become of a run's shares, of which some need another look at next.
func (f *Fleet) endReview(r *Run, next core.Time) {
	next = min(next, f.noteSilence(r), f.reviewLost(r), f.seekLostReceipt(r), f.mend(r))
	if due := r.decidedAt.Add(answerPatience); r.decided() && f.env.Now() < due {
		next = min(next, due)
	}
	f.progress(r)
	if len(r.kept) > 0 && !r.releasing {
		next = min(next, r.keptUntil())
		if due := r.patienceEnds(); f.env.Now() < due {
			next = min(next, due)
		}
	}
	if next != core.Never && (r.size()+len(r.lost) > 0 || r.mending()) && !r.timer.Pending() {
		f.reviewAt(r, next)
	}
}

// reviewSilent gives up on a silent agent's share once that is due, and returns when to look again.
func (f *Fleet) reviewSilent(s *share) core.Time {
	r, now := s.run, f.env.Now()
	if !s.mayStart() {
		if r.decided() {
			f.retire(s)
			f.noteUnordered(s)
		}
		return core.Never
	}
	if f.takeExit(s) {
		f.saveShare(s)
		f.judge(r)
	}
	stopped, due := f.surelyStopped(s), f.waitFor(s.agent)
	switch {
	case r.pastCaring():
		// A leader that could not hear until now gives the agent time to say what was used.
		due = min(due, max(stopped, f.hearing.heardBy))
	case r.row.Task.NoRequeue && !r.decided() && !f.dispensable(s):
		due = max(due, f.leftAloneUntil(s))
	}
	if now >= due {
		f.giveUp(s, stopped, s.failure("the agent of "+f.hostList(s.row.Nodes)+" fell silent"))
		return core.Never
	}
	due = min(due, f.seekReceipt(s, max(due, f.mayBeUnfenced(s, stopped))))
	if suspected := min(stopped, s.agent.foundSilent.Add(planPatience)); !r.decided() && now < suspected {
		return min(suspected, due)
	}
	f.uncount(s) // The plan should not count on these nodes coming back.
	return due
}

// pastCaring reports whether no word from a silent agent could change what becomes of the job.
// Otherwise it may yet show that the script came to its end with all of its nodes alive.
func (r *Run) pastCaring() bool {
	return r.row.Hopeless || r.Status.Outcome == wire.Outcome_OUTCOME_CANCELLED
}

// unconfirmed reports whether the share has been told to start, and has not said how that went.
func (s *share) unconfirmed() bool { return s.run.Status.Started == 0 && s.mayStart() && !s.started }

// answerPatience is how long an agent that is in touch has to answer an order.
const answerPatience = 2 * time.Second

// reviewUnconfirmed does the same for a share of which an agent that is in touch says
// nothing, as when its disk has hung. Its nodes stay out of use until it does.
func (f *Fleet) reviewUnconfirmed(s *share) core.Time {
	stopped, now := f.surelyStopped(s), f.env.Now()
	if now < stopped {
		return stopped
	}
	if s.agent.aliveAt < max(stopped, s.agent.welcomedAt.Add(answerPatience)) {
		// Only a report from after that shows that no word of the share is on its way.
		f.readClock(s.agent)
		return now.Add(time.Second)
	}
	f.disown(s.agent, s.row.Id, s.row.Job, s.row.Nodes, true)
	detail := "the agent of " + f.hostList(s.row.Nodes) + " did not confirm the start"
	f.giveUp(s, stopped, &wire.End{Outcome: wire.Outcome_OUTCOME_NOT_STARTED, At: int64(now), Detail: detail, CostsTry: !s.run.leased()})
	f.killLost(s)
	return core.Never
}

// noteSilence brings Status.Silence up to date, and returns when to look again. It needs no
// saving: a new leader begins with it.
func (f *Fleet) noteSilence(r *Run) core.Time {
	silence, was, next := f.silenceOf(r), r.Status.Silence, core.Never
	switch now := f.env.Now(); {
	case silence != nil:
		r.unknownUntil, silence.Since = 0, r.doubtSince(silence.Since)
		if silence.Awaited {
			next = f.limitWait(silence)
		}
	case was.GetAwaited() && r.lastEnd == 0 && r.row.Own == nil: // Only the leader was new, and all of the run is still there.
	case was != nil && r.decided() && (r.unknownUntil == 0 || now < r.unknownUntil):
		// It may have been over for long, and must not be shown as running while the rest of it stops.
		r.unknownUntil = cmp.Or(r.unknownUntil, now.Add(stopPatience))
		silence, next = &wire.Silence{Nodes: was.Nodes, Since: was.Since}, r.unknownUntil
	}
	if !proto.Equal(silence, was) {
		r.Status = proto.CloneOf(r.Status)
		r.Status.Silence = silence
		f.notify(r)
	}
	return next
}

// NewsPatience is how long a small cluster's new leader has questions wait for agents that were heard just before.
// A question may already have waited for a launch on the old leader, and for the election.
const NewsPatience = 400 * time.Millisecond

// limitWait ends that wait when it is due, and returns when to look again. Once the silence is long
// enough to make a state unknown, the agents are worth waiting for until the fleet has settled.
func (f *Fleet) limitWait(silence *wire.Silence) core.Time {
	now, due := f.env.Now(), f.ledSince.Add(NewsPatience)
	switch stale := core.Time(silence.Since).Add(core.SilenceShown - core.MaxClockError); {
	case len(f.agents) > usualSlice || f.env.Guessing() || max(now, due) >= stale:
		return core.Never
	case now < due:
		return due
	}
	silence.Awaited = false
	return core.Never
}

// doubtSince dates a silence. A run that may have been over for long stays unknown, whichever
// of its agents falls silent next.
func (r *Run) doubtSince(since int64) int64 {
	if was := r.Status.Silence; was != nil && r.decided() && !was.Awaited {
		since = min(since, was.Since)
	}
	if r.row.Scripted && r.row.Own != nil {
		since = min(since, r.row.Own.At)
	}
	return min(since, cmp.Or(r.Status.ScriptEnded, since))
}

// hearStall notes whether a share's watchdog has stalled, and so may not be telling of its end.
func (f *Fleet) hearStall(s *share, state *wire.ShareState) {
	was := s.stalled
	if s.stalled = 0; state.Stalled != 0 && state.Phase != wire.ShareState_PHASE_ENDED {
		s.stalled = f.siteTime(s.agent, core.Time(state.Stalled))
	}
	if s.stalled != 0 {
		f.showSilent(s, s.stalled)
	}
	if s.stalled != 0 || was != 0 {
		f.reviewSoon(s.run)
	}
}

// quietSince returns since when there has been no word of a share that may be running, or core.Never.
// Its agent may be in touch, and its watchdog have stalled or not answered an order to stop.
func (f *Fleet) quietSince(s *share) core.Time {
	r, since := s.run, cmp.Or(s.stalled, core.Never)
	switch {
	case s.row.Kept || !s.mayStart():
		return core.Never
	case s.agent.state != present:
		return min(since, s.vouchedFor())
	case r.decided() && !s.row.Stopped && f.env.Now() >= r.decidedAt.Add(answerPatience):
		return min(since, r.decidedAt)
	}
	return since
}

// showSilent has Status.Silence cover a share at once. Its run's review, which names all
// such nodes, may be many batches away, and no answer meanwhile may say that it is running.
func (f *Fleet) showSilent(s *share, from core.Time) {
	r, since := s.run, s.run.doubtSince(int64(min(from, f.env.Now())))
	if was := r.Status.Silence; was == nil || since < was.Since {
		r.Status = proto.CloneOf(r.Status)
		r.Status.Silence = &wire.Silence{Nodes: f.hostList(s.row.Nodes), Since: since, Awaited: was.GetAwaited()}
		f.notify(r)
	}
}

// silenceOf describes the run's shares that are out of touch, or returns nil if none is.
func (f *Fleet) silenceOf(r *Run) (silence *wire.Silence) {
	var nodes []int32
	for _, s := range r.shares {
		since := f.quietSince(s)
		if since == core.Never {
			continue
		}
		if silence == nil {
			silence = &wire.Silence{Since: int64(f.env.Now())}
		}
		silence.Since = min(silence.Since, int64(since))
		if s.agent.state == awaited {
			silence.Awaited = true
		} else {
			nodes = append(nodes, s.row.Nodes...)
		}
	}
	if nodes != nil {
		silence.Nodes = f.hostList(f.inOrder(nodes))
	}
	return silence
}

// lastHeard returns when an agent that is out of touch was last heard, as far as is known.
// It was in touch when it was given the share, give or take the life of a session.
func (s *share) lastHeard() core.Time {
	given := s.start().Add(-core.ArmAhead)
	if s.agent.lostAt < given.Add(-core.SilenceShown) {
		return given
	}
	return s.agent.lostAt
}

// vouchedFor returns until when that agent's word shows that the share had not ended.
func (s *share) vouchedFor() core.Time {
	if s.run.row.Scripted && s.row.Lead {
		return s.lastHeard().Add(-agent.StallTold)
	}
	return s.lastHeard()
}

// Launching reports whether a run's start is only awaited from agents that are in touch and at work on it. That lasts
// no longer than news of a start may take.
func (f *Fleet) Launching(r *Run) bool {
	unheard := func(s *share) bool { return s.unconfirmed() && (!s.launching || f.quietSince(s) != core.Never) }
	young := f.env.Now().Sub(core.Time(r.row.Start)) < core.SilenceShown-core.MaxClockError
	return r.Status.Started == 0 && r.Status.Silence == nil && !r.decided() && young && !slices.ContainsFunc(r.shares, unheard)
}

// Unconfirmed gives the nodes of a run that have not said whether they started it.
func (f *Fleet) Unconfirmed(r *Run) *tuttiv1.Silence {
	var nodes []int32
	since := core.Time(r.row.Start)
	for _, s := range r.shares {
		if !s.unconfirmed() {
			continue
		}
		nodes = append(nodes, s.row.Nodes...)
		if s.agent.state == present {
			since = min(since, f.lastHeardFrom(s.agent))
		} else {
			since = min(since, s.lastHeard())
		}
	}
	return &tuttiv1.Silence{Nodes: cmp.Or(f.hostList(f.inOrder(nodes)), r.Status.Nodes), Since: since.Seconds()}
}
