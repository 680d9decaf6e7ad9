package session

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/detour"
)

// agentHost is the process around an agent's state machine, and that state machine's Env.
type agentHost struct {
	core.World
	peer         core.Peer
	router       *detour.Router
	table        *Table
	stateMachine core.StateMachine
}

// NewAgentHost returns the process of a cluster's agent. It calls newStateMachine once.
func NewAgentHost(world core.World, s *site.Site, group, number int, newStateMachine func(core.AgentEnv) core.StateMachine) core.Process {
	h := &agentHost{World: world, peer: core.Peer{Group: group, Agent: number}}
	addr := core.Addr{Peer: h.peer}
	h.router = detour.New(world, s, addr)
	h.table = NewTable(Config{Site: s, Addr: addr, World: h.router, Handler: h, Suspect: h.router.Suspect})
	h.stateMachine = newStateMachine(h)
	return h
}

func (h *agentHost) Deliver(from core.Addr, envelope *wire.Envelope) {
	from, envelope = h.router.Receive(from, envelope)
	if segment := envelope.GetSegment(); segment != nil {
		h.table.Deliver(from, segment)
	} else if relayed := envelope.GetRelayed(); relayed != nil {
		h.table.DeliverRelayed(from, relayed)
	} else if neighbour, ok := h.stateMachine.(core.Neighbour); ok && envelope.GetVouch() != nil && from.Agent != 0 && from.Group == h.peer.Group {
		neighbour.HearNeighbour(from.Agent, envelope.GetVouch())
	}
}

func (h *agentHost) Advance() (core.Time, error) {
	h.table.Expire()
	next := h.stateMachine.Advance()
	return min(next, h.table.Flush()), nil
}

func (h *agentHost) Connected(peer core.Peer)                  { h.stateMachine.Connected(peer) }
func (h *agentHost) Receive(peer core.Peer, msg *wire.Message) { h.stateMachine.Receive(peer, msg) }
func (h *agentHost) Disconnected(peer core.Peer)               { h.stateMachine.Disconnected(peer) }

func (h *agentHost) Now() core.Time { return h.Mono() }

func (h *agentHost) Send(peer core.Peer, msg *wire.Message) { h.table.Session(peer).Send(msg) }

func (h *agentHost) Tell(agent int, vouch *wire.Vouch) {
	h.World.Send(core.Addr{Peer: core.Peer{Group: h.peer.Group, Agent: agent}}, &wire.Envelope{Body: &wire.Envelope_Vouch{Vouch: vouch}})
}

func (h *agentHost) LastHeartbeat() core.Time { return h.table.lastHeartbeat() }

func (h *agentHost) Witness(w *wire.Witness) {
	w.At += int64(h.Truth())
	w.Group, w.Agent = int32(h.peer.Group), int32(h.peer.Agent)
	h.World.Witness(w)
}
