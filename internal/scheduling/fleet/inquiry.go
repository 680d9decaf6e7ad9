package fleet

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A missing folder looks the same to an agent whether its machine lacks a mount or the job has a
// wrong path. So before a run hears of a misfire, other machines rehearse the launch, busy or not.
//  1. If most of them pass, and the share's own machine then fails again, that machine is unfit.
//     But for what a user could have done to it, it must also have failed another user.
//  2. If none passes, and one fails in the same way, the job is to blame.
//  3. Otherwise the job is tried again, if possible elsewhere.
//
// Nothing of this is saved. The agent keeps the end, and tells it to the next leader.
const (
	// jurySize is how many other machines are asked.
	jurySize = 5
	// answersPatience is how long a round of answers is waited for.
	answersPatience = agent.RehearsalPatience + time.Second
	// misfiresKept is how many the fleet remembers.
	misfiresKept = 256
)

// An inquiry finds who is to blame for a share's misfire.
type inquiry struct {
	// end is the share's latest state. One that stands by may be running, but no step is told of it yet.
	// It is nil if the share is being vetted.
	end    *wire.ShareState
	launch *wire.StartShare
	// closed, if set, takes the end in the ledger's place.
	closed func(end *wire.ShareState)
	// awaited have yet to answer: first the jury, and then perhaps the share's own agent.
	awaited []*peer
	// passed has the answer of each of the jury that passed. Those that failed alike are among those that failed.
	passed              []*wire.Checked
	failed, failedAlike int
	timer               timers.Timer
}

// A misfire is a job's failed launch on an agent.
type misfire struct {
	job   uint64
	agent *peer
}

// screen returns what the ledger may hear of a state, or nil if that must wait. The share is nil unless the ledger has it.
func (f *Fleet) screen(s *share, state *wire.ShareState) *wire.ShareState {
	switch {
	case s != nil && s.inquiry != nil && s.inquiry.end != nil:
		s.inquiry.end = state
		return nil
	case !state.Misfired || s != nil && s.started:
		return state
	case s == nil || s.row.Kept || !s.mayStart():
		return retried(state)
	}
	return f.inquire(s, &inquiry{end: state, launch: f.startOrder(s)})
}

// inquire opens an inquiry and returns nil, unless there is nobody to ask. It then returns the end that stands.
func (f *Fleet) inquire(s *share, q *inquiry) *wire.ShareState {
	// A task without a script asks for nothing that could be wrong, so it needs no jury.
	asked := []*peer{s.agent}
	if s.run.row.Scripted {
		asked = f.jury(s)
	}
	switch {
	case asked == nil && f.hearing.inReach == len(f.agents):
		return q.end // There is no other machine to try.
	case asked == nil:
		return retried(q.end)
	}
	s.inquiry = q
	f.askToRehearse(s, asked, func() { f.weighJury(s) })
	return nil
}

// retried returns an end that has the job tried again. What would have failed it uses a try.
func retried(end *wire.ShareState) *wire.ShareState {
	if end = proto.CloneOf(end); !end.Ran {
		end.CostsTry = end.CostsTry || end.Outcome == wire.Outcome_OUTCOME_FAILED
		end.Outcome, end.ExitCode = wire.Outcome_OUTCOME_NOT_STARTED, 0
	}
	return end
}

// jury picks other agents that are in service, with nodes like the share's if there are any.
// They lie far apart, since neighbours share their faults. Slices that are known to run no script say nothing of the job.
func (f *Fleet) jury(s *share) (jury []*peer) {
	lots, own := f.pool.order, f.pool.nodes[s.row.Nodes[0]].bin.lot
	for lot := 0; lot < len(lots) && jury == nil; lot++ {
		nodes := lots[(own+lot)%len(lots)]
		for at, left := uint32(f.env.Random())/2, len(nodes); left > 0 && len(jury) < jurySize; at++ {
			n := nodes[int(at)%len(nodes)]
			left--
			p := &f.agents[f.agentOf(n)-1]
			if p != s.agent && p.state == present && f.pool.nodes[n].drained == "" && !slices.Contains(jury, p) && (p.unconfined == "" || !f.isSlice(n)) {
				jury, at, left = append(jury, p), at+uint32(len(nodes)/jurySize), len(nodes)
			}
		}
	}
	return jury
}

// askToRehearse begins a round. In a vetting, all rounds share one timer.
func (f *Fleet) askToRehearse(s *share, asked []*peer, timedOut func()) {
	q := s.inquiry
	q.awaited = asked
	for _, p := range asked {
		launch := q.launch
		if own := f.cluster.Agents[p.number-1].Nodes; launch.GetSetting().GetSlices() != nil && !slices.ContainsFunc(own, func(n int) bool { return f.isSlice(int32(n)) }) {
			launch = proto.CloneOf(launch)
			launch.Setting.Slices = nil // There the job would have a whole machine.
		}
		f.sendCheck(p, launch)
	}
	if q.end != nil {
		f.timers.Set(&q.timer, f.env.Now().Add(answersPatience), timedOut)
	}
}

func (f *Fleet) hearRehearsal(p *peer, answer *wire.Checked) {
	s := cmp.Or(f.shares[answer.GetShare()], f.suspects[answer.GetShare()])
	if s == nil || s.inquiry == nil || !slices.Contains(s.inquiry.awaited, p) {
		return
	}
	q := s.inquiry
	q.awaited = slices.DeleteFunc(q.awaited, func(other *peer) bool { return other == p })
	switch {
	case p == s.agent && q.end == nil:
		f.weighVetted(s, answer)
		return
	case p == s.agent:
		f.weighSuspect(s, answer)
		return
	case answer.Trouble == "":
		q.passed = append(q.passed, answer)
	case answer.Trouble == q.end.GetDetail():
		q.failed, q.failedAlike = q.failed+1, q.failedAlike+1
	default:
		q.failed++
	}
	if len(q.awaited) == 0 || q.mostPassed() {
		f.weighJury(s)
	}
}

func (q *inquiry) mostPassed() bool { return len(q.passed) > q.failed+len(q.awaited) }

func (f *Fleet) weighJury(s *share) {
	switch q := s.inquiry; {
	case q.mostPassed():
		// It goes last, in case the owner has made the folder only since the launch.
		f.askToRehearse(s, []*peer{s.agent}, func() { f.closeInquiry(s, retried(q.end)) })
	case q.end == nil:
		f.endVetting(s)
	case q.passed == nil && q.failedAlike > 0:
		f.closeInquiry(s, q.end)
	default:
		f.closeInquiry(s, retried(q.end))
	}
}

// weighSuspect takes the answer of the share's own agent.
func (f *Fleet) weighSuspect(s *share, answer *wire.Checked) {
	end := retried(s.inquiry.end)
	if f.drainIfToBlame(s, answer) {
		end.CostsTry, end.Detail = false, agent.CannotLaunch+answer.Trouble
		if end.Ran && !s.run.row.Task.NoRequeue { // That has no other chance, and may not need what the node lacks.
			f.miss(s.run, end.Detail)
		}
	}
	f.closeInquiry(s, end)
}

// closeInquiry lets the run hear of the end. An agent that has fallen silent will tell it again.
func (f *Fleet) closeInquiry(s *share, end *wire.ShareState) {
	closed := s.inquiry.closed
	f.dropInquiry(s)
	if closed != nil {
		closed(end)
		return
	}
	if end.Outcome == wire.Outcome_OUTCOME_NOT_STARTED && s.run.row.Scripted {
		f.noteMisfire(s)
	}
	if s.agent.state == present {
		end = proto.CloneOf(end)
		end.Misfired = false
		f.hearAll(s.agent, []*wire.ShareState{end})
	}
}

func (f *Fleet) noteMisfire(s *share) { f.avoid(misfire{s.row.Job, s.agent}) }

func (f *Fleet) avoid(m misfire) {
	f.misfires = append(f.misfires[max(0, len(f.misfires)+1-misfiresKept):], m)
}

func (f *Fleet) dropInquiry(s *share) {
	if s.inquiry != nil {
		if s.inquiry.end == nil {
			s.run.vetting--
		}
		f.timers.Stop(&s.inquiry.timer)
		s.inquiry = nil
	}
}

// pickFree picks free nodes for a job: if there are enough, on agents where it has not misfired.
func (f *Fleet) pickFree(job uint64, take []int32, preferred int) []int32 {
	for _, m := range slices.Backward(f.misfires) {
		if m.job != job || m.agent.state != present {
			continue
		}
		if f.pool.setOpen(m.agent.number, false); !f.pool.covers(take) {
			f.pool.setOpen(m.agent.number, true)
		}
		defer f.pool.setOpen(m.agent.number, true) //nolint:gocritic // All stay closed for the pick.
	}
	return f.pool.pick(take, preferred)
}
