package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A recruit is armed like any share, and gets its window only when it is to start. The window opens at the
// run's own start, so that leases count alike for all. Its task has what is left of the run's time.

// recruitPause follows a recruit that did not start.
const recruitPause = time.Second

// joining reports whether the share is a recruit that is not known to have started.
func (s *share) joining() bool { return s.row.Recruit != nil && !s.row.Started }

// waits reports whether it is one that has not been told to.
func (s *share) waits() bool { return s.row.Recruit != nil && s.row.Window == nil && !s.row.Kept }

// waitsToReplace adds that its node is not one of the run's own, so that any other would do.
func (s *share) waitsToReplace() bool { return s.waits() && s.row.Recruit.Replaces != nil }

// start returns when the share was to start.
func (s *share) start() core.Time { return core.Time(max(s.run.row.Start, s.row.Recruit.GetStart())) }

func (s *share) lagSeconds() float64 {
	return float64(len(s.row.Nodes)) * time.Duration(s.row.Recruit.GetLag()).Seconds()
}

// scriptTime returns for how long the run's script may have used the share.
func (s *share) scriptTime() int64 {
	if s.hasLeft() || s.joining() {
		return 0
	}
	return max(0, s.run.row.ScriptLasted-s.row.Recruit.GetLag())
}

// JoinsOn reports whether a node has a recruit that has been told to start, and is not known to have.
func (f *Fleet) JoinsOn(node int32) bool {
	s := f.pool.nodes[node].share
	return s != nil && s.joining() && s.mayStart()
}

// JoinsUntil returns the last moment at which such a recruit of the run's may start, or zero.
func (r *Run) JoinsUntil() (until core.Time) {
	if !r.mending() {
		return 0
	}
	for _, s := range r.shares {
		if s.joining() && s.mayStart() {
			until = max(until, s.start().Add(core.StartWindow))
		}
	}
	return until
}

// Wants returns how many more nodes the run needs, in place of lost ones.
func (r *Run) Wants() int32 { return r.wants }

// Replace gives a run free nodes of each lot, up to as many as it Wants.
func (f *Fleet) Replace(r *Run, take []int32) {
	f.noteStagedOver(r)
	open := r.openVacancies()
	for i, node := range f.pickFree(r.ID.Job, take, 0) {
		f.recruit(r, []int32{node}, new(f.vacancyFor(r, node, open[i:])))
		r.wants--
	}
	f.notify(r)
}

// openVacancies returns those that have no recruit.
func (r *Run) openVacancies() []*rows.FleetVacancy {
	taken := map[int32]int{}
	for _, s := range r.shares {
		if s.joining() && s.row.Recruit.Replaces != nil && s.row.Leave != leftLost {
			taken[*s.row.Recruit.Replaces]++
		}
	}
	return slices.DeleteFunc(slices.Clone(r.row.Vacancies), func(v *rows.FleetVacancy) bool {
		taken[v.Node]--
		return taken[v.Node] >= 0
	})
}

func (f *Fleet) recruit(r *Run, nodes []int32, replaces *int32) {
	row := f.newRow(r, nodes)
	row.Recruit = &rows.FleetRecruit{Replaces: replaces}
	s := f.enrol(r, row)
	f.saveShare(s)
	f.sendArm(s)
}

// enrolRecruit completes enrol. One that waits holds back no lease.
func (s *share) enrolRecruit() {
	if s.joining() && !s.row.Kept {
		s.started = false
		s.run.unstarted++
	}
	if s.waits() {
		s.lease = math.MaxInt64
		s.run.atLeastLease--
	}
}

// hearRecruit takes what an agent says of one, ahead of all else.
func (f *Fleet) hearRecruit(s *share, state *wire.ShareState) {
	f.chargeStageIn(s, false)
	f.hearFailedStageIn(s, state)
	switch r := s.run; {
	case state.Phase == wire.ShareState_PHASE_UNSPECIFIED && s.waits() && s.asked != 0:
		s.port = state.Port
		f.setArmed(s, true)
		f.reviewSoon(r)
	case state.Ran && s.joining():
		s.row.Started = true
		f.saveShare(s)
		f.noteJoined(s)
	}
}

func (f *Fleet) noteJoined(s *share) {
	r, now := s.run, f.env.Now()
	if lost := s.row.Recruit.Replaces; lost != nil && s.row.Leave != leftLost {
		if i := slices.IndexFunc(r.row.Vacancies, func(v *rows.FleetVacancy) bool { return v.Node == *lost }); i >= 0 {
			r.row.Vacancies = slices.Delete(r.row.Vacancies, i, i+1)
		}
		f.tellOf(r, now, "replaced "+f.lostName(*lost)+" with "+f.hostList(s.row.Nodes))
	}
	if s.row.Lead && !s.hasLeft() {
		r.row.RestartBy = 0
		f.tellOf(r, now, "started its script again, on "+f.hostList(s.row.Nodes[:1])).Restarted = true
	}
	f.announceSoon(r)
}

// mending reports whether the run awaits any recruit.
func (r *Run) mending() bool { return len(r.row.Vacancies) > 0 || r.row.RestartBy != 0 }

// mend is the part of a review that starts recruits, or stops waiting for them. It returns when to look again.
func (f *Fleet) mend(r *Run) core.Time {
	if !r.changed() {
		return core.Never
	}
	f.dropDrainedRecruits(r)
	next := f.dropSilentRecruits(r)
	if due := r.mendBy(); f.env.Now() >= due {
		f.stopWaiting(r)
	} else {
		next = min(next, due)
	}
	starting := f.dueRecruits(r)
	for _, s := range starting {
		f.admit(s)
	}
	f.announce(r)
	f.fanOut(urgent, over(starting, f.sendStart))

	var wants int32
	if f.env.Now() < r.recruitAt {
		next = min(next, r.recruitAt)
	} else if !r.stagesRecruits() || !r.fenced() {
		f.rejoinRun(r)
		wants = int32(len(r.openVacancies()))
	}
	if wants != r.wants {
		r.wants = wants
		f.notify(r)
	}
	return next
}

// stopWaiting ends a run whose recruits have not come. If it has lost no node, and its script had work left, its limit is a limit like any other.
func (f *Fleet) stopWaiting(r *Run) {
	switch now := f.env.Now(); {
	case now < r.workEnds() || r.makesGoodALoss():
		addLoss(r.row.Losses, &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: int64(now), Detail: "it waited in vain for " + f.awaits(r), CostsTry: true})
	case r.row.ExitedUnasked != 0:
		const detail = "its script had exited, and could not be started again before its limit"
		addLoss(r.row.Losses, &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: r.row.ExitedUnasked, Detail: detail})
	default:
		r.row.Own, r.row.OwnRan = &wire.End{Outcome: wire.Outcome_OUTCOME_TIMEOUT, At: int64(r.workEnds())}, true
	}
	f.judge(r)
}

// makesGoodALoss tells a run that is mending for a lost node from one that its owner has restarted.
func (r *Run) makesGoodALoss() bool { return r.Status.Changes.GetFeltUntil() == int64(core.Never) }

// mendBy returns when the run stops waiting for recruits. If nothing of it runs, nothing else would end it at its limit.
func (r *Run) mendBy() core.Time {
	due := cmp.Or(core.Time(r.row.RestartBy), core.Never)
	for _, v := range r.row.Vacancies {
		due = min(due, core.Time(v.Due))
	}
	runs := func(s *share) bool { return !s.hasLeft() && !s.row.Kept && s.mayStart() || s.awaitsRestart() }
	if r.mending() && !slices.ContainsFunc(r.shares, runs) {
		due = min(due, r.workEnds())
	}
	return due
}

// dropDrainedRecruits opens their vacancies again. The run's own nodes stay its own.
func (f *Fleet) dropDrainedRecruits(r *Run) {
	for _, s := range slices.Clone(r.shares) {
		if s.waitsToReplace() && f.pool.nodes[s.row.Nodes[0]].drained != "" {
			f.dismiss(s)
		}
	}
}

// DropRecruitsOn does the same for those on some nodes, of the runs that must do without them.
func (f *Fleet) DropRecruitsOn(nodes []int32, barred func(*Run) bool) {
	for _, node := range nodes {
		if s := f.pool.nodes[node].share; s != nil && s.waitsToReplace() && barred(s.run) {
			f.dismiss(s)
			f.notify(s.run)
			f.reviewSoon(s.run)
		}
	}
	f.finish()
}

// dropSilentRecruits returns when to look again. Any other node will do for a vacancy, but one
// of the run's own has the node timeout.
func (f *Fleet) dropSilentRecruits(r *Run) core.Time {
	next := core.Never
	for _, s := range slices.Clone(r.shares) {
		if !s.waits() || s.agent.state != silent || f.shares[s.row.Id] != s {
			continue
		}
		if due := f.waitFor(s.agent); s.row.Recruit.Replaces == nil && f.env.Now() < due {
			next = min(next, due)
			continue
		}
		f.outlive(s, &wire.End{At: int64(s.agent.lostAt), Detail: "the agent of " + f.hostList(s.row.Nodes) + " fell silent", CostsTry: true})
		f.dismiss(s)
		f.judge(r)
	}
	return next
}

func (f *Fleet) dismiss(s *share) {
	f.chargeStageIn(s, false)
	f.disown(s.agent, s.row.Id, s.row.Job, s.row.Nodes, false)
	f.retire(s)
}

// dueRecruits returns those that may start now. A script starts together with all of its nodes.
func (f *Fleet) dueRecruits(r *Run) (due []*share) {
	now := f.env.Now()
	leaseEnds := core.Time(r.row.Start + r.leaseToGive())
	if !r.mending() || now >= r.workEnds() || r.leased() && now.Add(core.StartDeadline) >= leaseEnds ||
		slices.ContainsFunc(r.shares, (*share).hasLeft) || r.fenced() {
		return nil
	}
	for _, s := range r.shares {
		if s.waits() && s.armed && s.agent.state == present {
			due = append(due, s)
		}
	}
	switch {
	case !r.row.Scripted || r.lead != nil && r.lead.mayStart():
		return due
	case len(due) == 0 || len(due) < len(r.shares) || len(r.openVacancies()) > 0:
		return nil
	case r.lead == nil:
		f.chooseLead(r)
		return nil
	}
	f.handOver(r)
	return due
}

// chooseLead has the script start where it was, or on the node that replaces that, if it can. That share is armed again, for a port.
func (f *Fleet) chooseLead(r *Run) {
	heir := slices.IndexFunc(r.shares, func(s *share) bool {
		return s.row.Nodes[0] == r.row.LeadNode || s.row.Recruit.Replaces != nil && *s.row.Recruit.Replaces == r.row.LeadNode
	})
	r.lead = r.shares[max(0, heir)]
	r.lead.row.Lead = true
	f.saveShare(r.lead)
	f.setArmed(r.lead, false)
	f.sendArm(r.lead)
}

// handOver follows the decision to start the script again.
func (f *Fleet) handOver(r *Run) {
	if old := r.lostLead; old != nil {
		old.row.Lead, r.lostLead = false, nil
		f.saveShare(old)
	}
	if !r.row.ScriptWaited {
		r.row.ScriptRestarts++
	}
	r.row.ScriptBegan, r.row.ScriptWaited = int64(f.env.Now()), false
	if r.row.Task.Waits && !r.Status.Waiting {
		changes := f.revise(r).Changes
		changes.WaitsAgain, changes.WaitedFrom, changes.WaitedUntil = true, r.row.ScriptBegan, 0
	}
	f.revise(r).Port = cmp.Or(r.lead.port, r.Status.Port)
}

func (r *Run) leaseToGive() int64 { return max(r.wanted, r.Status.Lease) }

// admit gives a recruit its window.
func (f *Fleet) admit(s *share) {
	r, recruit, now := s.run, s.row.Recruit, f.env.Now()
	recruit.Start, recruit.Signals = int64(now), r.row.Signals.GetCount()
	if r.row.Scripted {
		recruit.Frozen, recruit.Regained = r.row.Frozen, r.regained()
		recruit.Lag = max(0, int64(now)-max(r.Status.Started, r.row.ScriptBegan))
		r.row.Nodes += int32(len(s.row.Nodes))
		r.row.Lags += s.lagSeconds()
	}
	f.openWindow(s)
	s.row.Window.Closes = int64(now.Add(s.agent.offset + core.StartDeadline))
	s.lease = r.Status.Lease
	r.atLeastLease++
	r.stale = true
	f.save(r)
}

// adjustOrder turns the order for one of a run's first shares into a recruit's.
func (f *Fleet) adjustOrder(order *wire.StartShare, s *share) {
	r, recruit := s.run, s.row.Recruit
	passed, task := max(0, recruit.Start-r.Status.Started), proto.CloneOf(order.Task)
	order.Task, order.Lease = task, r.leaseToGive()
	task.Limit, task.Restarts = task.Limit-passed+recruit.Regained, r.row.ScriptRestarts
	if r.row.Scripted {
		order.Setting.Spent = passed
	} else if !r.Status.Waiting {
		task.Runtime = max(0, task.Runtime-passed)
		if terms := task.Readiness; terms != nil {
			terms.After = max(0, terms.After-passed)
		}
	}
	if task.Script != nil {
		order.Setting.Meeting = r.meeting()
	}
	if r.row.Fence != 0 {
		order.Fence = order.Window.GetCloses() - int64(core.StartDeadline) + r.row.Fence
	}
	if recruit.Replaces != nil {
		order.Replaces = f.lostName(*recruit.Replaces)
	}
}

// callOff dismisses the recruits of a run that is over. Its own nodes are kept, like any, for a script that may be alive.
func (f *Fleet) callOff(r *Run) {
	if !r.mending() {
		return
	}
	r.row.Vacancies, r.row.RestartBy, r.wants = nil, 0, 0
	for _, s := range slices.Clone(r.shares) {
		if s.waits() {
			f.dismiss(s)
			if s.row.Recruit.Replaces == nil {
				f.keep(s)
			}
		}
	}
	f.noteAwaited(r)
	f.reviewSoon(r)
}

// restoreUnordered takes a share that no order to start has reached, and reports whether it is a recruit that now must have none.
func (f *Fleet) restoreUnordered(s *share) bool {
	if !s.joining() || !s.hasLeft() && !s.run.decided() {
		return false
	}
	f.retire(s)
	f.succeed(s)
	return true
}

// mayOrderAgain reports whether a share that its agent lacks was to stand by for a script that starts again, and still has time to.
// Its order went to an agent that has since restarted, and no step can have reached it.
func (f *Fleet) mayOrderAgain(s *share) bool {
	return f.missedRestart(s) && !s.row.Lead && s.agent.reading() < core.Time(s.row.Window.Closes)
}

// orderAgain does not await the arming, since the script has begun. A node that is no longer prepared refuses.
func (f *Fleet) orderAgain(s *share) {
	s.row.Window = proto.CloneOf(s.row.Window)
	s.row.Window.Incarnation = s.agent.incarnation
	f.saveShare(s)
	f.sendArm(s)
	f.sendStart(s)
}

// signals returns those of its run's that have been sent since the share was told to start.
func (s *share) signals() *wire.Signals {
	all, before := s.run.row.Signals, s.row.Recruit.GetSignals()
	if before == 0 {
		return all
	}
	return &wire.Signals{Count: all.Count - before, Earlier: all.Earlier}
}

// redateChanges is redateRun for the times by which a run waits for recruits, and counts theirs.
func (f *Fleet) redateChanges(r *Run, move func(...*int64)) {
	latest := f.dueAfter(r, int64(f.env.Now()))
	r.row.RestartBy = min(r.row.RestartBy, latest)
	for _, v := range r.row.Vacancies {
		v.Due = min(v.Due, latest)
	}
	move(&r.row.ScriptBegan, &r.row.RestartAsked, &r.row.ExitedUnasked)
	for _, s := range r.shares {
		if s.row.Recruit != nil {
			move(&s.row.Recruit.Start)
			f.saveShare(s)
		}
	}
}
