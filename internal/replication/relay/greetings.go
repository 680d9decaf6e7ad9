package relay

import (
	"time"

	"tutti/internal/contract/core"
)

// A new leader, or one whose network has mended, finds all its agents without a session.
// It greets only as many as are getting through, so that opening sessions cannot keep it
// too busy to hold them open.
const (
	greetingsPerBatch = 1024
	// The window bounds the greetings that are open. It gains a place for each that is
	// over within promptGreeting, and loses one for each that is not.
	leastWindow    = 16
	mostWindow     = 8192
	promptGreeting = time.Second
	// A greeting keeps its place for this many times the hub's patience.
	greetingPatience = 3
)

// A lane is a queue of greetings with a window of its own. An agent whose last greeting was not
// prompt takes the second lane, or a sick rack would close the window for everybody and then fill it.
type lane struct {
	// waiting lists the agents that are queued, and sent those that were greeted, oldest first.
	waiting []int
	sent    []greeting
	// open counts the agents that are greeted.
	open, window int
	// most is the widest that the window gets.
	most int
}

// finish takes a greeting that has succeeded, or been given up.
func (g *lane) finish(prompt bool) {
	g.open--
	if prompt {
		g.window = min(g.window+1, g.most)
	} else {
		g.window = max(g.window-1, leastWindow)
	}
}

func (h *Hub) laneOf(a *agent) *lane {
	if a.slow {
		return &h.lanes[1]
	}
	return &h.lanes[0]
}

type greeting struct {
	agent int
	at    core.Time
}

// enqueue notes an agent that has answered by some relay, and has no session.
func (h *Hub) enqueue(number, via int) {
	a := &h.agents[number]
	if a.standing == present {
		h.Sessions.Drop(h.addr(number).Peer)
	}
	if a.standing == awaited || a.standing == absent {
		a.via = int32(via)
		h.stand(a, queued)
		g := h.laneOf(a)
		g.waiting = append(g.waiting, number)
	}
}

func (h *Hub) greet(g *lane) {
	now := h.Network.Mono()
	for ; len(g.sent) > 0; g.sent = g.sent[1:] {
		oldest := g.sent[0]
		if a := &h.agents[oldest.agent]; a.standing == greeted && a.since == oldest.at {
			if now < h.overdue(oldest) {
				break
			}
			// Beats by every way now look for it.
			h.stand(a, awaited)
		}
	}
	for range min(len(g.waiting), greetingsPerBatch, g.window-g.open) {
		number := g.waiting[0]
		g.waiting = g.waiting[1:]
		if a := &h.agents[number]; a.standing == queued {
			h.stand(a, greeted)
			g.sent = append(g.sent, greeting{number, a.since})
			h.Sessions.Greet(h.addr(number).Peer)
		}
	}
}

func (h *Hub) overdue(g greeting) core.Time {
	return g.at.Add(min(greetingPatience*h.Patience(), Timeout))
}

func (h *Hub) nextGreeting(g *lane) core.Time {
	switch {
	case len(g.waiting) > 0 && g.open < g.window:
		return h.Network.Mono()
	case len(g.sent) > 0:
		return h.overdue(g.sent[0])
	}
	return core.Never
}
