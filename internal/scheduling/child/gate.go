package child

import (
	"cmp"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/planner"
)

// armBy is how long after T a hold may still be armed. It leaves time for ready
// and go to cross the link before the start deadline.
const armBy = core.StartDeadline - 500*time.Millisecond

// A batch tries to arm at most armsInBatch holds. The rest have their turns after armPause.
const (
	armsInBatch = 128
	armPause    = time.Millisecond
)

// armDue names nodes for the holds whose lead time has begun. A hold that is short of
// nodes, or in the middle of a move, goes to the back of the line and is tried again.
func (b *book) armDue(now core.Time) {
	left := b.arming.Len()
	b.planner.NextStage()
	for tried := 0; left > 0 && tried < armsInBatch && b.fleet.MayName() && b.planner.MayStep(); tried++ {
		first := b.arming.Front()
		b.arming.MoveToBack(first)
		b.tryToArm(first.Value.(*hold), now)
		left = min(left-1, b.arming.Len())
	}
	if left > 0 {
		b.timers.Set(&b.armMore, now.Add(armPause), func() {})
	}
}

func (b *book) tryToArm(h *hold, now core.Time) {
	deadline := core.Time(h.Row.Committed.Start).Add(armBy)
	if now >= deadline && h.Row.Phase == preparing {
		b.giveUp(h, b.whyUnprepared(h))
	} else if now >= deadline {
		b.giveUp(h, "its nodes were not free at the start time")
	} else if b.clock.unsure() {
		// It could be far too early, and no go would come before the clocks agree.
		b.timers.Set(&h.arm, min(deadline, now.Add(guessPoll)), func() {})
	} else if takes := b.nodesToArm(h, now); takes != nil && h.Row.Phase == placed && b.needsPreparing(h, now) {
		b.prepare(h, takes, b.planner.MarginsOf(&h.Hold))
	} else if takes != nil {
		b.armHold(h, takes)
	} else if from := core.Time(h.Committed().From); now < from {
		b.sendAhead(h)
		b.timers.Set(&h.arm, from, func() {})
	} else if !h.arm.Pending() {
		b.timers.Set(&h.arm, deadline, func() {})
	}
}

// nodesToArm returns the nodes of each lot for each piece, or nil if the hold must wait.
func (b *book) nodesToArm(h *hold, now core.Time) [][]int32 {
	if h.Row.Tentative != nil {
		return nil
	}
	if h.Row.Phase == preparing {
		return b.preparedNodes(h, now)
	}
	if h.Row.AfterEpilogs || b.preparer.holdLingers(h) || b.fleet.RunsEpilogs(h.id.Job) {
		return nil
	}
	takes := b.trimHold(h, b.planner.NodesToArm(&h.Hold, b.fleet.Free(), now))
	if takes != nil {
		b.planner.NoteOvertaken(b.planner.Part(h.id.Job))
	}
	return takes
}

func (b *book) armHold(h *hold, takes [][]int32) {
	row, tasks := h.Row, h.Row.Tasks
	b.leaveLine(h)
	// The fleet keeps the scripts from here on.
	row.Phase, row.Tasks = armed, nil
	for i, task := range tasks {
		run, err := b.fleet.Arm(h.runID(task), task, takes[i], core.Time(row.Committed.Start))
		if err != nil {
			b.giveUp(h, err.Error())
			return
		}
		kept := &wire.Task{Piece: task.Piece, PrepareLimit: task.PrepareLimit}
		if task.Script.GetHetjob() {
			kept.Script = &tuttiv1.Script{Hetjob: true}
		}
		row.Tasks = append(row.Tasks, kept)
		b.followPiece(h, run)
		if h.preparations != nil {
			b.preparer.handOver(h.preparations[i])
		}
	}
	b.holdChanged(h)
	b.save(h)
}

// leaveLine ends a hold's wait to be armed.
func (b *book) leaveLine(h *hold) {
	if b.stopWaiting(h); h.Row.Phase == placed {
		b.planner.Retire(&h.Hold)
	} else {
		b.planner.Disarm(&h.Hold)
		b.timers.Stop(&h.nudging)
	}
}

func (b *book) followPiece(h *hold, run *fleet.Run) {
	spec := h.Row.Part
	nodes := spec.Pieces[len(h.runs)].Nodes
	h.runs, h.busy = append(h.runs, run), h.busy+planner.Total(run.Take)
	if !h.released() && len(h.runs) == 1 {
		b.planner.Arm(&h.Hold)
		// Agents that fall silent after go report neither a start nor an end.
		b.timers.Set(&h.lapse, core.Time(h.Row.Committed.Start).Add(core.StartWindow), func() {
			if h.Row.Phase == going {
				b.markReleased(h, "its start window closed")
			}
		})
	}
	if run.Status.GetEnded() == 0 {
		o := &occupant{run: run, owner: b.planner.Tree.Member(spec.Account, spec.User), nodes: nodes, reservation: spec.Reservation}
		o.changed = func() {
			b.freeTogether(h, o)
			b.holdChanged(h)
		}
		o.piece, o.priority = spec.Pieces[len(h.runs)-1], func() int64 { return h.Row.Part.Priority }
		b.occupancy.occupy(o, time.Duration(h.limitOf(len(h.runs)-1)), b.untilOf(h, len(h.runs)-1).Add(h.roomBeyond()))
		b.refundUnstarted(h, run)
	}
}

// refundUnstarted stops counting a piece that will never start. The workflow may be
// back in the queue before the agents have confirmed that, and would count twice.
func (b *book) refundUnstarted(h *hold, run *fleet.Run) {
	if o := b.occupancy.runs[run.ID]; o != nil && h.Row.Phase == abandoned {
		o.owner.AddRunning(-o.cost)
		o.cost = 0
	}
}

// holdChanged follows a change to any of a hold's runs.
func (b *book) holdChanged(h *hold) {
	b.report(h)
	row := h.Row
	b.keepPlace(h)
	b.noteYield(h)
	if !h.released() {
		b.noteNodes(h)
		switch {
		case row.Phase != going && h.anyRun(func(s *wire.RunStatus) bool { return s.GetOutcome() != 0 }):
			b.giveUp(h, "its armed nodes were lost, or go did not come in time")
		case h.anyRun(func(s *wire.RunStatus) bool { return s.GetStarted() != 0 || s.GetOutcome() != 0 }):
			b.markReleased(h, "go was given")
		}
	}
	if row.Phase != ended && !h.anyRun(func(s *wire.RunStatus) bool { return s.GetEnded() == 0 }) {
		row.Phase = ended
		b.save(h)
		b.closeBerths(h)
		b.preparer.noteLingering(h)
	}
	b.closeBerths(h)
	b.layFallback(h)
}

// noteYield tells the planner if a hold's runs have fewer nodes than they had.
func (b *book) noteYield(h *hold) {
	had := h.busy
	h.busy = 0
	for _, run := range h.runs {
		h.busy += planner.Total(run.Take)
	}
	if h.busy < had {
		b.planner.WorkflowYields()
	}
}

// noteNodes witnesses the armed nodes, and again if the fleet replaces one.
func (b *book) noteNodes(h *hold) {
	if !b.env.Witnessing() {
		return
	}
	lists := make([]string, len(h.runs))
	for i, run := range h.runs {
		lists[i] = run.Status.GetNodes()
	}
	if nodes := strings.Join(lists, ","); nodes != h.nodes {
		h.nodes = nodes
		b.witness(h, h.Row.Committed, &wire.Witness{Kind: wire.Witness_KIND_HOLD_ARMED, Nodes: nodes})
	}
}

// markReleased ends the hold itself. Its runs may go on.
func (b *book) markReleased(h *hold, why string) {
	switch h.Row.Phase {
	case placed, preparing, armed:
		h.Row.Phase = abandoned
		b.countInVain(h)
	case going:
		h.Row.Phase = spent
	default:
		return
	}
	b.timers.Stop(&h.lapse)
	b.link.Untie(h.id)
	b.planner.Disarm(&h.Hold)
	b.witnessRelease(h, h.Row.Committed, why)
	b.witnessRelease(h, h.Row.Tentative, why)
	b.save(h)
}

// giveUp ends an attempt that has not had go.
func (b *book) giveUp(h *hold, reason string) { b.release(h, wire.Outcome_OUTCOME_NOT_STARTED, reason) }

// release ends an attempt in any phase. reason is empty if the parent asked.
func (b *book) release(h *hold, outcome wire.Outcome, reason string) {
	row, waited := h.Row, h.mayMove()
	if waited {
		b.leaveLine(h)
	}
	b.markReleased(h, cmp.Or(reason, "the parent released it"))
	row.Tentative, row.Reason = nil, cmp.Or(row.Reason, reason)
	if waited {
		b.planner.WorkflowYields()
		row.Tasks = nil
	}
	b.settlePlace(h, outcome)
	for _, run := range h.runs {
		b.fleet.Kill(run.ID, outcome)
		b.refundUnstarted(h, run)
	}
	b.save(h)
	b.holdChanged(h)
}

func (b *book) Release(m *wire.Release) (found bool) {
	h := b.find(m.Job, m.Attempt)
	if h != nil {
		b.keepFallback(h, m.Fallback)
		for _, run := range h.runs {
			b.fleet.ScriptEnded(run.ID, core.Time(m.ScriptEnded))
			if m.Payer != nil {
				b.chargeForEmptying(b.occupancy.runs[run.ID], m.Payer)
			}
		}
		b.release(h, m.Outcome, "")
		if m.Hopeless {
			b.abandon(h)
		}
	}
	if m.Outcome == wire.Outcome_OUTCOME_CANCELLED {
		b.planner.Withdraw(m.Job)
	}
	return h != nil
}

// abandon follows the release of an attempt whose silent nodes are not worth waiting for.
func (b *book) abandon(h *hold) {
	for _, run := range h.runs {
		b.fleet.Abandon(run.ID)
	}
}

// Go passes on a repeat too, which may correct a hetjob's nodes.
func (b *book) Go(m *wire.Go) {
	h := b.find(m.Job, m.Attempt)
	if h == nil || h.Row.Phase != armed && h.Row.Phase != going || h.Row.Committed.Revision != m.Revision {
		return
	}
	h.Row.Phase = going
	b.link.Untie(h.id)
	for _, run := range h.runs {
		b.fleet.Go(run.ID, m.Meeting)
	}
	b.save(h)
	b.report(h)
}

func (b *book) Extend(m *wire.Extend) {
	if h := b.find(m.Job, m.Attempt); h != nil {
		for _, run := range h.runs {
			b.fleet.Extend(run.ID, time.Duration(m.Lease))
			b.fleet.CountFrom(run.ID, core.Time(m.ScriptStarted))
		}
	}
}

func (b *book) Forget(m *wire.Forget) {
	if h := b.find(m.Job, m.Attempt); h != nil && h.Row.Phase == ended && h.Row.Fallback == nil && !b.preparer.epilogs.keeps(h) {
		b.waive(h, core.Time(m.ChargedUntil))
		for _, run := range h.runs {
			b.fleet.ScriptEnded(run.ID, b.env.Now())
			b.fleet.Forget(run.ID)
		}
		if h.hearing.Pending() && !h.partnersInDoubt {
			b.unpresume(h)
		}
		b.delete(h)
	}
}
