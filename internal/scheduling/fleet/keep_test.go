package fleet

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A stubborn stands for the watchdog of a script that dies only when the test says so.
type stubborn struct {
	agent.Scripts
	share uint64
	port  int32 // the one that is reserved, or zero
	news  []*wire.ShareState
}

func (s *stubborn) Adopt() []*wire.StartShare                          { return nil }
func (s *stubborn) Renew(*wire.Renewal)                                {}
func (s *stubborn) Signal(*wire.SignalShare)                           {}
func (s *stubborn) Check(_ *wire.StartShare, done func(*wire.Checked)) { done(&wire.Checked{}) }
func (s *stubborn) Cue(*wire.CueShare)                                 {}
func (s *stubborn) Introduce(*wire.Roster)                             {}
func (s *stubborn) Kill(*wire.KillShare)                               {}
func (s *stubborn) Forget(uint64)                                      {}

func (s *stubborn) Knock(*wire.Endpoint, func()) {}

func (s *stubborn) FindReceipt(_ *wire.Receipt, done func(wire.Finding, *wire.ShareState)) {
	done(wire.Finding_FINDING_NONE, nil)
}

func (s *stubborn) Release(uint64) { s.port = 0 }

func (s *stubborn) Reserve(uint64, string, int32) int32 {
	s.port = 20001
	return s.port
}

func (s *stubborn) Start(order *wire.StartShare) {
	s.share = order.Share
	s.news = append(s.news, &wire.ShareState{Share: s.share, Phase: wire.ShareState_PHASE_RUNNING, Ran: true})
}

func (s *stubborn) end(w *world, outcome wire.Outcome) {
	h := w.hosts[0]
	w.onHost(h, func() {
		s.news = append(s.news, &wire.ShareState{Share: s.share, Phase: wire.ShareState_PHASE_ENDED, Ran: true, Ended: int64(h.env.Time), Outcome: outcome})
	})
}

func (s *stubborn) News() (news []*wire.ShareState) {
	news, s.news = s.news, nil
	return news
}

var tenSeconds = &wire.Task{Limit: int64(10 * time.Second), Script: &tuttiv1.Script{Text: "true"}}

// withStubborn has two agents, of which the first runs such a script.
func withStubborn(t *testing.T) (*world, *stubborn) {
	w, script := newWorld(t, newCluster(2, 2, 1)), &stubborn{}
	lead := w.hosts[0]
	w.cut(lead)
	lead.agent = agent.New(lead.env, w.cluster, lead.number, script)
	w.connect(lead)
	w.pass(time.Second)
	return w, script
}

func stubbornOnTwoAgents(t *testing.T) (*world, *stubborn) {
	w, script := withStubborn(t)
	w.launch(job1, tenSeconds, 4)
	w.pass(time.Second)
	w.wantRunning(job1, "n[0-3]")
	return w, script
}

func TestAScriptKeepsItsOtherNodesUntilItHasEnded(t *testing.T) {
	for name, c := range map[string]struct {
		upset func(w *world)
		want  wire.Outcome
	}{
		"limit":             {func(w *world) { w.pass(10 * time.Second) }, wire.Outcome_OUTCOME_TIMEOUT},
		"cancel":            {func(w *world) { w.kill(job1) }, wire.Outcome_OUTCOME_CANCELLED},
		"a node fails":      {func(w *world) { w.setDown(3, true); w.setDown(3, false) }, wire.Outcome_OUTCOME_NODE_FAILURE},
		"an agent restarts": {func(w *world) { w.restart(w.hosts[1]); w.connectAll() }, wire.Outcome_OUTCOME_NODE_FAILURE},
	} {
		t.Run(name, func(t *testing.T) {
			w, script := stubbornOnTwoAgents(t)
			c.upset(w)
			w.pass(time.Second)
			w.wantNodes(0, 0)
			w.failOver()
			w.connectAll()
			w.pass(time.Second)
			w.wantNodes(0, 0)
			script.end(w, wire.Outcome_OUTCOME_TIMEOUT)
			w.pass(time.Second)
			w.wantEnded(job1, c.want)
			w.do(func(f *Fleet) { f.Forget(job1) })
			w.wantIdle()
		})
	}
}

func TestAScriptKeepsEvenANodeThatNeverStarted(t *testing.T) {
	for name, upset := range map[string]func(w *world, other *host){
		"its order is late": func(w *world, other *host) { other.pausedUntil = w.now.Add(5 * time.Second) },
		"its order is lost": func(_ *world, other *host) { other.hangUp() },
	} {
		t.Run(name, func(t *testing.T) {
			w, script := withStubborn(t)
			upset(w, w.hosts[1])
			w.launch(job1, tenSeconds, 4)
			w.pass(time.Second)
			w.kill(job1)
			w.pass(5 * time.Second)
			w.connectAll()
			w.pass(time.Second)
			w.wantNodes(0, 0)
			script.end(w, wire.Outcome_OUTCOME_CANCELLED)
			w.pass(time.Second)
			w.wantNodes(4, 0)
		})
	}
}

func TestACompletedScriptIsNotUndoneByALaterLossThatIsReportedFirst(t *testing.T) {
	for _, c := range []struct {
		outcome, want wire.Outcome
		endsAfter     time.Duration // The node fails after 1 s.
	}{
		{wire.Outcome_OUTCOME_COMPLETED, wire.Outcome_OUTCOME_COMPLETED, 0},
		{wire.Outcome_OUTCOME_COMPLETED, wire.Outcome_OUTCOME_NODE_FAILURE, 2 * time.Second},
		{wire.Outcome_OUTCOME_FAILED, wire.Outcome_OUTCOME_FAILED, 0},
		{wire.Outcome_OUTCOME_FAILED, wire.Outcome_OUTCOME_NODE_FAILURE, 2 * time.Second},
	} {
		w, script := stubbornOnTwoAgents(t)
		w.failOver()
		w.after(c.endsAfter, func() { script.end(w, c.outcome) })
		w.after(time.Second, func() { w.setDown(3, true) })
		w.pass(3 * time.Second)
		for _, h := range []*host{w.hosts[1], w.hosts[0]} {
			w.connect(h)
			w.pass(100 * time.Millisecond)
		}
		w.wantEnded(job1, c.want)
	}
}

func TestAPieceSaysWhenItsScriptEnded(t *testing.T) {
	w, script := withStubborn(t)
	w.do(func(f *Fleet) {
		_, _ = f.Arm(job1, tenSeconds, []int32{4}, w.now.Add(time.Second))
		f.Go(job1, nil)
	})
	w.pass(2 * time.Second)
	w.failOver()
	script.end(w, wire.Outcome_OUTCOME_COMPLETED)
	w.pass(15 * time.Second)
	w.connectAll()
	w.pass(time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_COMPLETED)
	if status := w.status(job1); time.Duration(status.Ended-status.ScriptEnded).Round(time.Second) != 9*time.Second {
		t.Errorf("got %v, want its other nodes to end at their limit, 9 s after it", status)
	}
}

func TestAKeptNodeThatWasWrittenOffIsFreeOnlyOnceItsAgentSaysSo(t *testing.T) {
	w, script := stubbornOnTwoAgents(t)
	other := w.fleet.pool.nodes[3].share.row
	w.cut(w.hosts[1])
	w.kill(job1)
	w.pass(time.Minute)
	greeting := &wire.Greeting{Layout: agent.Layout(w.cluster, 2)}
	report := func(greeting *wire.Greeting, phase wire.ShareState_Phase) {
		state := &wire.ShareState{Share: other.Id, Job: other.Job, Nodes: other.Nodes, Phase: phase, Ran: true}
		w.do(func(f *Fleet) { f.Receive(2, &wire.FromAgent{Greeting: greeting, Shares: []*wire.ShareState{state}}) })
	}
	report(greeting, wire.ShareState_PHASE_RUNNING) // Its tasks cannot be killed.
	script.end(w, wire.Outcome_OUTCOME_CANCELLED)
	w.pass(time.Second)
	w.wantNodes(2, 2)
	report(nil, wire.ShareState_PHASE_ENDED)
	w.wantNodes(4, 0)
}

// The second machine's tasks take their grace, and its agent is the later to find the new leader.
func TestTheNodesOfAStoppingRunWaitForEachOtherThroughAFailover(t *testing.T) {
	for _, c := range []struct{ leaderless, awaited time.Duration }{{0, 0}, {0, time.Second}, {4500 * time.Millisecond, time.Second}} {
		w := newWorld(t, newCluster(2, 1, 1))
		actors := withActors(w)
		plot{limit: time.Hour}.begin(w, actors)
		actors[1].grace, actors[1].busy = core.KillGrace, true
		wantFree := func(want int32) {
			t.Helper()
			if free := w.fleet.Free()[0]; free != want {
				t.Errorf("%+v: %d nodes are free, want %d", c, free, want)
			}
		}
		w.pass(time.Second)
		w.kill(job1)
		w.pass(time.Second)
		w.now = w.now.Add(c.leaderless)
		w.failOver()
		w.connect(w.hosts[0])
		w.pass(c.awaited + moment)
		wantFree(0)
		w.connect(w.hosts[1])
		if w.pass(time.Second); c.leaderless == 0 {
			wantFree(0)
		}
		w.pass(4 * time.Second)
		wantFree(2)
	}
}
