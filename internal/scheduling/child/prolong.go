package child

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
)

// A run gets more time only once the plan has kept its nodes for that. Reserved starts give way, and promises do not.

func (c *Child) serveUpdate(call *core.Call, request *tuttiv1.UpdateRequest) error {
	reply := func() {
		c.replyWithSummary(call, request.Id, func(s *tuttiv1.Summary) proto.Message { return &tuttiv1.UpdateResponse{Job: s} })
	}
	j := c.jobs.get(request.Id)
	if j == nil || j.row.State != tuttiv1.State_STATE_RUNNING || !jobspec.Prolongs(call, request, j.spec.Limit) {
		return c.lobby.Update(call, request, reply)
	}
	run, limit := c.runOf(j), core.DurationOf(*request.Limit)
	if limit > j.limit() {
		if err := c.prolongJob(j, run, *request.Limit, call.User); err != nil {
			return err
		}
	}
	deadline := c.env.Now().Add(jobspec.ProlongPatience)
	var await func()
	await = func() {
		switch stopped := run.Status.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED; {
		case run.Enforces(limit):
			reply()
		case stopped || c.env.Now() >= deadline:
			c.env.Reply(call, nil, jobspec.Unconfirmed(request.Id, stopped))
		default:
			c.after(&timers.Timer{}, jobspec.ProlongPoll, await)
		}
	}
	await()
	return nil
}

func (c *Child) prolongJob(j *job, run *fleet.Run, limit float64, by string) error {
	if err := jobspec.CheckLimit(limit, c.site.Policy.MaxLimit); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if run.Status.Started == 0 || !c.fleet.Settled() {
		return connect.Errorf(connect.CodeUnavailable, "the nodes of job %d have yet to be heard from, so it was given no more time", j.ID)
	}
	if why := c.whyNotLonger(c.occupancy.runs[run.ID], core.DurationOf(limit)-j.limit()); why != "" {
		return jobspec.NotProlonged(j.ID, why)
	}
	c.setLongerLimit(j, run, limit, jobspec.LimitNote(limit, by))
	return nil
}

func (c *Child) setLongerLimit(j *job, run *fleet.Run, limit float64, note string) {
	o, more := c.occupancy.runs[run.ID], core.DurationOf(limit)-j.limit()
	j.spec = proto.CloneOf(j.spec)
	j.row.Spec, j.spec.Limit, j.row.Until = j.spec, limit, j.row.Until+int64(more)
	c.note(j, note)
	c.saveJob(j)
	c.occupancy.shift(o, more)
	c.book.prolongRun(o, j.limit())
}

// whyNotLonger returns what keeps a run from having its nodes for more time, or "".
func (c *Child) whyNotLonger(o *occupant, more time.Duration) string {
	status, until := o.run.Status, int64(o.until.Add(more))
	switch {
	case status.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED:
		return "it is being stopped"
	case status.Started == 0 || status.Silence != nil:
		return "some of its nodes are out of touch"
	case o.run.HasFixedLimit():
		return "it began before the site was upgraded, and keeps the limit that it had"
	case o.run.LimitAt().Sub(c.env.Now()) < jobspec.ProlongNotice:
		return "it is about to reach its limit"
	}
	for _, w := range c.windows {
		if w.from() < until && int64(c.env.Now()) < w.until() && slices.ContainsFunc(w.nodes, func(n int32) bool { return c.fleet.RunOn(n) == o.run }) {
			return "it would run into a maintenance window" + fits(w.from()-int64(o.until))
		}
	}
	take := c.waitingFor(o.run.ID.Job)
	for lot, n := range o.take {
		take[lot] += n
	}
	if stay := c.planner.MayProlong(o.run.ID.Job, take, int64(o.until), min(until, c.planner.CapNeededAt(o.owner, o.capNodes, int64(o.until)))); stay < until {
		return "its nodes are needed for a promised start, a booking or a maintenance window" + fits(stay-int64(o.until))
	}
	return ""
}

func fits(more int64) string {
	if d := time.Duration(more).Truncate(time.Second); d > 0 {
		return "; there is room for " + d.String() + " more"
	}
	return ""
}

// shift moves the end of a run's span in the plan.
func (y *occupancy) shift(o *occupant, by time.Duration) {
	if by != 0 {
		o.planned = o.planned.Add(by)
		y.reserve(o, max(o.until.Add(by), y.env.Now()))
		y.planner.Replan()
	}
}

// prolongRun gives a run a limit for which it has room.
func (b *book) prolongRun(o *occupant, limit time.Duration) {
	cost := fairshare.Cost(o.machines(), limit)
	o.owner.AddRunning(cost - o.cost)
	o.cost = cost
	b.fleet.Prolong(o.run.ID, limit)
}

// Prolong keeps room for what is wanted on all of a hold's pieces or on none, and passes on a limit that has been decided.
func (b *book) Prolong(m *wire.Prolong) {
	h := b.find(m.Job, m.Attempt)
	if h == nil || h.Row.Phase != going && h.Row.Phase != spent && (h.Row.Phase != ended || h.runs == nil) {
		return
	}
	var running []*occupant
	for _, run := range h.runs {
		if o := b.occupancy.runs[run.ID]; o != nil && run.Status.Ended == 0 {
			running = append(running, o)
		}
	}
	row, room := h.Row, proto.CloneOf(m.Room)
	kept, limit := max(row.Part.Limit, row.Room.GetWanted()), max(row.Part.Limit, room.Limit)
	more := time.Duration(max(limit, room.Wanted) - kept)
	for i, o := range running {
		// A piece that is being stopped by itself has no use for more time, but may still have its nodes.
		if room.Wanted > kept && o.run.Status.Outcome == wire.Outcome_OUTCOME_UNSPECIFIED {
			room.Refusal = b.whyNotLonger(o, more)
		}
		if room.Refusal != "" {
			for _, earlier := range running[:i] {
				b.occupancy.shift(earlier, -more)
			}
			room.Wanted = kept
			break
		}
		b.occupancy.shift(o, more)
	}
	if running == nil && room.Wanted > kept {
		if room.Refusal = b.preparer.whyNotWaitLonger(h, more); room.Refusal != "" {
			room.Wanted = kept
		}
	}
	b.preparer.tidyDue = true
	if limit > row.Part.Limit {
		row.Part = proto.CloneOf(row.Part)
		row.Part.Limit = limit
		for _, o := range running {
			b.prolongRun(o, time.Duration(limit))
		}
	}
	row.Room = room
	b.save(h)
	b.report(h)
}

// roomBeyond returns for how long past its limit a hold's nodes are kept, in case the parent grants that.
func (h *hold) roomBeyond() time.Duration {
	return time.Duration(max(0, h.Row.Room.GetWanted()-h.Row.Part.Limit))
}
