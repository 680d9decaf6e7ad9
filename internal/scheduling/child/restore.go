package child

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// CounterKey names the row that numbers a cluster's jobs.
const CounterKey = core.Key(tableState)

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
		state.Epoch, state.Closed = state.Jobs, !r.MachinesAreOff
		value, err = proto.Marshal(state)
	case key.Table() == tableJobs:
		row := &rows.ChildJob{}
		if err := proto.Unmarshal(value, row); err != nil {
			return nil, false, err
		}
		row.Preparation, row.Restored = nil, row.Until != 0
		if !jobspec.Finished(row.State) {
			row.Ticket = r.Ticket(row.Id, row.Ticket, row.Attempt, row.Restored, row.Spec.GetNoRequeue())
		}
		if !row.Restored {
			row.Attempt++
		}
		value, err = proto.Marshal(row)
	case key.Table() == tableHolds || key.Table() == tableParts:
		return nil, false, nil
	case lobby.Owns(key):
		return lobby.Restore(key, value)
	case fleet.Owns(key):
		if job, err := fleet.JobOf(key, value); err != nil || job != 0 && core.GroupOf(job) == core.ParentGroup {
			return value, false, err
		}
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
