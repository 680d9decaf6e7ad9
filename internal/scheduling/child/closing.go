package child

import (
	"cmp"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
)

// A drain or a window cannot call back a start that has its nodes: the order may be with the agent,
// or the job's partners may have had go. So it is saved at once, and acknowledged only when no such start is left.
const (
	closingPoll     = 25 * time.Millisecond
	closingPatience = time.Second
)

// acknowledgeClosing answers once no run can start on some nodes that would keep them past a time.
// If that takes long, it asks for the call to be repeated.
func (c *Child) acknowledgeClosing(call *core.Call, nodes []int32, from core.Time, response proto.Message) {
	deadline := c.env.Now().Add(closingPatience)
	starting := c.startingOn(nodes, from)
	var poll func()
	poll = func() {
		for len(starting) > 0 && !c.mayYetStart(starting[0]) {
			starting = starting[1:]
		}
		switch {
		case len(starting) == 0:
			c.env.Reply(call, response, nil)
		case c.env.Now() >= deadline:
			c.env.Reply(call, nil, connect.Errorf(connect.CodeUnavailable, "it is saved, but job %d is still starting on the nodes", starting[0].run.ID.Job))
		default:
			c.after(&timers.Timer{}, closingPoll, poll)
		}
	}
	poll()
}

func (c *Child) startingOn(nodes []int32, from core.Time) (starting []*occupant) {
	for _, node := range nodes {
		if run := c.fleet.RunOn(node); run != nil && (!launched(run) || c.fleet.JoinsOn(node)) {
			if o := c.occupancy.runs[run.ID]; o != nil && o.until > from {
				o.seenStarting, starting = cmp.Or(o.seenStarting, c.env.Now()), append(starting, o)
			}
		}
	}
	return starting
}

// mayYetStart needs no word from a silent agent, since a start has a deadline.
func (c *Child) mayYetStart(o *occupant) bool {
	return !launched(o.run) && c.env.Now() < o.seenStarting.Add(core.ArmAhead+core.StartWindow) || c.env.Now() < o.run.JoinsUntil()
}
