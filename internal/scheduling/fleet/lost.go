package fleet

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A share that is given up on leaves the ledger, so that its run can end, but is remembered as
// lost until its agent is heard again. Its fence keeps the job from running twice meanwhile.
// The agent's word then corrects the charge, and may show that the job had completed.

// giveUp stops waiting for a share that may be running until stopped.
func (f *Fleet) giveUp(s *share, stopped core.Time, detail string) {
	r := s.run
	if r.row.Scripted && !s.row.Lead && !s.started {
		f.noteBroken(r, core.Time(r.row.Start))
	}
	f.writeOff(s, detail)
	s.row.GivenUp, s.row.Fence = int64(f.env.Now()), int64(stopped)
	f.enrolLost(s)
	f.saveShare(s)
}

// lose retires a share that may have run, and of which its agent has shown that nothing is left.
func (f *Fleet) lose(s *share, detail string) {
	f.writeOff(s, detail)
	f.noteEnd(s, wire.Outcome_OUTCOME_NODE_FAILURE, f.env.Now())
	f.keep(s)
}

// writeOff retires a share of whose end there is no account.
func (f *Fleet) writeOff(s *share, detail string) {
	r := s.run
	r.lastEnd = f.env.Now()
	f.retire(s)
	f.charge(s, s.lastedInTouch())
	if r.decided() {
		f.blameNode(r, detail)
	} else {
		f.decide(r, wire.Outcome_OUTCOME_NODE_FAILURE, detail)
	}
}

// blameNode corrects the outcome of a decided run that has also lost a node. A program that
// fails or hangs without one of its nodes does so long before the node is missed.
func (f *Fleet) blameNode(r *Run, detail string) {
	f.admitStart(r)
	outcome := r.Status.Outcome
	// A piece that never had its joint start is not held against its owner in any case.
	leaseRanOut := outcome == wire.Outcome_OUTCOME_KILLED_ALONE && r.Status.Started != 0
	if outcome == wire.Outcome_OUTCOME_FAILED || outcome == wire.Outcome_OUTCOME_TIMEOUT || leaseRanOut {
		status := f.revise(r)
		status.Outcome, status.Detail, status.CostsTry = wire.Outcome_OUTCOME_NODE_FAILURE, detail, true
	}
}

func (f *Fleet) enrolLost(s *share) {
	if s.agent.lost == nil {
		s.agent.lost = map[uint64]*share{}
	}
	s.place = len(s.run.lost)
	s.agent.lost[s.row.Id], s.run.lost = s, append(s.run.lost, s)
}

func (f *Fleet) loadLost(r *Run, row *rows.FleetShare) {
	f.enrolLost(&share{row: row, run: r, agent: &f.agents[f.cluster.Nodes[row.Nodes[0]].Agent-1]})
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
		default:
			f.liftFence(s)
			lifted++
		}
		nodes = append(nodes, row.Nodes...)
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

func (f *Fleet) killLost(s *share) {
	order := &wire.KillShare{Share: s.row.Id, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, AtOnce: s.row.Fence == 0}
	f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Kill{Kill: order}})
}

// reconcileLost follows an inventory, whose ends have been heard. It stops the lost shares
// that the agent still has. One that it lacks will never start, since its window has closed.
func (f *Fleet) reconcileLost(p *peer, states map[uint64]*wire.ShareState) {
	for _, s := range lostOn(p) {
		if states[s.row.Id] != nil {
			f.killLost(s)
		} else {
			f.hearLost(s, &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, Ended: int64(p.reading())})
		}
	}
}

// hearLost takes an agent's account of the end of a lost share.
func (f *Fleet) hearLost(s *share, end *wire.ShareState) {
	r := s.run
	delete(s.agent.lost, s.row.Id)
	r.lost = without(r.lost, s)
	s.row.GivenUp, s.row.Fence = 0, 0
	f.env.Delete(s.key())

	f.charge(s, ranFor(end))
	f.noteEnd(s, end.Outcome, f.siteTime(s.agent, core.Time(end.Ended)))
	if f.redeems(s, end) {
		f.redeem(s, end)
	}
	if r.Status.Ended != 0 {
		f.revise(r).NodeSeconds = new(r.row.NodeSeconds)
	}
	f.keep(s)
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
	for _, s := range f.sharesOn(p) {
		if s.mayStart() && !s.row.Kept {
			f.giveUp(s, 0, f.hostList(s.row.Nodes)+" was declared dead")
		}
	}
	for _, s := range lostOn(p) {
		f.liftFence(s)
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
