package fleet

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// A run that has started may go on without some of its shares. Those *leave* it, and *recruits* may join it. The invariants:
//  1. The end of a share that has left is no fact of the run's. It is charged by itself, for as long as it ran.
//  2. If the share with the script leaves, all do, since they run its tasks. Recruits take the same nodes.
//  3. No recruit starts while a share that has left may be running.
//  4. A run waits for a recruit only until a saved time. The loss then stands, like any other.
const (
	staying   = rows.FleetLeave_FLEET_LEAVE_UNSPECIFIED
	leftLost  = rows.FleetLeave_FLEET_LEAVE_LOST
	restarted = rows.FleetLeave_FLEET_LEAVE_RESTARTED
)

const (
	// A run waits for a recruit for mendPatience after the loss, and for at least leastPatience after it has heard of that.
	// One that has more to lose waits for a patienceShare of the time that it has run, up to mostPatience.
	patienceShare = 10
	mostPatience  = 4 * time.Hour
	mendPatience  = 20 * time.Minute
	leastPatience = 10 * time.Minute
	// feltFor is how long after a run is whole again a script may still fail for its loss.
	feltFor = time.Minute
	// renewalGap is the longest time between the readings of two renewals, while an agent is in touch.
	renewalGap = clockRefresh + renewEvery
)

// fenceFor returns how far the renewals of a task's shares reach. Its recruits wait for that, so one that outlives
// its nodes outlasts only the silences after which those are not given up.
func (f *Fleet) fenceFor(task *wire.Task) time.Duration {
	if jobspec.Outlives(task.OnNodeLoss) {
		return min(f.fence(), max(f.nodeTimeout, oldestRenewal)+renewalGap)
	}
	return f.fence()
}

func (r *Run) changed() bool { return r.Status.Changes != nil }

// over reports whether the run has no more use for a recruit.
func (r *Run) over() bool { return r.decided() || r.row.Own != nil }

func (r *Run) replaces() bool { return r.row.Task.OnNodeLoss == tuttiv1.NodeLoss_NODE_LOSS_REPLACE }

func (s *share) hasLeft() bool { return s.row.Leave != staying }

// dispensable reports whether the run could go on without the share, if that were lost now.
func (f *Fleet) dispensable(s *share) bool {
	r, row := s.run, s.run.row
	switch {
	case !jobspec.Outlives(row.Task.OnNodeLoss) || r.Status.Started == 0 || s.row.Stopped || s.row.Exit != nil:
		return false
	case row.ReceiptUnknown && s.runsScript():
		return false // It may have completed.
	case row.Whole && row.Own != nil:
		return false // It answered the script's roll call, which already clears it.
	case r.changed() && int(row.Spare) < len(s.row.Nodes):
		return false // The job may be what kills them.
	case (!row.Scripted || !s.row.Lead || s.hasLeft()) && (row.Own != nil || r.hasNodesBeside(s)):
		return true // The work goes on without it.
	case row.Task.NoRequeue && !r.awaitsCue():
		return false
	case r.Status.Dismissed == wire.Outcome_OUTCOME_COMPLETED:
		return r.replaces() || r.hasNodesBeside(s) // It is a service, and the work has ended before it could be replaced.
	}
	return !r.over() && f.env.Now() < r.workEnds() && (r.replaces() || r.hasNodesBeside(s))
}

func (r *Run) hasNodesBeside(s *share) bool {
	return slices.ContainsFunc(r.shares, func(other *share) bool { return other != s && other.row.Leave != leftLost })
}

// workEnds returns when the run reaches its limit.
func (r *Run) workEnds() core.Time { return r.LimitAt() + core.Time(r.regained()) }

// regained returns how much frozen time has been added to the limit of the run's script.
func (r *Run) regained() int64 {
	if !r.row.Scripted {
		return 0
	}
	return min(r.row.Frozen, r.row.Overtime)
}

// outlive takes the loss of a share that is still in the ledger, and reports whether that has left its run. If
// not, the loss is the run's. The caller judges it in either case.
func (f *Fleet) outlive(s *share, loss *wire.End) bool {
	r := s.run
	loss = &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: loss.At, Detail: loss.Detail, CostsTry: loss.CostsTry}
	switch {
	case s.row.Leave == leftLost:
		return true
	case s.joining() && (s.row.Recruit.Replaces != nil || r.over()):
		r.recruitAt = max(r.recruitAt, f.env.Now().Add(recruitPause)) // Its vacancy is open again.
	case f.dispensable(s):
		f.noteLoss(s, loss)
	case !s.hasLeft() && !s.joining():
		return false
	case !r.over():
		addLoss(r.row.Losses, loss)
	}
	hadScript := r.row.Scripted && s.row.Lead && s.mayStart() && !s.hasLeft()
	f.noteMisfire(s)
	f.leave(s, leftLost)
	if hadScript && !r.over() {
		f.restart(r, f.dueAfter(r, loss.At))
	}
	return true
}

func (f *Fleet) dueAfter(r *Run, lost int64) int64 {
	patience := min(max(mendPatience, time.Duration(lost-r.Status.Started)/patienceShare), mostPatience)
	return max(lost+int64(patience), int64(f.env.Now().Add(leastPatience)))
}

// noteLoss records one that the run outlives.
func (f *Fleet) noteLoss(s *share, loss *wire.End) {
	r, changes := s.run, f.tellOf(s.run, core.Time(loss.At), "lost "+f.shortList(s.row.Nodes)+" ("+loss.Detail+")")
	if changes.FeltUntil < loss.At || loss.At < changes.Loss.GetAt() {
		changes.Loss = loss
	}
	changes.FeltUntil = int64(f.env.Now().Add(feltFor))
	r.row.Spare -= int32(len(s.row.Nodes))
	if r.replaces() && !r.over() {
		for _, node := range s.row.Nodes {
			r.row.Vacancies = append(r.row.Vacancies, &rows.FleetVacancy{Node: node, Due: f.dueAfter(r, loss.At)})
		}
	}
	if r.mending() || r.row.Scripted && s.row.Lead {
		changes.FeltUntil = int64(core.Never)
	}
}

// leave takes a share out of the run's work. It stays in the ledger until it has ended, or is given up.
func (f *Fleet) leave(s *share, why rows.FleetLeave) {
	r := s.run
	if r.row.Scripted && !s.hasLeft() && s.mayStart() {
		r.row.Nodes -= int32(len(s.row.Nodes))
		r.row.Lags -= s.lagSeconds()
	}
	s.row.Leave = why
	f.saveShare(s)
	f.save(r)
	f.announceSoon(r)
}

// hearLeaving takes an agent's account of a share, and reports whether that has left its run.
func (f *Fleet) hearLeaving(s *share, state *wire.ShareState) bool {
	f.hearOwnExit(s, state)
	r, ended := s.run, state.Phase == wire.ShareState_PHASE_ENDED
	failed := state.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE && !state.Killed && state.Detail != jobspec.CutShort && !f.stoppedWithSite(s, state)
	misfired := state.Outcome == wire.Outcome_OUTCOME_NOT_STARTED && s.joining() && !s.hasLeft()
	if (failed || misfired) && (ended || state.Stopped != 0) {
		f.outlive(s, &wire.End{At: int64(f.stopTime(s, state)), Detail: cmp.Or(state.Detail, "its node failed"), CostsTry: failed})
	}
	if s.hasLeft() && ended {
		f.hearUnfit(s, state)
		f.retire(s)
		f.charge(s, s.lasted(state))
		s.chargeFarewell(state)
		f.succeed(s)
	}
	if s.hasLeft() {
		f.judge(r)
	}
	return s.hasLeft()
}

// stoppedWithSite reports whether a script was stopped on purpose, and its scheduler too. No node was lost,
// and to go on would count the outage against the job's limit. A mere change of leader is no such outage.
func (f *Fleet) stoppedWithSite(s *share, state *wire.ShareState) bool {
	if !s.row.Lead || state.Detail != jobspec.StoppedWithAgent {
		return false
	}
	leaderless := f.ledSince.Sub(f.stopTime(s, state))
	return leaderless > blindSpot || state.Downed && leaderless > -jobspec.Simultaneous
}

// succeed follows the retirement of a share that has left, and of which nothing remains.
func (f *Fleet) succeed(s *share) {
	switch r := s.run; {
	case s.row.Leave == leftLost:
	case r.over():
		f.keep(s)
	case s.joining():
		f.recruit(r, s.row.Nodes, s.row.Recruit.Replaces)
	default:
		f.recruit(r, s.row.Nodes, nil)
	}
	f.reviewSoon(s.run)
}

// hearLeft takes an agent's account of a share that left its run as it was given up. Only a script that has
// completed still counts, for as long as no other has been started. If its other nodes had been taken
// from it by then, that is a loss, and its exit is in doubt like any that follows one.
func (f *Fleet) hearLeft(s *share, state *wire.ShareState) {
	r := s.run
	completed := s == r.lostLead && state.Ran && state.Outcome == wire.Outcome_OUTCOME_COMPLETED && !state.Killed
	if completed && r.row.Scripted && r.row.Own == nil {
		first, _ := hostlist.Expand(r.Status.Changes.GetFirstNodes()) // The fleet wrote the list.
		if len(first) > len(s.row.Nodes) && int64(f.stopTime(s, state)) >= s.row.GivenUp {
			detail := "the agent of " + f.hostList(s.row.Nodes) + " fell silent"
			addLoss(r.row.Losses, &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: s.row.GivenUp, Detail: detail})
		} else if s.row.StagedOver {
			before := int64(f.stopTime(s, state).Add(-2 * jobspec.Simultaneous))
			addLoss(r.row.Losses, &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: before, Detail: "a replacement's prepare command may have undone its work"})
		}
		f.noteStop(s, state)
		f.judge(r)
	}
	if state.Phase == wire.ShareState_PHASE_ENDED && !s.mayOutlive(state) {
		f.charge(s, ranFor(state))
		f.dropLost(s)
	}
}

// hearShed gives each node that a share has shed a share of its own, which has failed.
func (f *Fleet) hearShed(s *share, state *wire.ShareState) {
	for _, shed := range state.Shed {
		i := slices.Index(s.row.Nodes, shed.Node)
		if i < 0 || len(s.row.Nodes) == 1 {
			continue
		}
		end := &wire.ShareState{
			Phase: wire.ShareState_PHASE_ENDED, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, Detail: "node " + f.cluster.Nodes[shed.Node].Name + " failed",
			Ran: true, Started: state.Started, Ended: shed.Ended, FrozenFor: shed.FrozenFor,
		}
		row := proto.CloneOf(s.row)
		row.Id, row.Nodes, row.Lead = f.newRow(s.run, nil).Id, []int32{shed.Node}, false
		counted := s.counted
		f.uncount(s)
		s.row.Nodes = slices.Concat(s.row.Nodes[:i], s.row.Nodes[i+1:])
		f.saveShare(s)
		if counted {
			f.count(s, true)
		}
		if row.GivenUp != 0 {
			f.charge(&share{row: row, run: s.run, agent: s.agent}, ranFor(end))
			continue
		}
		part := f.enrol(s.run, row)
		f.setArmed(part, true)
		f.hear(part, end)
	}
}
