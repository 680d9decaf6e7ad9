package child

import (
	"cmp"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// A new epoch begins with a restore, or when the data turns out to have gone back. The fleet stops all that earlier ones started.
//  1. The cluster is closed, and starts nothing, until all of that has surely stopped.
//  2. The lobby's fence stands at least as long. If the agents are not where they were, it stands until any script elsewhere is frozen.

// machinesPoll is the least time between two looks at where all the agents run.
const machinesPoll = 100 * time.Millisecond

const closedWarning = "it starts nothing until all that ran before its restore has stopped, and every machine is heard, declared dead or past its fence"

// BeginEpoch implements lobby.Host.
func (c host) BeginEpoch() {
	s := c.state
	s.Epoch, s.Closed, s.Restored, s.RestoredAlone = max(s.Epoch+1, jobspec.NumberAt(c.env.Now())), true, s.Jobs, true
	c.env.Put(CounterKey, s)
	c.fleet.EnterEpoch(s.Epoch, true)
	c.Tell(core.ParentGroup, &wire.JobNews{Fenced: new(true)})
	c.followMachinesSoon()
}

// SkipNumbers implements core.NumberSkipper.
func (c *Child) SkipNumbers() {
	c.lobby.WentBack()
	c.state.Jobs = max(c.state.Jobs, jobspec.NumberAt(c.env.Now()))
	c.env.Put(CounterKey, c.state)
}

func (c *Child) hearAgent(agent int, m *wire.FromAgent) {
	if g := m.GetGreeting(); g != nil && agent <= len(c.cluster.Agents) {
		if c.fleet.Relocates(agent, g) {
			c.followMachinesSoon()
		}
		if g.Progress.GetOwn()+g.Progress.GetParents() != 0 {
			c.lobby.HearProgress(g.Progress)
		}
		if slices.ContainsFunc(m.Shares, func(s *wire.ShareState) bool { return c.fleet.Lacks(agent, s.Share) && c.forgot(s) }) {
			c.SkipNumbers()
		}
	}
	c.passCopied(m.GetCopied())
	c.fleet.Receive(agent, m)
	c.takeOldStarts()
}

// forgot reports whether a share that the ledger lacks was ordered after the last write that this scheduler has, with no restore since.
func (c *Child) forgot(s *wire.ShareState) bool {
	attempt := s.Label.GetAttempt()
	if attempt == 0 || s.Label.Epoch < c.state.Epoch || core.GroupOf(s.Job) != c.cluster.Group || c.state.Jobs == 0 {
		return false
	}
	if j := c.jobs.get(s.Job); j != nil {
		return attempt > j.row.Attempt || attempt == j.row.Attempt && j.row.Until == 0
	}
	return s.Job/core.MaxGroups > c.state.Jobs
}

// followMachines saves where the agents run, whenever all have been heard. So a backup has that even from a leader
// that is too new to know. While a restore's fence stands, it follows that instead.
func (c *Child) followMachines() {
	if c.takeOldStarts(); c.lobby.HasFence() {
		c.followFence()
		return
	}
	s, agents, lingering := c.state, len(c.cluster.Agents), c.fleet.Lingering()
	if machines := c.fleet.Machines(agents, lingering); machines != 0 && (machines != s.Machines || agents != int(s.Agents) || !slices.Equal(lingering, s.Lingering)) {
		s.Machines, s.Agents, s.Lingering = machines, int32(agents), lingering
		c.env.Put(CounterKey, s)
	}
}

func (c *Child) followMachinesSoon() {
	if !c.machines.Pending() {
		c.after(&c.machines, machinesPoll, c.followMachines)
	}
}

func (c *Child) followFence() {
	s, fence := c.state, c.lobby.Fence()
	if s.Closed && c.fleet.FollowOldShares(s.Lingering, fence.Dead, time.Duration(fence.Span), c.site.Policy.MaxGrace) && len(c.oldStarts) == 0 {
		s.Closed = false
		c.env.Put(CounterKey, s)
		c.fleet.SetClosed(false)
		c.lobby.Recheck()
		c.planner.Replan()
	}
	// A finished job has no row that lingers. The parent follows a workflow's epilogs itself.
	finished := func(job uint64) bool { return c.jobs.get(job) == nil && c.findJob(job) != nil }
	if c.oldWorkHasStopped() && !c.fleet.AnyLingers(finished) {
		c.lobby.LiftFence()
	}
	c.followMachinesSoon()
}

// oldWorkHasStopped is asked while the fence stands. It allows for machines on which the agents no longer run.
func (c *Child) oldWorkHasStopped() bool {
	return !c.state.Closed && (c.lobby.FenceHasPassed() || c.agentsHaveStayed())
}

// agentsHaveStayed reports whether the backup's run where it says, and any that have been added since where they first did.
func (c *Child) agentsHaveStayed() bool {
	s := c.state
	agents := cmp.Or(int(s.Agents), len(c.cluster.Agents))
	return s.Machines != 0 && c.fleet.Machines(agents, s.Lingering) == s.Machines && !c.fleet.ReplacedAfter(agents)
}

// takeOldStarts passes their reports on to their jobs, but for array tasks that have yet to be made.
func (c *Child) takeOldStarts() {
	c.oldStarts = slices.DeleteFunc(append(c.oldStarts, c.fleet.TakeOldStarts()...), func(old fleet.OldStart) bool {
		switch row := c.findJob(old.Job); {
		case core.GroupOf(old.Job) != c.cluster.Group:
			c.reportOldPiece(old)
		case c.lobby.Unborn(old.Job):
			c.followMachinesSoon()
			return false
		case row != nil:
			c.reportOldStart(row, old)
		case c.state.RestoredAlone && c.lobby.History.Expired(old.Job) == nil:
			c.archiveLost(old)
		}
		return true
	})
}

// reportOldStart charges for a start that is later than the backup. An agent may repeat its end.
func (c *Child) reportOldStart(row *rows.ChildJob, old fleet.OldStart) {
	attempt, j := old.Label.Attempt, c.jobs.get(old.Job)
	isNews := !lobby.Outdated(row.Ticket, attempt) && attempt > row.Ticket.GetDoubted()
	if jobspec.Finished(row.State) {
		if isNews && row.Ticket.GetUnseen() != 0 {
			row.Ticket, row.NodeSeconds = lobby.Doubting(row.Ticket, attempt), row.NodeSeconds+c.chargeOld(old)
			if c.record(row); j != nil {
				c.saveJob(j)
			}
		}
		return
	}
	if isNews {
		row.NodeSeconds += c.chargeOld(old)
	}
	if row.Until == 0 && row.Attempt <= attempt {
		c.change(j, func(j *job) {
			c.unprepare(j)
			row.Attempt = attempt + 1
		})
	}
	c.lobby.HearOldStart(old.Job, attempt, jobspec.OldStartReport(old.Run), jobspec.MayBeDone(old.Run))
}

// chargeOld adds a start to its owner's fair-share, and returns its node-seconds.
func (c *Child) chargeOld(old fleet.OldStart) float64 {
	used, rate := old.Run.GetNodeSeconds(), 1.0
	if old.Label.Preemptible {
		rate = c.site.Policy.PreemptibleRate
	}
	c.occupancy.correct(c.planner.Tree.Member(old.Label.Account, old.Label.User), used*rate)
	return used
}

// archiveLost puts a job that the backup lacks in the history, with its key and its bill.
func (c *Child) archiveLost(old fleet.OldStart) {
	label, run := old.Label, old.Run
	row := &rows.ChildJob{
		Id: old.Job, Attempt: label.Attempt, Submitted: run.Started, Run: run,
		Spec: &tuttiv1.JobSpec{
			User: label.User, Account: label.Account, Name: label.Name, Limit: time.Duration(label.Limit).Seconds(), Preemptible: label.Preemptible,
			Pieces: []*tuttiv1.Piece{{Cluster: c.cluster.Name, Nodes: jobspec.CountNodes(run)}},
		},
	}
	state := tuttiv1.State_STATE_FAILED
	if jobspec.CameToItsEnd(run) {
		state = jobspec.StateOf(run.Outcome)
	}
	c.publish(row, &tuttiv1.JobEvent{Event: jobspec.EventSubmitted, Time: core.Time(row.Submitted).Seconds()})
	c.publishStart(row, run)
	c.finish(row, state, run.Ended, jobspec.SubmissionLost+"; "+jobspec.OldStartReport(run))
	c.record(row)
	c.chargeOld(old)
	if label.Key != nil {
		jobspec.RestoreKey(c.env, label.Key)
	}
}

// reportOldPiece tells the parent of a piece, until that has been acknowledged. One that was not restored too knows of its start, and takes it for stopped.
func (c *Child) reportOldPiece(old fleet.OldStart) {
	if done := jobspec.MayBeDone(old.Run); done || !c.state.RestoredAlone {
		piece := &wire.OldPiece{Job: old.Job, Attempt: old.Label.Attempt, Report: jobspec.OldStartReport(old.Run), Stopped: !done}
		c.state.OldPieces = append(c.state.OldPieces, piece)
		c.env.Put(CounterKey, c.state)
		host{c}.Tell(core.ParentGroup, &wire.JobNews{OldPieces: []*wire.OldPiece{piece}})
	}
}

func (l *link) dropOldPieces(acknowledged []*wire.OldPiece) {
	for _, piece := range acknowledged {
		l.state.OldPieces = slices.DeleteFunc(l.state.OldPieces, func(p *wire.OldPiece) bool { return p.Job == piece.Job && p.Attempt == piece.Attempt })
		l.env.Put(CounterKey, l.state)
	}
}

// keyOf is the fleet's KeyOf.
func (c *Child) keyOf(id uint64) *wire.StartedKey {
	if j := c.jobs.get(id); j != nil {
		return c.lobby.StartedKey(j.spec, j.row.Ticket)
	}
	return nil
}

// mayUseKey is the lobby's MayUseKey.
func (c *Child) mayUseKey(spec *tuttiv1.JobSpec) error {
	if spec.Key != "" && c.state.Closed && c.state.RestoredAlone {
		return jobspec.KeysUnheard("a machine of " + c.cluster.Name)
	}
	return nil
}

// RestoredAlone implements lobby.Host.
func (c host) RestoredAlone() bool { return c.state.RestoredAlone }

// Searches implements lobby.Host.
func (c host) Searches() bool { return c.state.Closed }

// Seeks implements lobby.Host.
func (c host) Seeks(id uint64) bool {
	s, number := c.state, id/core.MaxGroups
	return s.Closed && s.RestoredAlone && core.GroupOf(id) == c.cluster.Group && s.Restored < number && number <= s.Epoch && c.findJob(id) == nil
}
