package child

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// CounterKey names the row that numbers a cluster's jobs.
const CounterKey = core.Key(tableState)

// machinesPoll is the least time between two looks at where all the agents run.
const machinesPoll = 100 * time.Millisecond

// Restore returns what a row of a backup becomes, and whether it is kept. Any unfinished job may
// have run since, so it is held, and an attempt is counted for that.
//
// No part, hold or run of a workflow is kept. The parent takes that as the loss of every piece.
func Restore(key core.Key, value []byte, r lobby.Restoration) (_ []byte, keep bool, err error) {
	switch {
	case key == CounterKey:
		state := &rows.ChildState{}
		if err := proto.Unmarshal(value, state); err != nil {
			return nil, false, err
		}
		state.Restored, state.Jobs = state.Jobs, state.Jobs+r.Skip
		state.LinkLost, state.PartsWait, state.RestoredAlone = 0, false, r.Alone
		value, err = proto.Marshal(state)
	case key.Table() == tableJobs:
		row := &rows.ChildJob{}
		if err := proto.Unmarshal(value, row); err != nil {
			return nil, false, err
		}
		begun := row.Attempt
		row.Preparation, row.Unseen = nil, cmp.Or(row.Unseen, fleet.StartRank(row.Attempt, 0))
		if row.Restored = row.Until != 0; row.Restored {
			row.Unseen = max(row.Unseen, fleet.StartRank(row.Attempt, 1))
		} else {
			row.Attempt, begun = row.Attempt+1, 0
		}
		if !jobspec.Finished(row.State) {
			row.Ticket = r.Ticket(row.Id, row.Ticket, begun, row.Spec.GetNoRequeue())
		}
		value, err = proto.Marshal(row)
	case key.Table() == tableHolds || key.Table() == tableParts:
		return nil, false, nil
	case lobby.Owns(key):
		return lobby.Restore(key, value)
	case fleet.Owns(key):
		if job, err := fleet.JobOf(key, value); err != nil || job != 0 && core.GroupOf(job) == core.ParentGroup || fleet.AwaitsOrder(key, value) {
			return value, false, err
		}
		value, err = fleet.Restore(key, value, r.Now)
	}
	return value, true, err
}

// WorkflowOf returns the workflow whose hold or run a row is, or 0.
func WorkflowOf(key core.Key, value []byte) (job uint64, err error) {
	if key.Table() == tableHolds {
		job = key.Number()
	} else if fleet.Owns(key) {
		job, err = fleet.JobOf(key, value)
	}
	if core.GroupOf(job) != core.ParentGroup {
		return 0, err
	}
	return job, err
}

// WaitsOf reads a row of a backup.
func WaitsOf(key core.Key, value []byte) (lobby.Waits, error) {
	if key.Table() != tableJobs && key.Table() != tableArchive {
		return lobby.WaitsOf(key, value)
	}
	row := &rows.ChildJob{}
	err := proto.Unmarshal(value, row)
	over := jobspec.Finished(row.State)
	return lobby.Waits{Job: row.Id, Asked: lobby.Asked(row.Spec, row.Ticket).GetAfter(), Unfinished: !over, Unmet: row.Ticket.GetAfter(), Ran: over && row.Run != nil}, err
}

// Checkpoint implements core.Checkpointer.
func (c *Child) Checkpoint() {
	c.fleet.Checkpoint()
	c.followMachines()
}

// followMachines saves where the agents run, whenever all have been heard. So a backup has that even from a leader
// that is too new to know. While a restore's fence stands, it looks instead whether all are in touch from there.
func (c *Child) followMachines() {
	switch {
	case !c.lobby.HasFence():
		lingering := c.fleet.Lingering()
		if machines := c.fleet.Machines(lingering); machines != 0 && (machines != c.state.Machines || !slices.Equal(lingering, c.state.Lingering)) {
			c.state.Machines, c.state.Lingering = machines, lingering
			c.env.Put(CounterKey, c.state)
		}
	case c.heardAllMachines() && c.finds.Empty() && !c.runsWhatItForgot():
		c.lobby.LiftFence()
	default:
		c.followMachinesSoon()
	}
}

// runsWhatItForgot reports whether an agent has told of a run, a stage-in or an epilog for which only the fence makes anyone wait.
func (c *Child) runsWhatItForgot() bool {
	untold := func(job uint64) bool {
		if core.GroupOf(job) == core.ParentGroup {
			return c.lingering.holds[job] == nil
		}
		return c.jobs.get(job) == nil && c.findJob(job) != nil
	}
	return c.fleet.HasUnwanted(c.unwanted) || c.fleet.HasForgottenStageIn() || c.fleet.AnyLingers(untold)
}

// heardAllMachines reports whether every agent is in touch, from where the saved state has it.
func (c *Child) heardAllMachines() bool {
	state := c.state
	return state.Machines != 0 && c.fleet.AllPresent(state.Lingering) && c.fleet.Machines(state.Lingering) == state.Machines
}

func (c *Child) followMachinesSoon() {
	if !c.machines.Pending() {
		c.after(&c.machines, machinesPoll, c.followMachines)
	}
}

func (c *Child) hearAgent(agent int, m *wire.FromAgent) {
	greets := m.GetGreeting() != nil && agent <= len(c.cluster.Agents)
	if greets && c.fleet.Relocates(agent, m.Greeting) {
		c.followMachinesSoon()
	}
	if kept := m.GetGreeting().GetProgress(); greets && kept.GetOwn()+kept.GetParents() != 0 {
		c.lobby.HearProgress(kept)
	}
	if greets && c.lobby.HasFence() {
		c.fleet.AdoptRecruits(agent, m)
	}
	found := c.fleet.Gather(&c.finds.Finds, agent, m, c.seeks)
	for _, id := range found {
		c.noteFind(id)
	}
	c.fleet.Receive(agent, m)
	if greets {
		c.spareGraces(agent, m.Shares)
	}
	for _, id := range found {
		c.settleFind(id, false)
	}
	if greets {
		c.adoptLimits(agent, m.Shares)
		c.capStrays(agent, m.Shares)
	}
	if greets && c.state.Jobs >= core.RestoredNumbers {
		c.fleet.KillUnwanted(agent, c.unwanted)
	}
}

// mayStageInTwice reports whether a hold's stage-in could run beside one of an earlier attempt, which a restore has forgotten.
// While the fence stands, followMachines brings on batches in which that is asked again.
func (c *Child) mayStageInTwice(h *hold) bool {
	return c.lobby.HasFence() && h.Row.Attempt > 1 && c.fleet.MayHaveForgottenStageIns() &&
		slices.ContainsFunc(h.Row.Tasks, func(task *wire.Task) bool { return task.PrepareLimit > 0 })
}

// spareGraces lets the scripts in an inventory go on saving their work, if the fence keeps their jobs from starting until they have.
func (c *Child) spareGraces(agent int, shares []*wire.ShareState) {
	for _, state := range shares {
		if j := c.jobs.get(state.Job); j != nil && c.lobby.HasFence() && c.lobby.Scripted(j.forLobby()) {
			c.fleet.Spare(agent, state)
		}
	}
}

// capStrays counts against their owners' caps the shares in an inventory that a restore has lost.
func (c *Child) capStrays(agent int, shares []*wire.ShareState) {
	for _, state := range shares {
		if c.jobs.get(state.Job) != nil && c.finds.Of(state.Job) == nil {
			continue // The job's next start kills any stray of it, so that must not hold it back.
		}
		c.fleet.WatchStray(agent, state, func(nodes int32, until core.Time) func() {
			owner := c.planner.Tree.Member(state.Origin.Account, state.Origin.User)
			c.planner.CountNodes(owner, nodes)
			c.planner.CountRun(owner, nodes, 0, int64(until))
			return func() {
				c.planner.CountNodes(owner, -nodes)
				c.planner.CountRun(owner, nodes, int64(until), 0)
			}
		})
	}
}

// unwanted reports whether a job's forgotten runs are to be killed. The parent takes a workflow's for lost, and stops their partners.
// Of the backup's own jobs, only a start that may yet be adopted is wanted.
func (c *Child) unwanted(job uint64) bool {
	if core.GroupOf(job) == core.ParentGroup {
		return true
	}
	row := c.findJob(job)
	if row == nil {
		return c.lobby.CancelledStray(job) != nil || c.lobby.CancelledStray(c.fleet.ArrayOfStray(job)) != nil
	}
	return jobspec.Finished(row.GetState()) || row.GetUnseen() != 0 && c.finds.Of(job) == nil
}

func (c host) StrayJobs(id uint64) []uint64 { return c.fleet.StrayJobs(id) }

func (c host) KillStrays(id uint64) { c.fleet.KillStrays(id) }

func (c host) LastStart(id uint64) core.Time { return jobspec.LastStart(c.jobs.get(id).spec) }

func (c host) LiveIDs() (ids []uint64) {
	for _, page := range c.jobs.pageNumbers() {
		c.jobs.eachOn(page, func(j *job) { ids = append(ids, j.ID) })
	}
	return ids
}

func (c host) HadScript(id uint64) bool { return c.findJob(id).GetHasScript() }

// Renumber implements core.Renumberer. If the site has been restored and this cluster has not, an
// earlier one in its place may have given out any number that is below the parent's.
func (c *Child) Renumber(parents uint64) {
	if parents >= core.RestoredNumbers && c.state.Jobs < core.RestoredNumbers {
		c.state.Jobs = parents
		c.env.Put(CounterKey, c.state)
	}
}

// SkipNumbers implements core.NumberSkipper.
func (c *Child) SkipNumbers() {
	c.lobby.WentBack()
	c.state.Jobs = max(c.state.Jobs, jobspec.NumberAt(c.env.Now()))
	c.env.Put(CounterKey, c.state)
}
