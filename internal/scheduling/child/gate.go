package child

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/plan"
)

// armBy is how long after T a hold may still be armed. It leaves time for ready
// and go to cross the link before the start deadline.
const armBy = core.StartDeadline - 500*time.Millisecond

func (h *hold) runID(task *wire.Task) fleet.RunID {
	return fleet.RunID{Job: h.id.job, Attempt: h.id.attempt, Piece: task.Piece}
}

// armDue names nodes for the holds whose lead has begun. A hold that is short of
// nodes, or in the middle of a move, is tried again in each batch.
func (c *Child) armDue(now core.Time) {
	for _, h := range slices.Clone(c.arming) {
		deadline := core.Time(h.row.Committed.Start).Add(armBy)
		if now >= deadline {
			c.release(h, wire.Outcome_OUTCOME_NOT_STARTED, "its nodes were not free at the start time")
		} else if c.doubtsClock() {
			// It could be far too early, and no go would come before the clocks agree.
			c.timers.Set(&h.arm, min(deadline, now.Add(guessPoll)), func() {})
		} else if takes := c.nodesToArm(h, now); takes != nil {
			c.armHold(h, takes)
		} else if !h.arm.Pending() {
			c.timers.Set(&h.arm, deadline, func() {})
		}
	}
}

// nodesToArm splits the held nodes among the pieces. If some have failed, it
// takes others that nothing else has booked.
func (c *Child) nodesToArm(h *hold, now core.Time) [][]int32 {
	if h.row.Tentative != nil {
		return nil
	}
	held, needs := h.committed(), c.lots.Needs(h.part.needs)
	if takes, ok := plan.Assign(needs, lesser(slices.Clone(held.take), c.fleet.Free())); ok {
		return takes
	}
	room := c.base.Free(int64(now), held.until, nil)
	for class, n := range held.take {
		room[class] = max(0, room[class]) + n
	}
	takes, _ := plan.Assign(needs, lesser(room, c.fleet.Free()))
	return takes
}

func (c *Child) armHold(h *hold, takes [][]int32) {
	row, tasks := h.row, h.row.Tasks
	c.removePart(c.unbook(h))
	// The fleet keeps the scripts from here on.
	row.Armed, row.Tasks = true, nil
	for i, task := range tasks {
		run, err := c.fleet.Arm(h.runID(task), task, takes[i], core.Time(row.Committed.Start))
		if err != nil {
			c.release(h, wire.Outcome_OUTCOME_NOT_STARTED, err.Error())
			return
		}
		row.Tasks = append(row.Tasks, &wire.Task{Piece: task.Piece})
		c.followPiece(h, run)
	}
	c.holdChanged(h)
	c.saveHold(h)
}

func (c *Child) followPiece(h *hold, run *fleet.Run) {
	spec := h.row.Part
	nodes := spec.Pieces[len(h.runs)].Nodes
	h.runs = append(h.runs, run)
	if !h.row.Released && len(h.runs) == 1 {
		c.armed = append(c.armed, h)
		c.setSpare(h, spareFor(h.committed()))
		// Agents that fall silent after go report neither a start nor an end.
		c.timers.Set(&h.lapse, core.Time(h.row.Committed.Start).Add(core.StartWindow), func() {
			if h.row.Going {
				c.markReleased(h, "its start window closed")
			}
		})
	}
	if run.Status.GetEnded() == 0 {
		o := &occupant{run: run, owner: c.tree.Member(spec.Account, spec.User), nodes: nodes, changed: func() { c.holdChanged(h) }}
		c.occupy(o, time.Duration(spec.Limit), core.Time(h.committed().until))
		c.refundUnstarted(h, run)
	}
}

// refundUnstarted stops counting a piece that will never start. The workflow may be
// back in the queue before the agents have confirmed that, and would count twice.
func (c *Child) refundUnstarted(h *hold, run *fleet.Run) {
	if o := c.occupancy.runs[run.ID]; o != nil && h.row.Released && !h.row.Going {
		o.owner.Book(-o.cost)
		o.cost = 0
	}
}

// holdChanged follows a change to any of a hold's runs.
func (c *Child) holdChanged(h *hold) {
	c.report(h)
	row := h.row
	if !row.Released {
		c.noteNodes(h)
		switch {
		case !row.Going && h.anyRun(func(s *wire.RunStatus) bool { return s.GetOutcome() != 0 }):
			c.release(h, wire.Outcome_OUTCOME_NOT_STARTED, "its armed nodes were lost, or go did not come in time")
		case h.anyRun(func(s *wire.RunStatus) bool { return s.GetStarted() != 0 || s.GetOutcome() != 0 }):
			c.markReleased(h, "go was given")
		}
	}
	if !row.Ended && !h.anyRun(func(s *wire.RunStatus) bool { return s.GetEnded() == 0 }) {
		row.Ended = true
		c.saveHold(h)
	}
}

func (h *hold) anyRun(test func(*wire.RunStatus) bool) bool {
	return slices.ContainsFunc(h.runs, func(run *fleet.Run) bool { return test(run.Status) })
}

// noteNodes witnesses the armed nodes, and again if the fleet replaces one.
func (c *Child) noteNodes(h *hold) {
	if !c.env.Witnessing() {
		return
	}
	lists := make([]string, len(h.runs))
	for i, run := range h.runs {
		lists[i] = run.Status.GetNodes()
	}
	if nodes := strings.Join(lists, ","); nodes != h.nodes {
		h.nodes = nodes
		c.witness(h, h.row.Committed, &wire.Witness{Kind: wire.Witness_KIND_HOLD_ARMED, Nodes: nodes})
	}
}

func (c *Child) markReleased(h *hold, why string) {
	if !h.row.Released {
		h.row.Released = true
		c.timers.Stop(&h.lapse)
		c.timers.Stop(&h.doubt)
		c.armed = without(c.armed, h)
		c.setSpare(h, nil)
		c.replan()
		c.witnessRelease(h, h.row.Committed, why)
		c.witnessRelease(h, h.row.Tentative, why)
		c.saveHold(h)
	}
}

// release ends an attempt in any phase. reason is empty if the parent asked.
func (c *Child) release(h *hold, outcome wire.Outcome, reason string) {
	row := h.row
	c.markReleased(h, cmp.Or(reason, "the parent released it"))
	row.Tentative, row.Reason = nil, cmp.Or(row.Reason, reason)
	if h.part != nil {
		c.removePart(c.unbook(h))
		row.Tasks = nil
	}
	for _, run := range h.runs {
		c.fleet.Kill(run.ID, outcome)
		c.refundUnstarted(h, run)
	}
	c.saveHold(h)
	c.holdChanged(h)
}

func (c *Child) goAhead(m *wire.Go) {
	h := c.holds[attemptID{m.Job, m.Attempt}]
	if h == nil || !h.row.Armed || h.row.Going || h.row.Released || h.row.Committed.Revision != m.Revision {
		return
	}
	h.row.Going = true
	for _, run := range h.runs {
		c.fleet.Go(run.ID, m.Meeting)
	}
	c.saveHold(h)
	c.report(h)
}

func (c *Child) extend(m *wire.Extend) {
	if h := c.holds[attemptID{m.Job, m.Attempt}]; h != nil {
		for _, run := range h.runs {
			c.fleet.Extend(run.ID, time.Duration(m.Lease))
		}
	}
}

func (c *Child) forget(m *wire.Forget) {
	if h := c.holds[attemptID{m.Job, m.Attempt}]; h != nil && h.row.Ended {
		for _, run := range h.runs {
			c.fleet.Forget(run.ID)
		}
		h.unreported = false
		c.deleteHold(h)
	}
}
