package child

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// A partState says what the parent has heard of a part, and so whether the part
// keeps nodes free. A part that reserved nodes while its partners were not ready
// would strand them.
type partState int

const (
	// watching nudges when asking is worthwhile.
	watching partState = iota
	// offered has just nudged, and keeps its start for the parent to ask about.
	offered
	// asked awaits a quote.
	asked
	// pinned has been quoted, and keeps the quoted start for the Hold.
	pinned
	// deferred has just been put off. It is like watching but does not nudge yet,
	// which bounds how often a workflow is asked about.
	deferred
	// ripe waits for its partners, and keeps nothing free.
	ripe
	// resting is like ripe, but goes back to watching after a while.
	resting
)

const (
	// keepFor is how long an offered or pinned part waits for the parent.
	keepFor = time.Second
	// apartRest is how long a part rests when the quotes had no start in common.
	apartRest = 30 * time.Second
	// A part is wide if it needs 1/wideShare of the nodes that can serve it.
	wideShare = 64
)

// A part is a workflow's place in this cluster's queue. It keeps that place with
// its hold, at the head of its owner's jobs, until the hold is armed.
type part struct {
	entry
	spec  *wire.Part
	wide  bool
	hold  *hold
	state partState
	timer timers.Timer
	// session is the parent's session that last mentioned the part.
	session uint64

	// apart is set once quotes have had no start in common. A gap within the
	// horizon has then proved too little, and is no longer worth a nudge.
	apart bool

	ask *wire.Ask
	// firm stops ordinary jobs from starting while the part is pinned.
	firm bool
	pin  []span
	// view is the plan at the part's rank when it was quoted, if the part has a
	// choice of classes.
	view *plan.Timeline
}

func (c *Child) newPart(spec *wire.Part) *part {
	limit := time.Duration(spec.Limit)
	pt := &part{spec: spec}
	pt.part, pt.Value = pt, &pt.entry
	pt.request = c.requestFor(spec.Pieces, core.Time(spec.Begin).Add(-core.ArmLead), int64(core.HoldLength(limit)))
	pt.ID, pt.Priority, pt.Submitted = spec.Job, spec.Priority, core.Time(spec.Submitted)
	pt.Cost, pt.Owner = fairshare.Cost(pt.nodes, limit), c.tree.Member(spec.Account, spec.User)
	var share float64
	for _, need := range pt.needs {
		eligible := 0
		for _, class := range need.Classes {
			eligible += c.cluster.Classes[class].Count
		}
		share += float64(need.Nodes) / float64(eligible)
	}
	pt.wide = share*wideShare >= 1
	return pt
}

// inLine reports whether the part is waiting for this cluster, and not for others.
func (pt *part) inLine() bool {
	return pt.hold == nil && (pt.state == watching || pt.state == deferred || pt.state == offered)
}

// reserves reports whether a waiting part keeps a reserved start. A wide one does,
// so that nodes drain for it as they would for an ordinary job. A narrow one needs
// no draining, and would only keep gaps from workflows whose partners are ready.
func (pt *part) reserves() bool { return pt.inLine() && (pt.wide || pt.state == offered) }

// partFor returns a workflow's part, and queues it if it is new.
func (c *Child) partFor(spec *wire.Part) *part {
	pt := c.parts[spec.Job]
	if pt == nil {
		pt = c.newPart(spec)
		c.parts[pt.ID] = pt
		c.enqueue(&pt.entry)
	}
	pt.session = c.link.session
	return pt
}

func (c *Child) removePart(pt *part) {
	c.become(pt, ripe)
	c.dequeue(&pt.entry)
	c.asks, pt.ask = slices.DeleteFunc(c.asks, func(other *part) bool { return other == pt }), nil
	delete(c.parts, pt.ID)
}

// become changes a part's state, and drops whatever the old state kept.
func (c *Child) become(pt *part, state partState) {
	c.timers.Stop(&pt.timer)
	c.retract(&pt.entry)
	if pt.state == pinned {
		c.pinned = slices.DeleteFunc(c.pinned, func(other *part) bool { return other == pt })
		pt.pin, pt.view, pt.firm = nil, nil, false
	}
	pt.state = state
	switch {
	case pt.hold != nil || state == asked || state == pinned:
		pt.SetKind(kindVisited)
	case state == ripe || state == resting:
		pt.SetKind(kindIdle)
	default:
		pt.SetKind(pt.kind)
	}
	switch state {
	case watching:
		if pt.hold == nil {
			c.offer(&pt.entry)
		}
	case pinned:
		c.pinned = append(c.pinned, pt)
		fallthrough
	case offered:
		c.becomeAfter(pt, keepFor, ripe)
	case deferred:
		c.becomeAfter(pt, keepFor, watching)
	}
}

func (c *Child) becomeAfter(pt *part, d time.Duration, state partState) {
	c.after(&pt.timer, d, func() {
		c.become(pt, state)
		c.replan()
	})
}

// setHold attaches a hold to a part, or detaches it, which changes its rank.
func (c *Child) setHold(pt *part, h *hold) {
	pt.Dequeue()
	pt.hold, pt.Held = h, h != nil
	pt.Enqueue()
	c.become(pt, offered)
}

func (c *Child) nudge(pt *part) {
	nudge := &wire.Nudge{Job: pt.ID}
	if pt.hold != nil {
		nudge.Revision = pt.hold.row.Committed.Revision
	}
	c.send(&wire.ToParent{Body: &wire.ToParent_Nudge{Nudge: nudge}})
	c.become(pt, offered)
}

func (c *Child) watch(spec *wire.Part) {
	c.become(c.partFor(spec), watching)
	c.replan()
}

func (c *Child) rank(m *wire.Rank) {
	pt := c.parts[m.Job]
	if pt == nil || pt.Priority == m.Priority {
		return
	}
	pt.Dequeue()
	pt.Priority = m.Priority
	pt.Enqueue()
	c.replan()
	if h := pt.hold; h != nil {
		h.row.Part = proto.CloneOf(h.row.Part)
		h.row.Part.Priority = m.Priority
		c.saveHold(h)
		c.lay(h)
	}
}

func (c *Child) withdraw(job uint64) {
	if pt := c.parts[job]; pt != nil && pt.hold == nil {
		c.removePart(pt)
	}
}

func (c *Child) decline(m *wire.Decline) {
	pt := c.parts[m.Job]
	switch {
	case pt == nil:
		return
	case pt.hold != nil:
		c.restAfterFailedMove(pt)
	case m.Apart:
		pt.apart = true
		c.become(pt, resting)
		c.becomeAfter(pt, apartRest, watching)
	case pt.state == pinned:
		c.become(pt, ripe)
	}
	c.replan()
}
