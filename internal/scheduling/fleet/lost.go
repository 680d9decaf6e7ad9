package fleet

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A share that is given up on leaves the ledger, so that its run can end, but is remembered as
// lost until its agent is heard again. Its fence keeps the job from running twice meanwhile.
// Its node is presumed to have failed when it was last known to be alive. The agent's word takes
// the place of that, and so corrects the charge and perhaps the outcome.

// giveUp stops waiting for a share that may be running until stopped.
func (f *Fleet) giveUp(s *share, stopped core.Time, presumed *wire.End) {
	s.noteFolder()
	left := f.outlive(s, presumed)
	f.writeOff(s)
	s.row.GivenUp, s.row.Fence, s.row.Started = int64(f.env.Now()), int64(stopped), s.started
	if !s.row.Stopped && !left {
		s.row.Presumed = presumed
	}
	f.enrolLost(s)
	f.saveShare(s)
	f.pollSoon(s.agent)
	f.judge(s.run)
}

// lose retires a share that may have run, and of which its agent has shown that nothing is left.
func (f *Fleet) lose(s *share) {
	loss := s.failure("the agent of " + f.hostList(s.row.Nodes) + " restarted")
	left := f.outlive(s, loss)
	f.writeOff(s)
	if !left {
		f.noteVanished(s, loss)
	}
	f.judge(s.run)
	f.keep(s)
}

func (f *Fleet) noteVanished(s *share, end *wire.End) {
	r := s.run
	r.lastEnd, r.row.Ran, r.row.Losses.Unstarted = f.env.Now(), true, r.row.Losses.Unstarted || !s.started
	if end.GetOutcome() == wire.Outcome_OUTCOME_NOT_STARTED && r.row.Scripted && !s.row.Lead && f.stayedUp(s) {
		// To the script, that is like an order that was held up.
		end = f.tooLate()
	}
	if !s.row.Stopped {
		// Simulated nodes die with every restart of their agent.
		end.CostsTry = end.CostsTry && (r.row.Scripted || s.row.GivenUp != 0)
		addLoss(r.row.Losses, end)
		r.row.Traceless = r.row.Traceless || (s.runsScript() || s.row.Window.GetMachine() == anyMachine) && !s.row.Dead
	}
	f.save(r)
}

// stayedUp reports whether the machine of an agent that has just been heard has kept its clock, and so has
// not rebooted, since it was given a share.
func (f *Fleet) stayedUp(s *share) bool {
	passed := s.agent.heard - core.Time(s.run.row.Start)
	counted := s.agent.reading() - core.Time(s.row.Window.GetOpens())
	return counted.Sub(passed).Abs() < usualLaunch+time.Duration(drift(passed))
}

// failure describes the loss of a share whose agent has been out of touch.
func (s *share) failure(detail string) *wire.End {
	r := s.run
	end := &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: int64(s.lastAlive()), Detail: detail, CostsTry: true}
	switch {
	case s.started:
	case r.row.Scripted && !s.row.Lead && !r.leased():
		// No step can have reached it, so it is like one that missed its start.
		end.Outcome, end.At = wire.Outcome_OUTCOME_NOT_STARTED, r.row.Start+int64(usualLaunch)
	default:
		end.At = min(end.At, int64(s.start()))
	}
	return end
}

// writeOff retires a share of whose end there is no account.
func (f *Fleet) writeOff(s *share) {
	f.takeExit(s)
	f.retire(s)
	s.row.Vanished = s.started
	f.charge(s, s.lastedInTouch())
}

// presume sums up the run's lost shares afresh, and judges it by them.
func (f *Fleet) presume(r *Run) {
	r.presumed = &rows.FleetLosses{}
	for _, s := range r.lost {
		r.presumeOf(s)
	}
	f.judge(r)
}

func (r *Run) presumeOf(s *share) {
	r.presumed.Unstarted = r.presumed.Unstarted || !s.started
	if s.row.Presumed != nil {
		addLoss(r.presumed, s.row.Presumed)
	}
}

func (f *Fleet) enrolLost(s *share) {
	if s.agent.lost == nil {
		s.agent.lost = map[uint64]*share{}
	}
	s.place = len(s.run.lost)
	s.agent.lost[s.row.Id], s.run.lost = s, append(s.run.lost, s)
	s.run.presumeOf(s)
	if s.row.Lead {
		s.run.lostLead = s
	}
}

func (f *Fleet) loadLost(r *Run, row *rows.FleetShare) {
	s := &share{row: row, run: r, agent: &f.agents[f.cluster.Nodes[row.Nodes[0]].Agent-1], started: row.Started || r.Status.Started != 0}
	if row.Presumed == nil && !row.Stopped && !s.hasLeft() { // It is of formats 1 to 4.
		row.Presumed = &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: r.row.Start, Detail: r.Status.Detail, CostsTry: true}
	}
	r.row.ReceiptUnknown, row.Unsought = r.row.ReceiptUnknown || row.Unsought, false
	f.enrolLost(s)
}

// lostOn returns an agent's lost shares, in a fixed order.
func lostOn(p *peer) (shares []*share) {
	for _, id := range slices.Sorted(maps.Keys(p.lost)) {
		shares = append(shares, p.lost[id])
	}
	return shares
}

// reviewLost lifts the fences that have passed, sums up the rest in the run's status, and
// returns when to look again.
func (f *Fleet) reviewLost(r *Run) core.Time {
	now, steady := int64(f.env.Now()), int64(f.env.SteadySince())
	if len(r.lost) > 0 {
		f.presume(r)
	}
	var nodes []int32
	fence, next, lifted := int64(0), core.Never, 0
	for _, s := range r.lost {
		row := s.row
		if row.Fence != 0 && steady > row.GivenUp {
			// Site time has jumped, and perhaps none has really passed.
			row.GivenUp, row.Fence = steady, row.Fence+steady-row.GivenUp
			f.saveShare(s)
		}
		switch {
		case row.Fence == 0:
		case row.Fence > now || lifted == f.slice:
			fence, next = max(fence, row.Fence), min(next, core.Time(row.Fence))
		case s.awaitsSearch():
			fence = max(fence, row.Fence)
		default:
			f.liftFence(s)
			lifted++
		}
		nodes = append(nodes, row.Nodes...)
		if s.knocked == 0 {
			next = min(next, f.knock(s))
		}
	}
	f.effort.steps += lifted
	if nodes == nil && r.Status.Unheard == "" {
		return next
	}
	if unheard := f.hostList(f.inOrder(nodes)); unheard != r.Status.Unheard || fence != r.Status.Fence {
		status := f.revise(r)
		status.Unheard, status.Fence = unheard, fence
	}
	return next
}

func (f *Fleet) liftFence(s *share) {
	if s.row.Fence != 0 {
		s.row.Fence = 0
		f.saveShare(s)
	}
}

// endFence takes word that a lost share has stopped. Its fence still stands until any receipt has been searched for.
func (f *Fleet) endFence(s *share) {
	if s.awaitsSearch() {
		s.row.Fence = min(s.row.Fence, int64(f.env.Now().Add(-receiptLag)))
	} else {
		s.row.Fence = 0
	}
	f.saveShare(s)
}

func (f *Fleet) killLost(s *share) {
	order := &wire.KillShare{Share: s.row.Id, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, AtOnce: core.Time(s.row.Fence) <= f.env.Now()}
	f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Kill{Kill: order}})
}

// reconcileLost follows an inventory, whose states have been heard. It stops the lost shares
// that the agent still has. One that it lacks will never start, since its window has closed.
func (f *Fleet) reconcileLost(p *peer, states map[uint64]*wire.ShareState) {
	for _, s := range lostOn(p) {
		switch {
		case states[s.row.Id] != nil:
			f.killLost(s)
		case s.leftBehind() && (s.row.Fence != 0 || s.run.inDoubt()):
			// Its agent knows nothing of it, so whether it lasted stays in doubt.
		case s.neverOrdered():
			f.dropVanished(s)
		default:
			f.afterLooks(s, f.dropVanished)
		}
	}
}

func (f *Fleet) dropVanished(s *share) {
	switch {
	case s.hasLeft():
	case s.neverOrdered():
		f.noteUnstarted(s, f.tooLate(), false)
	default:
		f.noteVanished(s, proto.CloneOf(s.row.Presumed))
	}
	f.charge(s, 0)
	f.dropLost(s)
}

// inDoubt reports whether a lost run's job may have completed, if its silent machines lasted.
func (r *Run) inDoubt() bool {
	return r.Status.Basis == wire.Basis_BASIS_SILENCE && (r.Status.ExitedWithZero || r.servesHetjob())
}

func (s *share) runsScript() bool { return s.run.row.Scripted && s.row.Lead && !s.run.servesHetjob() }

// hearLost takes an agent's account of a lost share.
func (f *Fleet) hearLost(s *share, state *wire.ShareState) {
	f.hearWish(s.run, state)
	f.hearShed(s, state)
	if s.hasLeft() {
		f.hearLeft(s, state)
		return
	}
	if state.Ran && !s.started {
		f.noteRan(s, state)
		f.save(s.run)
	}
	f.hearLaunch(s, state)
	f.hearUndelivered(s, state)
	switch {
	case s.mayOutlive(state):
		if !state.Ran {
			return
		}
	case state.Phase == wire.ShareState_PHASE_ENDED:
		f.hearUnfit(s, state)
		f.chargeEnd(s, state, ranFor(state))
		f.noteEnd(s, state)
		f.dropLost(s)
		return
	case !state.Ran || s.row.Stopped:
		return
	case state.Stopped != 0:
		s.row.Stopped, s.row.Unharmed, s.row.Presumed = true, !jobspec.Lost(state.Outcome), nil
		f.noteStop(s, state)
	default:
		// It has lasted until now, and is about to be killed.
		s.row.Presumed = dated(s.row.Presumed, int64(s.agent.aliveAt))
		s.row.Presumed.Outcome = s.run.ifStarted(s.row.Presumed.Outcome)
	}
	s.row.Started = true
	f.saveShare(s)
	f.rejudge(s.run)
}

// dropLost takes a lost share of which nothing is left, and whose facts have been noted.
func (f *Fleet) dropLost(s *share) {
	r := s.run
	delete(s.agent.lost, s.row.Id)
	r.lost = without(r.lost, s)
	if s == r.lostLead {
		r.lostLead = nil
	}
	s.row.GivenUp, s.row.Fence, s.row.Presumed = 0, 0, nil
	f.env.Delete(s.key())

	f.rejudge(r)
	if r.Status.Ended != 0 {
		f.revise(r).NodeSeconds = new(r.used() * jobspec.Machines(1, r.Status))
	}
	f.keep(s)
}

// rejudge follows word of a lost share. If there are many, summing them up is left to the review.
func (f *Fleet) rejudge(r *Run) {
	if len(r.lost) <= manyShares {
		f.presume(r)
	}
	f.reviewSoon(r)
}

// Abandon gives up on a decided run's silent shares as soon as they have surely stopped.
func (f *Fleet) Abandon(id RunID) {
	if r := f.runs[id]; r != nil && r.Status.Ended == 0 && !r.row.Hopeless {
		r.row.Hopeless = true
		f.save(r)
		f.reviewSoon(r)
	}
}

// InTouch names those of the nodes whose agents are not silent.
func (f *Fleet) InTouch(nodes []int32) string {
	return f.shortList(slices.DeleteFunc(slices.Clone(nodes), func(n int32) bool {
		return f.agents[f.cluster.Nodes[n].Agent-1].state == silent
	}))
}

// DeclareDead takes an admin's word that the machines of some silent nodes, given in order,
// run nothing. Their runs end, and no fence keeps those from running again.
func (f *Fleet) DeclareDead(nodes []int32) error {
	var numbers []int
	for _, n := range nodes {
		numbers = append(numbers, f.cluster.Nodes[n].Agent)
	}
	slices.Sort(numbers)
	numbers = slices.Compact(numbers)
	var others []int32
	for _, number := range numbers {
		for _, n := range f.cluster.Agents[number-1].Nodes {
			if _, named := slices.BinarySearch(nodes, int32(n)); !named && !f.cluster.Nodes[n].Removed {
				others = append(others, int32(n))
			}
		}
	}
	if others != nil {
		return fmt.Errorf("the same machines also stand for %s: name all of their nodes", f.shortList(others))
	}
	for _, number := range numbers {
		f.bury(&f.agents[number-1])
	}
	return nil
}

func (f *Fleet) bury(p *peer) {
	f.buryTraces(p)
	for _, s := range f.sharesOn(p) {
		if s.mayStart() && !s.row.Kept {
			f.giveUp(s, f.env.Now(), s.failure(f.hostList(s.row.Nodes)+" was declared dead"))
		}
	}
	for _, s := range lostOn(p) {
		s.row.Dead = true
		f.endFence(s)
		f.reviewAt(s.run, f.env.Now())
	}
}

// ranFor returns how long a share ran, by its agent's account of its end.
func ranFor(end *wire.ShareState) time.Duration {
	if !end.Ran {
		return 0
	}
	return max(0, time.Duration(end.Ended-end.Started-end.FrozenFor))
}
