// Package pilot is the logic of the Slurm job that runs one piece for a bridge. It does no I/O.
//
// A pilot is an agent with one share. So it starts its piece within the window or never,
// and stops it at its lease or limit, whatever becomes of the bridge.
package pilot

import (
	"cmp"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

const (
	// CallPeriod is the longest time between two calls.
	CallPeriod = 500 * time.Millisecond
	// Patience is how long a pilot keeps its nodes with nothing to run and no answer.
	Patience = 20 * time.Second
	// firstPatience takes its place until the first answer, since Slurm may start a pilot
	// long after its bridge has died.
	firstPatience = 6 * time.Second

	share = 1
)

// Env is a pilot's view of the world. It has no sessions, so Send is not used.
type Env interface {
	core.Env
	// Call sends the bridge a call, or loses it.
	Call(call *wire.PilotCall)
	// Ready reports whether every node of the job has answered lately.
	Ready() bool
	// Missing returns the one that has been silent for longest, or "" if none is.
	Missing() (node string, lastWord core.Time)
	// Swept reports whether every node was found empty after the script's end.
	Swept() bool
	// Findings returns what is known of the share's end, once that has come.
	Findings() *wire.Findings
	// Enquire asks Slurm about the job. Pilot.Affirm follows later, if it runs on.
	Enquire()
	// Stage runs a job's prepare command on every node. Pilot.Staged or Pilot.Fail follows later.
	Stage(job *wire.StartShare)
	// File submits a receipt, unless Slurm has it already. Pilot.Filed follows later.
	File(receipt *wire.PilotReceipt)
}

// A Pilot is called from one goroutine.
type Pilot struct {
	env   Env
	agent *agent.Agent
	arm   *wire.ArmShare
	// next is the next call, but for its clock, and due is when it is to be made.
	next *wire.PilotCall
	due  core.Time
	// answered is when the bridge last answered, and leaveAt when the pilot stops waiting for that.
	answered, leaveAt core.Time
	// opens is T by its own clock, or zero before go.
	opens   core.Time
	attempt uint32
	receipt receipt
	// task is what has come ahead of its encoded one.
	task []byte
	// affirmed is when the piece was last known to be wanted, and enquired when Slurm was last asked.
	affirmed, enquired core.Time
	// failure is why the pilot cannot come to its gate, if it cannot.
	failure   string
	dismissed bool
}

// New returns the pilot on a job's first node. Scripts may be nil, as for [agent.New].
func New(env Env, ticket *wire.PilotTicket, node string, scripts agent.Scripts) *Pilot {
	p := &Pilot{
		env: env, next: &wire.PilotCall{Token: ticket.Token}, leaveAt: env.Now().Add(firstPatience),
		arm: &wire.ArmShare{Share: share, Job: ticket.Job, Nodes: []int32{0}, Patience: int64(firstPatience), WantsPort: ticket.HasScript},
	}
	cluster := &site.Cluster{Nodes: []site.Node{{Name: node, Agent: 1}}, Agents: []site.Agent{{Host: node, Nodes: []int{0}}}}
	p.agent = agent.New(agentEnv{env, p}, cluster, 1, scripts)
	p.agent.Connected(core.Peer{})
	p.order(&wire.ToAgent{Body: &wire.ToAgent_Arm{Arm: p.arm}})
	p.agent.Advance()
	return p
}

// agentEnv gives the pilot what its agent sends.
type agentEnv struct {
	core.Env
	pilot *Pilot
}

func (e agentEnv) Send(_ core.Peer, msg *wire.Message) {
	p, report := e.pilot, msg.GetFromAgent()
	p.next.Incarnation = cmp.Or(report.GetGreeting().GetIncarnation(), p.next.Incarnation)
	for _, state := range report.Shares {
		if state.Phase != p.next.Share.GetPhase() || state.Lease != p.next.Share.GetLease() || state.Ready != p.next.Share.GetReady() || state.Wish != p.next.Share.GetWish() {
			p.due = 0
		}
		state.Detail = cmp.Or(p.failure, state.Detail)
		p.next.Share = state
		if state.Phase == wire.ShareState_PHASE_ENDED && p.next.Findings == nil {
			p.next.Findings = p.env.Findings()
		}
	}
}

func (p *Pilot) order(order *wire.ToAgent) {
	p.agent.Receive(core.Peer{}, &wire.Message{Body: &wire.Message_ToAgent{ToAgent: order}})
}

// Obey takes the bridge's answer to any call, once Unpack has. Advance must follow.
func (p *Pilot) Obey(orders *wire.PilotOrders) {
	p.answered = p.env.Now()
	p.leaveAt, p.arm.Patience = p.answered.Add(Patience), int64(Patience)
	switch {
	case orders.Dismissed:
		p.dismissed, p.receipt.asked = true, orders.Receipt
		p.Stop(wire.Outcome_OUTCOME_KILLED_ALONE)
	case orders.Kill != wire.Outcome_OUTCOME_UNSPECIFIED:
		p.stop(orders.Kill, orders.Deferred)
	case orders.Start != nil && p.next.Lease == 0:
		start := orders.Start
		start.Share, start.Nodes, start.Fence, p.affirmed = share, p.arm.Nodes, int64(p.answered.Add(FenceTime)), p.answered
		p.next.Lease, p.due, p.opens, p.attempt = start.Lease, 0, core.Time(start.Window.Opens), start.Attempt
		p.order(&wire.ToAgent{Body: &wire.ToAgent_Start{Start: start}})
	case orders.Stage != nil && p.next.Staging == nil:
		p.next.Staging, p.due = &wire.Staging{}, 0
		p.env.Stage(orders.Stage)
	case orders.Alert && !p.next.Alerted:
		p.next.Alerted, p.due = true, 0
		p.order(&wire.ToAgent{Body: &wire.ToAgent_Arm{Arm: p.arm}})
	case jobspec.RevisionOf(orders.Places) > p.next.Places:
		p.next.Places, p.due = jobspec.RevisionOf(orders.Places), 0
		p.order(&wire.ToAgent{Body: &wire.ToAgent_Roster{Roster: &wire.Roster{Share: share, Places: orders.Places}}})
	case orders.Begin && !p.next.Cued:
		p.next.Cued, p.due = true, 0
		p.order(&wire.ToAgent{Body: &wire.ToAgent_Cue{Cue: &wire.CueShare{Share: share, Begin: true}}})
	case orders.Signals.GetCount() > p.next.Signals:
		p.next.Signals, p.due = orders.Signals.Count, 0
		p.order(&wire.ToAgent{Body: &wire.ToAgent_Signal{Signal: &wire.SignalShare{Share: share, Signals: orders.Signals}}})
	case orders.Lease > p.next.Lease && p.next.Lease != 0:
		p.next.Lease, p.due = orders.Lease, 0
		p.order(&wire.ToAgent{Body: &wire.ToAgent_Extend{Extend: &wire.ExtendShare{Share: share, Lease: orders.Lease}}})
	case p.next.Lease == 0:
		p.order(&wire.ToAgent{Body: &wire.ToAgent_Arm{Arm: p.arm}})
	}
	for _, visit := range orders.Visits {
		p.order(&wire.ToAgent{Body: &wire.ToAgent_Visit{Visit: visit}})
	}
	p.Affirm(p.answered)
}

// Stop ends the piece, or keeps it from starting. Advance must follow.
func (p *Pilot) Stop(outcome wire.Outcome) { p.stop(outcome, false) }

func (p *Pilot) stop(outcome wire.Outcome, deferred bool) {
	if w := p.next; w.Kill == wire.Outcome_OUTCOME_UNSPECIFIED || !w.Terminated && !deferred {
		w.Kill, w.Terminated, p.due = cmp.Or(w.Kill, outcome), !deferred, 0
		p.order(&wire.ToAgent{Body: &wire.ToAgent_Kill{Kill: &wire.KillShare{Share: share, Outcome: w.Kill, Deferred: deferred}}})
	}
}

// Terminate is Stop for a job that Slurm is ending. Before go it has nothing to tell.
func (p *Pilot) Terminate() {
	p.dismissed = p.dismissed || p.next.Lease == 0
	p.Stop(wire.Outcome_OUTCOME_NODE_FAILURE)
}

// Fail gives up a piece that has not had go. Advance must follow.
func (p *Pilot) Fail(why string) {
	if p.next.Lease == 0 {
		p.failure = why
		p.Stop(wire.Outcome_OUTCOME_NOT_STARTED)
	}
}

// Staged takes the result of Env.Stage, which is "" if all went well. Advance must follow.
func (p *Pilot) Staged(trouble string) {
	p.next.Staging, p.due = &wire.Staging{Over: true, Trouble: trouble}, 0
}

// Recall has the next Advance make a call, as for a new connection.
func (p *Pilot) Recall() { p.due = 0 }

// Advance does what is due, and returns when there will be more.
func (p *Pilot) Advance() core.Time {
	next, now, w := p.agent.Advance(), p.env.Now(), p.next
	if ready := p.env.Ready(); now >= p.due || ready != w.Ready {
		w.Ready, p.due = ready, now.Add(CallPeriod)
		missing, lastWord := p.env.Missing()
		p.env.Call(&wire.PilotCall{
			Token: w.Token, Incarnation: w.Incarnation, Clock: int64(now), Ready: ready, Missing: missing, LastWord: int64(lastWord), Places: w.Places,
			Share: w.Share, Swept: p.env.Swept(), Lease: w.Lease, Kill: w.Kill, Signals: w.Signals, Alerted: w.Alerted, Findings: w.Findings,
			Cued: w.Cued, Terminated: w.Terminated, Staging: w.Staging, Briefed: w.Briefed,
		})
	}
	p.enquire()
	return min(next, p.due, p.advanceReceipt())
}

// Done reports whether the job should exit, and with what code.
func (p *Pilot) Done() (code int32, done bool) {
	state := p.next.Share
	if state.GetPhase() != wire.ShareState_PHASE_ENDED {
		return 0, false
	}
	told := p.dismissed || p.receipt.kept
	return exitCode(state, p.next.Findings, told), (told || p.env.Now() >= p.leaveAt) && !p.owesReceipt()
}
