package fleet

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A job that may not be requeued is lost if a bad node is found after one of its scripts has begun
// elsewhere. So its shares are vetted: each agent rehearses its launch while it is armed, and one that
// fails has an inquiry at once. That can only move the run. Blaming the job is left to the real launch.

// vettingPatience is how much of its window a run spends on this, before it looks for other nodes.
const vettingPatience = time.Second

// vet follows an order to arm, however late that comes: a missed start costs such a job only time.
func (f *Fleet) vet(s *share) {
	r := s.run
	alone := !r.leased() && r.size() == 1
	if !r.row.Task.NoRequeue || r.script == nil || alone || r.Going || r.decided() || s.inquiry != nil {
		return
	}
	r.vetting++
	s.inquiry = &inquiry{launch: f.startOrder(s)}
	asked := []*peer{s.agent}
	if slices.Contains(f.misfires, misfire{r.ID.Job, s.agent}) {
		// It has had its first rehearsal, and a slow machine has no time for two.
		if jury := f.jury(s); jury != nil {
			asked = jury
		}
	}
	f.askToRehearse(s, asked, nil)
	if r.leased() && f.env.Now() >= core.Time(r.row.Start).Add(vettingPatience) {
		return // A spare may be as slow, and would have less of the window.
	}
	f.timers.Set(&s.inquiry.timer, f.env.Now().Add(vettingPatience), func() {
		// With nowhere else to go, the run waits for the answers, and would rather miss its start than begin without them.
		if f.shun(s) {
			f.endVetting(s)
		}
	})
}

// weighVetted takes an answer of the share's own agent, which goes before the jury and after it.
func (f *Fleet) weighVetted(s *share, answer *wire.Checked) {
	switch r := s.run; {
	case answer.Trouble == "":
		f.endVetting(s)
	case s.inquiry.passed == nil:
		if f.askToRehearse(s, f.jury(s), nil); s.inquiry.awaited == nil {
			f.shun(s)
			f.endVetting(s)
		}
	case f.drainIfToBlame(s, answer):
		if !r.decided() && (!r.leased() || f.swapStalled([]*share{s}) == 0) {
			f.miss(r, agent.CannotLaunch+answer.Trouble)
		}
		f.endVetting(s)
	default:
		f.shun(s)
		f.endVetting(s)
	}
}

// shun moves a run off a machine that a vetting has neither cleared nor drained. A piece takes spare
// nodes if there are any, and an ordinary job is placed afresh, once. It reports false if the run must stay.
func (f *Fleet) shun(s *share) bool {
	switch r := s.run; {
	case f.shares[s.row.Id] != s || !s.armed:
	case !r.leased():
		again := slices.ContainsFunc(f.misfires, func(m misfire) bool { return m.job == r.ID.Job })
		if f.noteMisfire(s); !again && !r.decided() {
			f.miss(r, f.hostList(s.row.Nodes)+" did not pass a rehearsal of its launch")
		}
		return r.decided()
	case !r.decided():
		f.noteMisfire(s)
		return f.swapStalled([]*share{s}) > 0
	}
	return true
}

func (f *Fleet) endVetting(s *share) {
	if f.dropInquiry(s); s.run.Status.Ended == 0 {
		f.progress(s.run)
		f.reviewSoon(s.run)
	}
}
