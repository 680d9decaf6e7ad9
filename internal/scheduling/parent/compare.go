package parent

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// comparePatience is how long a cluster that does not answer keeps a job from the others.
const comparePatience = 500 * time.Millisecond

// A comparison asks when each of a menu's ways could start, and changes nothing at the children.
type comparison struct {
	// polls has one for each way, since a poll takes one part of each cluster.
	polls []*poll
	timer timers.Timer
}

// askAround gives each of a menu's combinations its outlook, and then calls done. One with
// a cluster that is out of reach, or has not answered by the deadline, has no start.
func (n *negotiator) askAround(m *menu, precise bool, deadline core.Time, done func()) {
	c := &comparison{}
	m.comparison = c
	finish := func() {
		m.comparison = nil
		n.noteComparison(m, c)
		done()
	}
	answered := func(pl *poll) bool { return pl.silent() == nil || !pl.bids[0].part.link.open }
	heard := func(*bid) {
		if every(c.polls, answered) {
			n.timers.Set(&c.timer, n.env.Now(), finish)
		}
	}
	for _, way := range m.ways {
		// It must rank just ahead of the workflow's own part, which would otherwise be in its way.
		stranger := &part{link: way.link, wire: proto.CloneOf(way.wire)}
		stranger.wire.Job, stranger.wire.Submitted, stranger.wire.Pieces = 0, way.wire.Submitted-1, way.ranged
		pl := n.newPoll([]*part{stranger}, &wire.Ask{Dry: true, Precise: precise})
		pl.heard, c.polls = heard, append(c.polls, pl)
		n.ask(pl)
	}
	n.timers.Set(&c.timer, deadline, finish)
	heard(nil)
}

func (n *negotiator) noteComparison(m *menu, done *comparison) {
	now := n.env.Now()
	for _, pl := range done.polls {
		n.closePoll(pl)
	}
	for _, c := range m.combinations {
		pl := &poll{stretch: n.bounds.Stretch}
		for _, pt := range c.parts {
			pl.bids = append(pl.bids, done.polls[slices.Index(m.ways, pt)].bids[0])
		}
		c.quoted, c.expires = outlook{}, now.Add(quotedLife)
		if pt := pl.silent(); pt != nil {
			c.quoted.reason = pt.link.outOfReach()
		} else {
			c.quoted, c.refusal, c.refusedUntil = pl.outlook(now), cmp.Or(c.forgone, pl.refusal()), n.refusalsEnd()
		}
	}
}

// compare has w ask around, if it could go on to a round.
func (n *negotiator) compare(w *workflow) {
	if n.mayAsk(w) {
		n.askAround(w.menu, false, n.env.Now().Add(comparePatience), func() {
			if n.live[w.id] == w {
				n.wake(w)
			}
		})
	}
}

func (w *workflow) comparing() bool { return w.menu != nil && w.menu.comparison != nil }

// planChoice answers a request for a plan with the combination that would start first.
func (n *negotiator) planChoice(call *core.Call, spec *tuttiv1.JobSpec, m *menu) {
	n.askAround(m, true, n.env.Now().Add(planPatience), func() {
		best, _ := n.earliest(m.combinations)
		best = cmp.Or(best, m.present)
		if l := closedLink(best.parts); l != nil {
			if err := n.unreachable(call, l); err != nil {
				n.env.Reply(call, nil, err)
			}
			return
		}
		if !slices.ContainsFunc(m.combinations, func(c *combination) bool { return c.refusal == "" }) {
			n.env.Reply(call, nil, connect.NewError(connect.CodeInvalidArgument, best.refusal))
			return
		}
		o := best.quoted
		n.env.Reply(call, &tuttiv1.PlanResponse{
			Start: o.start.Seconds(), Forecast: o.forecast(), Promisable: o.firm, Reason: o.reason,
			Where: jobspec.Where(jobspec.Chosen(spec, best.pieces)),
		}, nil)
	})
}
