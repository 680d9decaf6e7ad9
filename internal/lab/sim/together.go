package sim

import (
	"maps"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// A Change is some cancel or update lines, alike but for their jobs, that are played as one request to each scheduler.
type Change struct {
	sim      *Sim
	sent     core.Time
	lines    map[uint64]*trace.Line
	requests map[int]*tuttiv1.ChangeRequest
}

// NewChange takes lines whose jobs have numbers.
func (s *Sim) NewChange(lines []*trace.Line) *Change {
	c := &Change{sim: s, sent: s.now, lines: map[uint64]*trace.Line{}, requests: map[int]*tuttiv1.ChangeRequest{}}
	for _, line := range lines {
		number := line.Number(s.builder.Number)
		group := core.GroupOf(number)
		if c.requests[group] == nil {
			c.requests[group] = &tuttiv1.ChangeRequest{Key: s.newKey(), Cancel: line.Cancel != "", Held: line.Held}
		}
		c.lines[number], c.requests[group].Ids = line, append(c.requests[group].Ids, number)
	}
	return c
}

// Prepare plays the first round, and calls next if every scheduler answers it.
func (c *Change) Prepare(next func()) {
	left := len(c.requests)
	for _, group := range c.Groups() {
		request := proto.CloneOf(c.requests[group])
		request.Step = tuttiv1.ChangeRequest_STEP_PREPARE
		exchange(c.sim, group, admin, request, func(_ *tuttiv1.ChangeResponse, e record.Exchange) {
			if e.Err == nil {
				left--
			}
			if left == 0 {
				next()
			}
		})
	}
}

// Groups returns the schedulers that have its jobs.
func (c *Change) Groups() []int { return slices.Sorted(maps.Keys(c.requests)) }

// Make plays one scheduler's last round. The outcome for each line goes in the record.
func (c *Change) Make(group int) {
	exchange(c.sim, group, admin, c.requests[group], func(r *tuttiv1.ChangeResponse, e record.Exchange) {
		for _, id := range c.requests[group].Ids {
			own := record.Exchange{Sent: c.sent, Replied: e.Replied, Err: e.Err}
			for _, refusal := range r.GetRefusals() {
				if refusal.Id == id {
					own.Err = connect.NewError(connect.CodeFailedPrecondition, refusal.Error)
				}
			}
			c.sim.builder.Changed(c.lines[id], own)
		}
	})
}
