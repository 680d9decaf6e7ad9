package relay

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// triesBeforeDetour is how many relays fail to carry a segment before the leader suspects its own links.
const triesBeforeDetour = 2

// HubConfig describes a leader.
type HubConfig struct {
	Cluster  *site.Cluster
	Term     uint64
	Network  Network
	Sessions Sessions
	// Suspect is told of a relay that leaves the leader unanswered.
	Suspect func(relay core.Addr)
	// Confirmed reports whether beats may renew short fences now.
	Confirmed func() bool
}

// A Hub is a leader's end of its relays, for one term.
//
// In each batch, its host calls Deliver for what has come, then Expire, then Carry for
// each segment to be sent, then Flush.
type Hub struct {
	HubConfig
	blocks []*block
	// agents is indexed by number. It is apart from the sessions so that a beat touches little memory.
	agents []agent
	// visits has a timer for each block that has a beat.
	visits timers.Queue
	lanes  [2]lane
	load   gauge
	begun  core.Time
	// dropped counts the sessions that this batch has ended.
	dropped int

	// bundles has what each relay is to be sent, and bundled lists those relays in order.
	bundles map[int][]*wire.Parcel
	bundled []int
}

type standing uint8

const (
	awaited standing = iota // it has yet to answer this leader
	absent
	queued  // it has answered, and is to be greeted
	greeted // its session is being opened
	present
)

type agent struct {
	standing standing
	// slow says that its last greeting was not prompt.
	slow bool
	// via is the relay by which it was last heard, which may be itself, or zero.
	via int32
	// since is when its standing last changed, and answered the time of the last beat that it answered.
	since, answered core.Time
	// proof and received are as in a Receipt.
	proof    core.Time
	received uint64
}

// NewHub returns a hub. If the cluster is relayed it calls for every agent at the first
// Expire, and otherwise only for the blocks that call it.
func NewHub(config HubConfig) *Hub {
	h := &Hub{
		HubConfig: config, agents: make([]agent, len(config.Cluster.Agents)+1),
		begun: config.Network.Mono(), bundles: map[int][]*wire.Parcel{},
	}
	h.load = newGauge(len(config.Cluster.Agents), h.begun)
	widest := min(mostWindow, max(leastWindow, len(config.Cluster.Agents)))
	h.lanes[0] = lane{window: widest, most: widest}
	h.lanes[1] = h.lanes[0]
	for _, layout := range config.Cluster.Blocks() {
		b := &block{Block: layout, home: layout.Relays[0], heard: h.begun}
		b.onVisit = func() { h.visit(b) }
		h.blocks = append(h.blocks, b)
		if config.Cluster.Relayed() {
			h.wake(b)
		}
	}
	return h
}

func (h *Hub) blockOf(agent int) *block { return h.blocks[(agent-1)/h.Cluster.BlockSize()] }

func (h *Hub) addr(agent int) core.Addr { return agentAddr(h.Cluster.Group, agent) }

// Patience returns how long it takes to be sure that an answer is overdue. It grows
// with the load, so that a leader which is behind does not add to its own work.
func (h *Hub) Patience() time.Duration { return h.load.patience(h.Network.Mono()) }

// Proof returns the latest time at which an agent was alive and in session, or zero.
func (h *Hub) Proof(agent int) core.Time { return h.agents[agent].proof }

// Present reports whether an agent has a session through the hub.
func (h *Hub) Present(agent int) bool { return h.agents[agent].standing == present }

// Closed says that an agent's session has ended.
func (h *Hub) Closed(agent int) {
	if a := &h.agents[agent]; a.standing == present {
		h.stand(a, absent)
	}
}

// Deliver takes what has come from an agent of the cluster.
func (h *Hub) Deliver(from int, r *wire.Relayed) {
	if from < 1 || from >= len(h.agents) {
		return
	}
	b := h.blockOf(from)
	first, last := from, from
	if b.IsRelay(from) {
		first, last, b.heard = b.First, b.Last, h.Network.Mono()
	}
	carries := func(agent uint32) bool { return first <= int(agent) && int(agent) <= last }
	for _, answers := range r.Answers {
		h.hearAnswers(b, from, answers, carries)
	}
	for _, parcel := range r.Parcels {
		if carries(parcel.Agent) && parcel.Segment != nil {
			h.take(int(parcel.Agent), from, parcel.Segment)
		}
	}
	var callers []uint32
	for _, caller := range r.Callers {
		if carries(caller) {
			callers = append(callers, caller)
		}
	}
	h.answerCalls(b, from, callers)
}

func (h *Hub) take(number, via int, segment *wire.Segment) {
	receipt := h.Sessions.Take(h.addr(number), segment)
	a := &h.agents[number]
	if receipt.Fresh {
		a.via = int32(via)
		h.load.heardSegment()
	}
	if receipt.Proof != 0 {
		a.proof, a.received = max(a.proof, receipt.Proof), receipt.Received
		if a.standing != present {
			h.stand(a, present)
		}
	}
}

func (h *Hub) stand(a *agent, s standing) {
	now := h.Network.Mono()
	if a.standing == greeted {
		prompt := s == present && now.Sub(a.since) < promptGreeting
		h.laneOf(a).finish(prompt)
		a.slow = !prompt
	}
	if s == greeted {
		h.laneOf(a).open++
	}
	a.standing, a.since = s, now
}

// Carry queues a segment for an agent. Each try that has gone unanswered moves on to another relay,
// and after the last to the agent itself.
func (h *Hub) Carry(to core.Addr, segment *wire.Segment, tries int) {
	if tries > 0 {
		earned := h.load.takeRepeat(h.Network.Mono())
		if !earned {
			return
		}
	}
	via := int(h.agents[to.Agent].via)
	if tries >= triesBeforeDetour {
		h.Suspect(h.addr(via))
	}
	relays := h.blockOf(to.Agent).Relays
	if places := tries % (len(relays) + 1); places < len(relays) {
		via = after(relays, via, places)
	} else {
		via = to.Agent
	}
	bundle, listed := h.bundles[via]
	if !listed {
		h.bundled = append(h.bundled, via)
	}
	if len(bundle) == mostParcels {
		h.Network.Send(h.addr(via), wrap(&wire.Relayed{Parcels: bundle}))
		bundle = nil
	}
	h.bundles[via] = append(bundle, &wire.Parcel{Agent: uint32(to.Agent), Segment: segment})
}

// Expire sends the beats that are due, and ends the sessions whose time is up. It leaves
// some for the next batch if there are many, and Behind then reports so.
func (h *Hub) Expire() {
	h.dropped = 0
	h.visits.Run(h.Network.Mono())
	h.greet(&h.lanes[0])
	h.greet(&h.lanes[1])
}

// Behind reports whether sessions are still open whose time is up.
func (h *Hub) Behind() bool { return h.dropped >= dropsPerBatch }

// Flush sends what Carry has queued, and returns when the next Expire is due.
func (h *Hub) Flush() core.Time {
	for _, via := range h.bundled {
		h.Network.Send(h.addr(via), wrap(&wire.Relayed{Parcels: h.bundles[via]}))
	}
	clear(h.bundles)
	h.bundled = h.bundled[:0]
	return min(h.visits.Next(), h.nextGreeting(&h.lanes[0]), h.nextGreeting(&h.lanes[1]))
}
