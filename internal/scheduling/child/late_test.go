package child

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// tellAs gives the child a report in an agent's name.
func (r *rig) tellAs(from core.Peer, states ...*wire.ShareState) {
	report := &wire.FromAgent{Clock: int64(r.host.Time), Shares: states}
	r.Receive(from, &wire.Message{Body: &wire.Message_FromAgent{FromAgent: report}})
}

// orderFor settles the child alone, and returns its last order to start.
func (r *rig) orderFor(to core.Peer) (order *wire.StartShare) {
	r.host.Settle(r.Child)
	for _, sent := range r.host.Drain() {
		if start := sent.Message.GetToAgent().GetStart(); start != nil && sent.To == to {
			order = start
		}
	}
	return order
}

// untilAlone is like until, but no agent is run, and orders are left to be read.
func (r *rig) untilAlone(seconds float64) {
	for end := core.Time(at(seconds)); r.host.Time < end; {
		r.host.Time = min(end, r.host.Settle(r.Child))
	}
	r.agentHost.Time = r.host.Time
}

// hearFirstAgent reconnects the rig's agent, and has only the child hear it.
func (r *rig) hearFirstAgent() {
	r.agentHost.Drain()
	r.agent.Connected(core.Peer{Group: 1})
	for _, sent := range r.agentHost.Drain() {
		r.Receive(agentPeer, sent.Message)
	}
	r.host.Settle(r.Child)
}

func (r *rig) stored(id uint64) *tuttiv1.Job {
	r.Helper()
	return call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job
}

func TestAJobThatEndedUnheardIsNotRunAgainAfterAFalseStart(t *testing.T) {
	for name, c := range map[string]struct {
		exitCode int32
		// during has word come while the second attempt is being started, and not after it.
		during bool
		second *wire.ShareState
		want   tuttiv1.State
	}{
		"it completed":         {0, false, &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NOT_STARTED}, tuttiv1.State_STATE_COMPLETED},
		"it failed":            {3, false, &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NOT_STARTED}, tuttiv1.State_STATE_FAILED},
		"word comes meanwhile": {0, true, &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NOT_STARTED}, tuttiv1.State_STATE_COMPLETED},
		"the second one ran":   {0, true, &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, Ran: true}, tuttiv1.State_STATE_PENDING},
	} {
		t.Run(name, func(t *testing.T) {
			r, s := withTwoAgents(t, halved, nil), spec("u", 8, 30, 10)
			s.ExitCode = c.exitCode
			id := r.submit(s)
			r.Disconnected(agentPeer)
			r.untilAlone(130)
			order := r.orderFor(secondPeer)
			if order.GetAttempt() != 2 {
				t.Fatalf("the second agent was sent %v", order)
			}
			if c.during {
				r.hearFirstAgent()
			}
			c.second.Share, c.second.Phase, c.second.Ended = order.Share, wire.ShareState_PHASE_ENDED, int64(r.host.Time)
			c.second.Detail, c.second.Unfit = "its disk is full", "its disk is full"
			r.tellAs(secondPeer, c.second)
			r.host.Settle(r.Child)
			if !c.during {
				r.hearFirstAgent()
			}
			job := r.stored(id)
			if finished := jobspec.Finished(c.want); job.Summary.State != c.want || finished && (job.Attempt != 1 || job.FalseStarts != 0 || job.ExitCode != c.exitCode) {
				t.Errorf("got %v", job)
			}
		})
	}
}

func TestAJobThatEndedUnheardIsNotRunAgainAfterAFalseStartThatWasGivenUp(t *testing.T) {
	for name, heardAt := range map[string]float64{"word comes during it": 130, "word comes after it": 260} {
		t.Run(name, func(t *testing.T) {
			r := withTwoAgents(t, halved, nil)
			id := r.submit(spec("u", 8, 30, 10))
			r.Disconnected(agentPeer)
			r.untilAlone(130)
			order := r.orderFor(secondPeer)
			r.Disconnected(secondPeer)
			r.untilAlone(heardAt)
			// One of its nodes fails, so that no third attempt begins.
			r.agent.SetDown([]string{"a01"}, true)
			r.hearFirstAgent()
			r.untilAlone(260)
			r.Receive(secondPeer, &wire.Message{Body: &wire.Message_FromAgent{FromAgent: &wire.FromAgent{
				Clock: int64(r.host.Time), Greeting: &wire.Greeting{Incarnation: order.Window.Incarnation, Layout: agent.Layout(r.cluster, 2)},
			}}})
			r.host.Settle(r.Child)
			if job := r.stored(id); job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.Attempt != 1 {
				t.Errorf("got %v", job)
			}
		})
	}
}

func TestAJobThatIsKnownToHaveCompletedWaitsForWordOfAStartThatWasGivenUp(t *testing.T) {
	greet := func(r *rig, incarnation uint64, states ...*wire.ShareState) {
		r.Connected(secondPeer)
		r.Receive(secondPeer, &wire.Message{Body: &wire.Message_FromAgent{FromAgent: &wire.FromAgent{
			Clock: int64(r.host.Time), Shares: states, Greeting: &wire.Greeting{Incarnation: incarnation, Layout: agent.Layout(r.cluster, 2)},
		}}})
	}
	for name, c := range map[string]struct {
		then    func(*rig, *wire.StartShare)
		state   tuttiv1.State
		attempt uint32
	}{
		"it never began": {func(r *rig, order *wire.StartShare) { greet(r, order.Window.Incarnation) }, tuttiv1.State_STATE_COMPLETED, 1},
		"nobody knows":   {func(r *rig, order *wire.StartShare) { greet(r, order.Window.Incarnation+1) }, tuttiv1.State_STATE_PENDING, 3},
		"it began": {func(r *rig, order *wire.StartShare) {
			greet(r, order.Window.Incarnation, &wire.ShareState{
				Share: order.Share, Phase: wire.ShareState_PHASE_ENDED, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, Ran: true, Started: at(130), Ended: at(131),
			})
		}, tuttiv1.State_STATE_PENDING, 3},
		"its owner releases it": {func(r *rig, order *wire.StartShare) {
			coretest.Call(r.Child, "u", held(order.Job, false))
		}, tuttiv1.State_STATE_RUNNING, 3},
	} {
		for _, heardAt := range []float64{130, 260, 400} {
			t.Run(fmt.Sprint(name, ", word at ", heardAt), func(t *testing.T) {
				r := withTwoAgents(t, halved, nil)
				id := r.submit(spec("u", 8, 30, 10))
				r.Disconnected(agentPeer)
				r.untilAlone(130)
				order := r.orderFor(secondPeer)
				r.Disconnected(secondPeer)
				r.untilAlone(heardAt)
				r.hearFirstAgent()
				r.untilAlone(1000)
				if got := r.stored(id); got.Attempt != 3 || got.Summary.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
					t.Fatalf("before any word of the second attempt, it is %v", got)
				}
				c.then(r, order)
				r.untilAlone(1001)
				if row := r.findJob(id); row.State != c.state || row.Attempt != c.attempt {
					t.Errorf("got %v", row)
				}
			})
		}
	}
}

func TestAJobWhoseEndIsHeardLateIsInOneOfTwoAdjoiningHistories(t *testing.T) {
	r := withTwoAgents(t, halved, nil)
	r.submit(spec("u", 8, 30, 10))
	r.Disconnected(agentPeer)
	r.untilAlone(20)
	cut := r.host.Time.Seconds()
	history := func(since float64) []*tuttiv1.Summary {
		answer := coretest.Call(r.Child, "u", &tuttiv1.HistoryRequest{Since: since, ByRecorded: true})
		r.host.Settle(r.Child)
		if !answer.Done || answer.Err != nil {
			t.Fatalf("got %+v", answer)
		}
		return answer.Response.(*tuttiv1.HistoryResponse).Jobs
	}
	before := history(0)
	r.hearFirstAgent()
	if all := history(0); len(all) != 1 {
		t.Fatalf("the history is %v", all)
	}
	if both := slices.Concat(before, history(cut)); len(both) != 1 || both[0].Ended >= cut || both[0].Recorded < cut {
		t.Errorf("with a cut at %f, the two have %v", cut, both)
	}
	if byEnd := coretest.Call(r.Child, "u", &tuttiv1.HistoryRequest{Since: cut}); byEnd.Err == nil || !strings.Contains(byEnd.Err.Error(), "upgrade") {
		t.Errorf("a client that goes by ends, and would miss it, is given %v", byEnd)
	}
}

func TestAnAttemptThatTurnsOutNeverToHaveRunIsNoRestart(t *testing.T) {
	r := newRig(t)
	answer := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: spec("u", 16, 30, 10)})
	if r.orderFor(agentPeer) == nil {
		t.Fatal("it was not sent out")
	}
	r.Disconnected(agentPeer)
	r.untilAlone(130)
	r.hearFirstAgent()
	if job := r.stored(answer.Response.(*tuttiv1.SubmitResponse).Job.Id); job.Attempt != 2 || job.FalseStarts != 1 {
		t.Errorf("got %v", job)
	}
}

// exiting runs scripts that exit with 0 at once.
type exiting struct {
	endless
	clock *coretest.Env
	news  []*wire.ShareState
}

func (e *exiting) Forget(uint64) {}

func (e *exiting) Start(order *wire.StartShare) {
	now := int64(e.clock.Time)
	e.news = append(e.news, &wire.ShareState{Share: order.Share, Phase: wire.ShareState_PHASE_ENDED, Ran: true, Started: now, Ended: now, Outcome: agent.Verdict(0)})
}

func (e *exiting) News() (news []*wire.ShareState) {
	news, e.news = e.news, nil
	return news
}

func TestACompletedJobsDependentsWaitForANodeThatMayStillHaveItsTasks(t *testing.T) {
	scripts := &exiting{}
	r := withTwoAgents(t, halved, scripts)
	scripts.clock = r.agentHost
	s := spec("u", 16, 3600, 0)
	s.Runtime, s.Pieces[0].Script = nil, &tuttiv1.Script{Text: "true", Dir: "/"}
	id, _ := r.startOnBoth(s)
	r.until(2)
	r.tellAs(secondPeer) // It outlives the script, and dies before it has obeyed the order to stop.
	r.Disconnected(secondPeer)
	next := spec("u", 1, 3600, 3600)
	next.After = []*tuttiv1.Dependency{{Job: id, Kind: tuttiv1.Dependency_KIND_AFTER_OK}}
	dependent := r.submit(next)
	if r.until(130); r.stored(id).Summary.State != tuttiv1.State_STATE_COMPLETED {
		t.Fatalf("it is %v", r.stored(id))
	}
	r.lead(r.site)
	r.until(700)
	r.wantCause(dependent, tuttiv1.Cause_CAUSE_DEPENDENCY)
	r.until(900)
	r.wantRunning(dependent)
}

func TestALongJobIsNotHeldForNodesThatFailHoursApart(t *testing.T) {
	r := newRig(t)
	id := r.submit(spec("u", 16, 10_000, 10_000))
	for range 2 * lobby.MaxTries {
		r.until(r.host.Time.Sub(zero).Seconds() + 3700)
		r.loseNode(1)
		r.wantRunning(id)
	}
}

func TestANewLeaderDoesNotCountNodesAsDownBeforeItCouldHearThem(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 2, 100, 100))
	r.leadAlone(r.site)
	wantCounts := func(down, unknown int32) {
		t.Helper()
		answer := coretest.Call(r.Child, "admin", &tuttiv1.StatusRequest{})
		classes := answer.Response.(*tuttiv1.StatusResponse).Classes
		if classes[0].Down+classes[1].Down != down || classes[0].Unknown+classes[1].Unknown != unknown {
			t.Errorf("got %v, want %d down and %d unknown", classes, down, unknown)
		}
	}
	wantCounts(0, 14)
	r.untilAlone(2)
	wantCounts(14, 0)
}

func TestAJobThatMayNotRunTwiceIsNotSentToAMachineThatHasJustFrozen(t *testing.T) {
	r, s := newRig(t), spec("u", 16, 30, 10)
	s.NoRequeue = true
	answer := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: s})
	r.untilAlone(2)
	r.Disconnected(agentPeer)
	r.untilAlone(200)
	r.host.Drain()
	r.hearFirstAgent()
	r.until(215)
	if job := r.stored(answer.Response.(*tuttiv1.SubmitResponse).Job.Id); job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.FalseStarts != job.Attempt-1 {
		t.Errorf("got %v", job)
	}
}

func TestAJobThatHadCompletedIsNotRunAThirdTimeAfterALostSecond(t *testing.T) {
	r := withTwoAgents(t, halved, nil)
	id := r.submit(spec("u", 8, 30, 10))
	r.Disconnected(agentPeer)
	r.untilAlone(130)
	r.tellAs(secondPeer, &wire.ShareState{Share: r.orderFor(secondPeer).Share, Phase: wire.ShareState_PHASE_RUNNING, Ran: true, Started: at(130)})
	r.Disconnected(secondPeer)
	r.untilAlone(400)
	r.hearFirstAgent()
	if row := r.findJob(id); row.Ticket.GetHold() != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
		t.Errorf("got %v", row)
	}
}

func TestAJobThatItsOwnerHoldsSaysThatItMayHaveCompleted(t *testing.T) {
	r := withTwoAgents(t, halved, nil)
	id := r.submit(spec("u", 8, 30, 10))
	r.Disconnected(agentPeer)
	r.untilAlone(130)
	order := r.orderFor(secondPeer)
	r.Disconnected(secondPeer)
	r.untilAlone(400)
	coretest.Call(r.Child, "u", held(id, true))
	r.hearFirstAgent()
	if got := r.stored(id).Summary; got.Cause != tuttiv1.Cause_CAUSE_HELD || !strings.Contains(got.Reason, "may have completed") {
		t.Errorf("it is %v", got)
	}
	r.Receive(secondPeer, &wire.Message{Body: &wire.Message_FromAgent{FromAgent: &wire.FromAgent{
		Clock: int64(r.host.Time), Greeting: &wire.Greeting{Incarnation: order.Window.Incarnation, Layout: agent.Layout(r.cluster, 2)},
		Shares: []*wire.ShareState{{Share: order.Share, Phase: wire.ShareState_PHASE_ENDED, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, Ran: true, Started: at(130), Ended: at(131)}},
	}}})
	r.untilAlone(401)
	if got := r.stored(id).Summary; got.Cause != tuttiv1.Cause_CAUSE_HELD || !strings.Contains(got.Reason, "may have completed") {
		t.Errorf("once its second attempt is known to have begun, it is %v", got)
	}
}

func TestACorrectionThatLowersAChargeLowersUsage(t *testing.T) {
	r := newRig(t)
	id := r.submit(spec("u", 4, 30, 10))
	r.until(11)
	row := r.findJob(id)
	r.chargeMore(row.Spec.Account, "u", 4, row.Run, &fleet.Run{Status: &wire.RunStatus{NodeSeconds: new(12.0)}})
	if usage := call[*tuttiv1.ShareResponse](r, &tuttiv1.ShareRequest{User: "u"}).Standings[0].Usage; usage < 11.9 || usage > 12.1 {
		t.Errorf("its owner's usage is %v", usage)
	}
}

func TestAChargeThatIsCorrectedLateIsInTheNextBill(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		r := withTwoAgents(t, halved, nil)
		bill := func(since, until float64) (nodeSeconds float64) {
			answer := coretest.Call(r.Child, "u", &tuttiv1.HistoryRequest{Since: since, ByRecorded: true, Corrected: true})
			r.host.Settle(r.Child)
			for _, job := range answer.Response.(*tuttiv1.HistoryResponse).Jobs {
				uses, _ := jobspec.UsesInPeriod(job, since, until)
				for _, use := range uses {
					nodeSeconds += use.NodeSeconds
				}
			}
			return nodeSeconds
		}
		once := spec("u", 8, 300, 100)
		once.NoRequeue = true
		id := r.submit(once)
		r.until(20)
		r.Disconnected(agentPeer)
		if cancelled {
			coretest.Call(r.Child, "u", &tuttiv1.CancelRequest{Id: id})
		}
		r.untilAlone(199)
		if !cancelled {
			coretest.Call(r.Child, "u", &tuttiv1.UpdateRequest{Id: id, Settle: tuttiv1.State_STATE_FAILED})
		}
		r.untilAlone(200)
		cut, never := r.host.Time.Seconds(), core.Never.Seconds()
		first := bill(0, cut)
		r.leadAlone(r.site)
		r.hearFirstAgent()
		if again, second, all := bill(0, cut), bill(cut, never), bill(0, never); all < 800 || second == 0 || math.Abs(again-first)+math.Abs(first+second-all) > 1e-6 {
			t.Errorf("of %g node-seconds, the first bill had %g and now has %g, and the second has %g", all, first, again, second)
		}
	}
}

// startOnBoth submits a job that needs both agents, and has the second say that it runs. It returns what that said.
func (r *rig) startOnBoth(s *tuttiv1.JobSpec) (id uint64, second *wire.ShareState) {
	answer := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: s})
	r.host.Settle(r.Child)
	for _, sent := range r.host.Drain() {
		if start := sent.Message.GetToAgent().GetStart(); sent.To == secondPeer && start != nil {
			second = &wire.ShareState{Share: start.Share, Phase: wire.ShareState_PHASE_RUNNING, Ran: true, Started: int64(r.host.Time)}
			r.tellAs(secondPeer, second)
		} else if sent.To == agentPeer {
			r.agent.Receive(core.Peer{Group: 1}, sent.Message)
		}
	}
	return answer.Response.(*tuttiv1.SubmitResponse).Job.Id, second
}
