package bridge

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

// A restored bridge stops every pilot, but cannot say where those of earlier jobs were. One on a node that Slurm has given up may only be
// cut off. So the parent starts no script again until Slurm has every node in service and no old pilot, or until any such pilot is frozen.

// A restoreFence counts from this leader's own scans.
type restoreFence struct {
	// first is when the first came. No old pilot has been wanted by Slurm since unwantedSince, and
	// nothing has been left of one since clearSince. Each may be zero.
	first, unwantedSince, clearSince core.Time
	// stopping is when an old pilot whose script had yet to end last called.
	stopping core.Time
}

// ranBeforeRestore reports whether a call is from an old pilot that has begun its script.
func (c *clerk) ranBeforeRestore(m *wire.PilotCall) bool {
	p := c.book.pilots[m.Token]
	known := p != nil && (p.hold.row.Phase != ended || p.row.Job != 0)
	return c.state.Fenced && !known && m.Share.GetRan()
}

// stopOldPilot gives that its whole grace, as for a requeue. It is then to leave a receipt, which says what piece it was.
func (c *clerk) stopOldPilot(m *wire.PilotCall) *wire.PilotOrders {
	if m.Share.Phase == wire.ShareState_PHASE_ENDED {
		return &wire.PilotOrders{Dismissed: true, Receipt: true}
	}
	c.fence.stopping = c.env.Now()
	return &wire.PilotOrders{Kill: wire.Outcome_OUTCOME_REQUEUED}
}

// sparesOldPilot reports whether a job's cancel must wait, since it would add a SIGTERM and end the grace at KillWait.
// No call says which job it is from, so all wait while any may be stopping. Those that are heard end by themselves.
func (c *clerk) sparesOldPilot(j *Job) bool {
	f := &c.fence
	return c.state.Fenced && j.State == Running && c.isOldPilot(j) &&
		c.env.Now() < max(f.first, min(f.stopping, f.first.Add(c.site.Policy.MaxGrace+tail))).Add(redialTime)
}

// followFence follows each scan while a restore's fence stands.
func (c *clerk) followFence(nodesOut bool) {
	f := &c.fence
	if c.trouble != "" {
		f.clearSince = 0
		return
	}
	f.first, f.unwantedSince, f.clearSince = cmp.Or(f.first, c.back), cmp.Or(f.unwantedSince, c.back), cmp.Or(f.clearSince, c.back)
	until := f.unwantedSince.Add(pilot.FenceTime + tail)
	switch {
	case c.reportOldReceipts() || c.hasOldPilot(Running):
		f.unwantedSince, f.clearSince, until = 0, 0, core.Never
	case nodesOut || c.hasOldPilot(Completing):
		f.clearSince = 0
	default:
		until = min(until, f.clearSince.Add(goneAfter))
	}
	if c.view.at >= until {
		c.state.Fenced, c.fence = false, restoreFence{}
		c.saveState()
		c.tell(&wire.JobNews{Fenced: new(false)})
	}
}

func (c *clerk) hasOldPilot(state JobState) bool {
	return slices.ContainsFunc(c.view.own, func(j *Job) bool { return j.State == state && c.isOldPilot(j) }) || c.othersOldPilot(state) != 0
}

// othersOldPilot returns the number of one that has another bridge's name, or zero. A site that is restored into an empty folder
// gives new names. It cancels none of those, since the site of which it is a copy may still be working.
func (c *clerk) othersOldPilot(state JobState) uint64 {
	for i := 0; c.view != nil && i < len(c.view.OthersPilots); i++ {
		if j := &c.view.OthersPilots[i]; j.State == state && c.isOldPilot(j) {
			return j.ID
		}
	}
	return 0
}

// isOldPilot reports whether a job is one from before the restore. Anyone can make up a label, so a job that came later is none.
func (c *clerk) isOldPilot(j *Job) bool {
	return c.oldWorkflow(j.Label) != 0 && j.Submitted <= c.fence.first
}

// oldWorkflow returns the one in a label from before the restore, or zero.
func (c *clerk) oldWorkflow(label string) uint64 {
	var job, attempt, count uint64
	if _, err := fmt.Sscanf(label, "%d-%d-%d", &job, &attempt, &count); err != nil || count > c.state.Era {
		return 0
	}
	return job
}
