package agent_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

var cluster = &site.Cluster{
	Group:  1,
	Nodes:  []site.Node{{Name: "n0", Agent: 1}, {Name: "n1", Agent: 1}, {Name: "n2", Agent: 2}},
	Agents: []site.Agent{{Nodes: []int{0, 1}}, {Nodes: []int{2}}},
}

func seconds(n int) int64 { return int64(time.Duration(n) * time.Second) }

// A rig plays the scheduler of agent 1.
type rig struct {
	*testing.T
	env         *coretest.Env
	agent       *agent.Agent
	incarnation uint64
	states      map[uint64]*wire.ShareState
}

func newRig(t *testing.T, scripts agent.Scripts) *rig {
	r := &rig{T: t, env: coretest.NewEnv(0)}
	r.agent = agent.New(r.env, cluster, 1, scripts)
	r.reconnect()
	return r
}

func (r *rig) reconnect() {
	r.states = map[uint64]*wire.ShareState{}
	r.agent.Connected(core.Peer{Group: 1})
	r.incarnation = r.env.Sent[0].Message.GetFromAgent().Greeting.Incarnation
	r.advance()
}

func (r *rig) advance() core.Time {
	next := r.agent.Advance()
	for _, sent := range r.env.Drain() {
		for _, state := range sent.Message.GetFromAgent().Shares {
			r.states[state.Share] = state
		}
	}
	return next
}

// until lets time pass with the agent awake.
func (r *rig) until(second int) {
	for next := r.advance(); next <= core.Time(seconds(second)); next = r.advance() {
		r.env.Time = next
	}
	r.env.Time = core.Time(seconds(second))
}

func (r *rig) order(order *wire.ToAgent) {
	r.agent.Receive(core.Peer{Group: 1}, &wire.Message{Body: &wire.Message_ToAgent{ToAgent: order}})
	r.advance()
}

// piece may start from second 2 to 6, and would run for a minute.
func (r *rig) piece(share uint64, nodes ...int32) *wire.StartShare {
	return &wire.StartShare{
		Share: share, Job: share, Nodes: nodes, Lease: seconds(20),
		Task:   &wire.Task{Limit: seconds(100), Runtime: seconds(60)},
		Window: &wire.Window{Incarnation: r.incarnation, Opens: seconds(2), Closes: seconds(6)},
	}
}

func (r *rig) start(order *wire.StartShare) {
	r.order(&wire.ToAgent{Body: &wire.ToAgent_Start{Start: order}})
}

func (r *rig) extend(share uint64, lease int64) {
	r.order(&wire.ToAgent{Body: &wire.ToAgent_Extend{Extend: &wire.ExtendShare{Share: share, Lease: lease}}})
}

func (r *rig) forget(share uint64) {
	r.order(&wire.ToAgent{Body: &wire.ToAgent_Forget{Forget: &wire.ForgetShares{Shares: []uint64{share}}}})
}

func (r *rig) wantSeen(want string) {
	r.Helper()
	var seen []string
	for _, w := range r.env.Witnesses {
		what := strings.TrimPrefix(strings.Replace(w.Outcome.String(), "UNSPECIFIED", "STARTED", 1), "OUTCOME_")
		seen = append(seen, fmt.Sprint(w.Nodes, " ", strings.ToLower(what), " ", time.Duration(w.At).Seconds()))
	}
	if got := strings.Join(seen, ", "); got != want {
		r.Errorf("saw %q, want %q", got, want)
	}
}

func (r *rig) wantRefused(share uint64, why string) {
	r.Helper()
	if s := r.states[share]; s.GetOutcome() != wire.Outcome_OUTCOME_NOT_STARTED || !strings.Contains(s.Detail, why) {
		r.Errorf("got %v, want a refusal with %q", s, why)
	}
}

func TestHowRunsEnd(t *testing.T) {
	for want, change := range map[string]func(*wire.StartShare){
		"n0 started 2, n0 killed_alone 22": func(*wire.StartShare) {},
		"n0 started 2, n0 completed 62":    func(o *wire.StartShare) { o.Lease = math.MaxInt64 },
		"n0 started 0, n0 failed 60":       func(o *wire.StartShare) { o.Lease, o.Task.ExitCode = 0, 1 },
		"n0 started 0, n0 completed 100":   func(o *wire.StartShare) { o.Lease, o.Task.Runtime = 0, o.Task.Limit },
		"n0 started 0, n0 timeout 100":     func(o *wire.StartShare) { o.Lease, o.Task.Runtime = 0, math.MaxInt64 },
	} {
		r := newRig(t, nil)
		order := r.piece(1, 0)
		change(order)
		r.start(order)
		r.until(200)
		r.wantSeen(want)
	}
}

func TestRefusals(t *testing.T) {
	r := newRig(t, nil)
	r.start(r.piece(1, 1))
	r.start(r.piece(2, 0, 1))
	r.wantRefused(2, "n1 is busy with job 1")
	r.start(r.piece(3, 2))
	r.wantRefused(3, "another agent")
	stale := r.piece(4, 0)
	stale.Window.Incarnation++
	r.start(stale)
	r.wantRefused(4, "restarted")
	r.agent.SetDown([]string{"n0", "n2"}, true)
	r.start(r.piece(5, 0))
	r.wantRefused(5, "n0 is down")
	r.until(3)
	r.wantSeen("n1 started 2")
}

func TestArmedNodesAreKeptOnlyForAWhile(t *testing.T) {
	r := newRig(t, nil)
	r.order(&wire.ToAgent{Body: &wire.ToAgent_Arm{Arm: &wire.ArmShare{Share: 1, Nodes: []int32{0}, Patience: seconds(3)}}})
	r.start(r.piece(2, 0))
	r.wantRefused(2, "busy")
	r.until(4)
	r.start(r.piece(1, 0))
	r.wantRefused(1, "no order to start")
	r.start(r.piece(3, 0))
	r.wantSeen("n0 started 4")
}

func TestPauseStartsNothingLateAndRevivesNoLease(t *testing.T) {
	r := newRig(t, nil)
	r.start(r.piece(1, 0))
	r.until(3)
	late := r.piece(2, 1)
	late.Window.Opens = seconds(5)
	r.start(late)
	r.env.Time = core.Time(seconds(50))
	r.extend(1, seconds(90))
	r.wantRefused(2, agent.TooLate)
	r.wantSeen("n0 started 2, n0 killed_alone 22")
}

func TestEndIsKeptUntilForgottenSoNothingRunsTwice(t *testing.T) {
	r := newRig(t, nil)
	order := r.piece(1, 0)
	order.Task.Runtime = seconds(1)
	r.start(order)
	r.forget(1)
	r.until(4)
	r.reconnect()
	r.start(order)
	r.wantSeen("n0 started 2, n0 completed 3")
	r.forget(1)
	if r.reconnect(); len(r.states) > 0 {
		t.Errorf("the inventory still has %v", r.states)
	}
}

// watchdogs is a Scripts that records its calls, and says what the test tells it to.
type watchdogs struct {
	agent.Scripts
	adopted []*wire.StartShare
	news    []*wire.ShareState
	calls   []string
}

func (w *watchdogs) Adopt() []*wire.StartShare                          { return w.adopted }
func (w *watchdogs) Start(*wire.StartShare)                             { w.calls = append(w.calls, "start") }
func (w *watchdogs) Extend(*wire.ExtendShare)                           { w.calls = append(w.calls, "extend") }
func (w *watchdogs) Kill(*wire.KillShare)                               { w.calls = append(w.calls, "kill") }
func (w *watchdogs) Renew(*wire.Renewal)                                { w.calls = append(w.calls, "renew") }
func (w *watchdogs) Signal(*wire.SignalShare)                           {}
func (w *watchdogs) Check(_ *wire.StartShare, done func(*wire.Checked)) { done(&wire.Checked{}) }
func (w *watchdogs) Cue(*wire.CueShare)                                 {}
func (w *watchdogs) Introduce(*wire.Roster)                             { w.calls = append(w.calls, "introduce") }
func (w *watchdogs) Forget(uint64)                                      { w.calls = append(w.calls, "forget") }

func (w *watchdogs) News() (news []*wire.ShareState) {
	news, w.news = w.news, nil
	return news
}

func TestOnlyTheWatchdogSpeaksForAScript(t *testing.T) {
	dogs := &watchdogs{}
	r := newRig(t, dogs)
	order := r.piece(1, 0)
	order.Task.Script = &tuttiv1.Script{Text: "true"}
	r.start(order)
	r.until(3)
	dogs.news = []*wire.ShareState{{Share: 1, Ran: true, Started: seconds(2), Lease: seconds(20)}}
	r.extend(1, seconds(40))
	if got := r.states[1].Lease; got != seconds(20) {
		t.Errorf("it acknowledged %v for its watchdog", time.Duration(got))
	}
	r.order(&wire.ToAgent{Body: &wire.ToAgent_Kill{Kill: &wire.KillShare{Share: 1, Outcome: wire.Outcome_OUTCOME_CANCELLED}}})
	r.until(500)
	r.start(r.piece(2, 0))
	r.wantRefused(2, "busy")
	dogs.news = []*wire.ShareState{{
		Share: 1, Phase: wire.ShareState_PHASE_ENDED, Ran: true, Ended: seconds(499), Outcome: wire.Outcome_OUTCOME_CANCELLED,
	}}
	r.forget(1)
	r.wantSeen("n0 started 2, n0 cancelled 499")
	if want := []string{"start", "extend", "kill", "forget"}; !slices.Equal(dogs.calls, want) {
		t.Errorf("the calls were %v, want %v", dogs.calls, want)
	}
}

func TestAdoptedScriptsKeepTheirNodesAndTheirEnds(t *testing.T) {
	r := newRig(t, &watchdogs{
		adopted: []*wire.StartShare{{Share: 1, Job: 1, Nodes: []int32{0}}, {Share: 2, Job: 2, Nodes: []int32{0}}},
		news: []*wire.ShareState{
			{Share: 1, Ran: true},
			{Share: 2, Ran: true, Phase: wire.ShareState_PHASE_ENDED, Outcome: wire.Outcome_OUTCOME_FAILED, ExitCode: 9},
		},
	})
	if r.states[1].GetPhase() != wire.ShareState_PHASE_RUNNING || r.states[2].GetExitCode() != 9 {
		t.Errorf("the inventory is %v", r.states)
	}
	r.start(r.piece(3, 0))
	r.wantRefused(3, "busy with job 1")
}

func TestARestartedAgentStillTellsWhenItWasLastToldToStartAShare(t *testing.T) {
	r, kept := newRig(t, nil), &wire.Progress{}
	r.agent.KeepProgress(kept, func(p *wire.Progress) { kept = p })
	r.until(3)
	r.start(r.piece(1, 0))
	for now, want := range map[int]int{50: 3, 2: 2} { // The second follows a reboot.
		env := coretest.NewEnv(0)
		env.Time = core.Time(seconds(now))
		next := agent.New(env, cluster, 1, nil)
		next.KeepProgress(kept, func(*wire.Progress) {})
		next.Connected(core.Peer{Group: 1})
		if told := env.Sent[0].Message.GetFromAgent().LastOrders; len(told) != 1 || told[0].At != seconds(want) || told[0].Epoch == 0 {
			t.Errorf("at second %d it tells of %v", now, told)
		}
	}
}
