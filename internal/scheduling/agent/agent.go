// Package agent is the logic of a node agent, which stands for one real node or
// many simulated ones. It does no I/O.
//
// An agent needs no scheduler to stay safe. It refuses busy nodes, enforces
// start windows, leases, fences and time limits on its own clock, and keeps each
// end until a scheduler has saved it.
package agent

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// An Agent is a core.StateMachine. Its invariants:
//  1. A node has at most one share, and that share has not ended.
//  2. A share is forgotten only on the scheduler's order, so it cannot be started twice.
//  3. Whatever fell due is done before any order is read, so an order cannot undo it.
type Agent struct {
	env        core.Env
	host       string
	scheduler  core.Peer
	greeting   *wire.Greeting
	scripts    Scripts
	copier     Copier
	keep       func(*wire.Progress)
	lastOrders lastOrders

	nodes  map[int32]*node
	named  map[string]*node
	shares map[uint64]*share
	timers timers.Queue
	retest retest
	health health
	preparing
	arbitration

	// What the next report must mention.
	changedShares []*share
	changedNodes  []*node
	clockWanted   bool
}

type node struct {
	index int32
	name  string
	down  bool
	share *share
	readiness
}

// New returns agent number of the cluster, as a fresh incarnation. It adopts the
// scripts of earlier incarnations. Without scripts, it treats a task that has
// one as if it had none.
func New(env core.Env, cluster *site.Cluster, number int, scripts Scripts) *Agent {
	a := &Agent{
		env:       env,
		host:      cluster.HostOf(number),
		scheduler: core.Peer{Group: cluster.Group},
		greeting:  &wire.Greeting{Incarnation: env.Random(), Layout: Layout(cluster, number), Host: cluster.HostOf(number)},
		scripts:   scripts,
		health:    newHealth(cluster),
		preparing: preparing{programs: &cluster.Programs},
		nodes:     map[int32]*node{},
		named:     map[string]*node{},
		shares:    map[uint64]*share{},
	}
	for i, name := range cluster.NodesOf(number) {
		n := &node{index: int32(i), name: name}
		a.nodes[n.index], a.named[name] = n, n
	}
	if scripts != nil {
		a.adopt()
	}
	return a
}

// SetMachine gives the number that tells this machine from one that it has replaced. It comes before any session.
func (a *Agent) SetMachine(number uint64) { a.greeting.Machine = number }

// SetPlace gives the number that tells this agent from a copy of it that runs elsewhere. It comes before any session.
func (a *Agent) SetPlace(number uint64) { a.greeting.Place = number }

// KeepProgress gives its scheduler's, as it was last saved, and what saves it without blocking. It comes before any session.
func (a *Agent) KeepProgress(kept *wire.Progress, keep func(*wire.Progress)) {
	a.greeting.Progress, a.keep = kept, keep
	// After a reboot the clock has begun again, and any of its readings is later than that order.
	a.lastOrders.note(unknownEpoch, min(core.Time(kept.GetOrdered()), a.env.Now()))
}

// SetNoCgroup says whether scripts run without control groups. It comes before any session.
func (a *Agent) SetNoCgroup(none bool) { a.greeting.NoCgroup = none }

// Layout returns a digest of an agent's nodes. A scheduler and an agent that
// agree on it mean the same nodes by the same numbers.
func Layout(cluster *site.Cluster, number int) uint64 {
	digest := fnv.New64a()
	for i, name := range cluster.NodesOf(number) {
		fmt.Fprintln(digest, i, name)
		if slice, class := cluster.SliceOf(i); slice > 0 {
			fmt.Fprintln(digest, class.Slices)
		}
	}
	return digest.Sum64()
}

// Connected sends the inventory.
func (a *Agent) Connected(core.Peer) {
	a.catchUp()
	a.takeReport()
	inventory := &wire.FromAgent{Greeting: a.greeting, LastOrders: a.lastOrders.list(), Troubles: slices.Clone(a.health.unsaved), Reach: a.reach()}
	for _, i := range slices.Sorted(maps.Keys(a.nodes)) {
		if a.nodes[i].down {
			inventory.Down = append(inventory.Down, i)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(a.shares)) {
		s := a.shares[id]
		state := s.snapshot()
		state.Job, state.Nodes, state.Label = s.job, s.nodes, s.order.GetLabel()
		inventory.Shares = append(inventory.Shares, state)
	}
	a.listSteps(inventory)
	a.send(inventory)
}

// Disconnected stops nothing: shares run on without a scheduler. The next session's heartbeats may be those of one that has given them up.
func (a *Agent) Disconnected(core.Peer) {
	for _, s := range a.sharesWithArbiters() {
		a.followHeartbeats(s)
		s.following = false
	}
}

// Receive carries out an order.
func (a *Agent) Receive(_ core.Peer, msg *wire.Message) {
	a.catchUp()
	a.lastOrders.note(msg.GetToAgent().GetEpoch(), a.env.Now())
	switch order := msg.GetToAgent().GetBody().(type) {
	case *wire.ToAgent_Prepare:
		a.prepare(order.Prepare)
	case *wire.ToAgent_ScriptPart:
		a.takePart(order.ScriptPart)
	case *wire.ToAgent_Dismiss:
		a.dismiss(a.own(order.Dismiss.Nodes))
	case *wire.ToAgent_RunEpilogs:
		a.obeyEpilogOrder(order.RunEpilogs)
	case *wire.ToAgent_RenewStageIns:
		a.renewStageIns(order.RenewStageIns)
	case *wire.ToAgent_Arm:
		a.arm(order.Arm)
	case *wire.ToAgent_Start:
		a.saveProgress(a.greeting.Progress)
		a.start(order.Start)
	case *wire.ToAgent_Extend:
		a.extend(order.Extend)
	case *wire.ToAgent_Prolong:
		a.prolong(order.Prolong)
	case *wire.ToAgent_Renew:
		for _, renewal := range order.Renew.Renewals {
			a.renew(renewal)
		}
	case *wire.ToAgent_Poll:
		a.answerPoll(order.Poll)
	case *wire.ToAgent_Kill:
		a.kill(order.Kill)
	case *wire.ToAgent_Forget:
		a.forget(order.Forget)
	case *wire.ToAgent_Roster:
		if s := a.shares[order.Roster.Share]; s != nil && s.scripted && s.state.Phase != wire.ShareState_PHASE_ENDED {
			a.scripts.Introduce(order.Roster)
		}
	case *wire.ToAgent_Signal:
		a.signal(order.Signal)
	case *wire.ToAgent_Visit:
		a.visit(order.Visit)
	case *wire.ToAgent_Copy:
		a.copy(order.Copy)
	case *wire.ToAgent_Cue:
		a.cue(order.Cue)
	case *wire.ToAgent_Knock:
		a.knock(order.Knock)
	case *wire.ToAgent_FindReceipt:
		a.findReceipt(order.FindReceipt)
	case *wire.ToAgent_Check:
		a.checkMachine(order.Check.Launch)
	case *wire.ToAgent_TroublesSaved:
		a.confirm(order.TroublesSaved)
	case *wire.ToAgent_Progress:
		a.saveProgress(order.Progress)
	case *wire.ToAgent_ReadClock:
		a.clockWanted = true
	}
}

// Advance does what is due, and reports all changes in one message.
func (a *Agent) Advance() core.Time {
	a.catchUp()
	if a.clockWanted || a.reachChanged || a.hasSteps() || len(a.changedShares) > 0 || len(a.changedNodes) > 0 || len(a.health.untold) > 0 {
		a.send(a.takeReport())
	}
	return a.timers.Next()
}

// Empty reports whether the agent has no work, not even any that has ended.
func (a *Agent) Empty() bool { return len(a.shares) == 0 }

// SetDown fails or restores simulated nodes, and ignores other agents' nodes.
// A share that loses a node ends. Advance must follow.
func (a *Agent) SetDown(nodeNames []string, down bool) {
	a.catchUp()
	for _, name := range nodeNames {
		n := a.named[name]
		if n == nil || n.down == down {
			continue
		}
		n.down = down
		a.changedNodes = append(a.changedNodes, n)
		if down {
			a.crash(n)
		}
		if down && n.share != nil && !a.shed(n) {
			a.stop(n.share, &wire.KillShare{Share: n.share.state.Share, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE}, "node "+name+" failed")
		}
	}
}

func (a *Agent) catchUp() {
	a.timers.Run(a.env.Now())
	if a.scripts != nil {
		for _, news := range a.scripts.News() {
			a.hear(news)
		}
	}
}

// mention puts a share in the next report.
func (a *Agent) mention(s *share) {
	if !s.changed {
		s.changed = true
		a.changedShares = append(a.changedShares, s)
	}
}

func (a *Agent) takeReport() *wire.FromAgent {
	report := &wire.FromAgent{Troubles: a.health.untold}
	a.health.untold = nil
	if a.reachChanged {
		report.Reach, a.reachChanged = a.reach(), false
	}
	a.tellSteps(report)
	for _, n := range a.changedNodes {
		if n.down {
			report.Down = append(report.Down, n.index)
		} else {
			report.Up = append(report.Up, n.index)
		}
	}
	for _, s := range a.changedShares {
		s.changed = false
		report.Shares = append(report.Shares, s.snapshot())
	}
	a.changedNodes, a.changedShares, a.clockWanted = a.changedNodes[:0], a.changedShares[:0], false
	return report
}

func (a *Agent) send(report *wire.FromAgent) {
	report.Clock = int64(a.env.Now())
	a.env.Send(a.scheduler, &wire.Message{Body: &wire.Message_FromAgent{FromAgent: report}})
}
