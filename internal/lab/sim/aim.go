package sim

import (
	"cmp"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/detour"
)

// A Step is a point in the protocol, known by the message that marks it.
type Step string

// The steps. Those between the parent and a child come first.
const (
	Quote     Step = "quote"
	Hold      Step = "hold"
	Move      Step = "move"
	Held      Step = "held"
	Commit    Step = "commit"
	Committed Step = "committed"
	Ready     Step = "ready"
	Go        Step = "go"
	Started   Step = "started"
	Lease     Step = "lease"
	Release   Step = "release"

	// These are a child's orders to an agent, and an agent's word that a run has ended.
	Arm        Step = "arm"
	AgentGo    Step = "agent go"
	AgentLease Step = "agent lease"
	AgentKill  Step = "agent kill"
	RunEnded   Step = "run ended"

	// Reply is an answer to a client.
	Reply Step = "reply"
)

// Steps lists every step.
var Steps = []Step{
	Quote, Hold, Move, Held, Commit, Committed, Ready, Go, Started, Lease, Release,
	Arm, AgentGo, AgentLease, AgentKill, RunEnded, Reply,
}

// A Sighting is a message as it leaves its sender. A message that is sent again
// is seen again. A Reply has only a sender.
type Sighting struct {
	From, To core.Addr
	// Step is empty for a message that marks none.
	Step    Step
	Message *wire.Message
	// Relay is the agent to which it is handed on its way, if any. That may be its own agent.
	Relay core.Addr
}

// sightings returns the messages that begin their way in an envelope.
func (p *process) sightings(receiver *process, envelope *wire.Envelope) (seen []Sighting) {
	from, to := p.addr, receiver.addr
	if d := envelope.GetDetour(); d != nil {
		from, to = detour.Ends(d)
		from, to, envelope = global(p.facility, from), global(p.facility, to), d.Envelope
	}
	see := func(segment *wire.Segment, way Sighting) {
		for _, way.Message = range segment.GetMessages() {
			way.Step = stepOf(way.Message)
			seen = append(seen, way)
		}
	}
	see(envelope.GetSegment(), Sighting{From: from, To: to})
	relayed := envelope.GetRelayed()
	for _, parcel := range relayed.GetParcels() {
		agent := core.Addr{Peer: core.Peer{Group: from.Group, Agent: int(parcel.Agent)}}
		switch {
		case from.Agent == 0:
			see(parcel.Segment, Sighting{From: from, To: agent, Relay: to})
		case relayed.Up:
			see(parcel.Segment, Sighting{From: from, To: core.Addr{Peer: core.Peer{Group: from.Group}, Replica: int(relayed.Replica)}, Relay: to})
		case to.Agent == 0 && from == agent:
			see(parcel.Segment, Sighting{From: from, To: to, Relay: from})
		}
	}
	return seen
}

// Watch shows watcher every message, in full mode. If it returns true, the
// envelope is lost. It runs inside the sender, so it must act through At.
func (s *Sim) Watch(watcher func(Sighting) (lose bool)) { s.watchers = append(s.watchers, watcher) }

// On calls then once, just after the next message that marks the step has left
// its sender. It still arrives if then kills the sender, but not if then cuts
// its path or kills its receiver.
func (s *Sim) On(step Step, then func(Sighting)) {
	waiting := true
	s.Watch(func(seen Sighting) bool {
		if waiting && seen.Step == step {
			waiting = false
			s.at(s.now, func() { then(seen) })
		}
		return false
	})
}

func (s *Sim) show(seen Sighting) (lose bool) {
	for _, watcher := range s.watchers {
		lose = watcher(seen) || lose
	}
	return lose
}

func stepOf(msg *wire.Message) Step {
	switch body := msg.Body.(type) {
	case *wire.Message_ToChild:
		return stepToChild(body.ToChild)
	case *wire.Message_ToParent:
		return stepToParent(body.ToParent)
	case *wire.Message_ToAgent:
		return stepToAgent(body.ToAgent)
	case *wire.Message_ToPartner:
		return cmp.Or(stepToChild(body.ToPartner.GetOrder().GetOrder()), stepToParent(body.ToPartner.GetNews().GetNews()))
	}
	for _, share := range msg.GetFromAgent().GetShares() {
		if share.Ran && share.Phase == wire.ShareState_PHASE_ENDED {
			return RunEnded
		}
	}
	return ""
}

func stepToChild(msg *wire.ToChild) Step {
	switch body := msg.GetBody().(type) {
	case *wire.ToChild_Hold:
		if len(body.Hold.Tasks) == 0 {
			return Move
		}
		return Hold
	case *wire.ToChild_Commit:
		return Commit
	case *wire.ToChild_Go:
		return Go
	case *wire.ToChild_Extend:
		return Lease
	case *wire.ToChild_Release:
		return Release
	}
	return ""
}

func stepToParent(msg *wire.ToParent) Step {
	report := msg.GetReport()
	switch {
	case msg.GetQuote() != nil:
		return Quote
	case msg.GetHeld() != nil:
		return Held
	case report.GetPhase() == wire.Phase_PHASE_COMMITTED:
		return Committed
	case report.GetPhase() == wire.Phase_PHASE_READY:
		return Ready
	case report.GetPhase() == wire.Phase_PHASE_GOING && len(report.Pieces) > 0 && report.Pieces[0].Started != 0:
		return Started
	}
	return ""
}

func stepToAgent(msg *wire.ToAgent) Step {
	switch {
	case msg.GetArm() != nil:
		return Arm
	case msg.GetStart().GetLease() != 0:
		return AgentGo
	case msg.GetExtend() != nil:
		return AgentLease
	case msg.GetKill() != nil:
		return AgentKill
	}
	return ""
}
