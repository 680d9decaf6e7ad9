package child

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// CounterKey names the row that numbers a cluster's jobs.
const CounterKey = core.Key(tableState)

// machinesPoll is how often a restored cluster looks whether its machines are back.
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
		state.LinkLost, state.PartsWait = 0, false
		value, err = proto.Marshal(state)
	case key.Table() == tableJobs:
		row := &rows.ChildJob{}
		if err := proto.Unmarshal(value, row); err != nil {
			return nil, false, err
		}
		begun := row.Attempt
		row.Preparation = nil
		if row.Restored = row.Until != 0; !row.Restored {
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
		job, err := fleet.JobOf(key, value)
		return value, job == 0 || core.GroupOf(job) != core.ParentGroup, err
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
	if c.state.Machines = c.fleet.Machines(); c.lobby.HasFence() {
		c.state.Machines = 0 // Those of an earlier backup may still be running its jobs.
	}
	c.env.Put(CounterKey, c.state)
}

// awaitMachines lifts a restore's fence once every agent is in touch, from where it ran when the backup was taken.
func (c *Child) awaitMachines() {
	switch {
	case !c.lobby.HasFence() || c.state.Machines == 0:
	case c.fleet.AllPresent() && c.fleet.Machines() == c.state.Machines:
		c.lobby.LiftFence()
	default:
		c.after(&timers.Timer{}, machinesPoll, c.awaitMachines)
	}
}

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
	c.state.Jobs = max(c.state.Jobs, jobspec.NumberAt(c.env.Now()))
	c.env.Put(CounterKey, c.state)
}
