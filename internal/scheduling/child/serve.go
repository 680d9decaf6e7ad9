package child

import (
	"math"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/history"
	"tutti/internal/scheduling/planner"
)

// Serve implements core.Scheduler.
func (c *Child) Serve(call *core.Call) {
	var err error
	switch request := call.Request.(type) {
	case *tuttiv1.SubmitRequest:
		err = c.serveSubmit(call)
	case *tuttiv1.PlanRequest:
		err = c.servePlan(call, request.Spec)
	case *tuttiv1.GetRequest:
		c.serveGet(call, request)
	case *tuttiv1.CancelRequest:
		err = c.lobby.Cancel(call, request, c.summaryOf)
	case *tuttiv1.ChangeRequest:
		err = c.lobby.Change(call, request)
	case *tuttiv1.UpdateRequest:
		err = c.serveUpdate(call, request)
	case *tuttiv1.SignalRequest:
		err = c.serveSignal(call, request)
	case *wire.Revocations:
		c.lobby.HearRevocations()
		c.env.Reply(call, request, nil)
	case *wire.Visit:
		c.book.Visit(request)
		c.env.Reply(call, &tuttiv1.VisitResponse{}, nil)
	case *tuttiv1.ListRequest:
		c.serveList(call, request)
	case *tuttiv1.DetailsRequest:
		c.lobby.Details(call, request.Ids, c.liveFacts)
	case *tuttiv1.HistoryRequest:
		err = c.lobby.History.Search(call, request)
	case *tuttiv1.EventsRequest:
		c.lobby.Events.Serve(call, request)
	case history.AwaitEvents:
		c.lobby.Events.Await(call, request)
	case *tuttiv1.UsageRequest:
		err = c.lobby.History.Usage(call, request)
	case *tuttiv1.StatusRequest:
		c.env.Reply(call, c.status(), nil)
	case *tuttiv1.NodesRequest:
		err = c.serveNodes(call)
	case *tuttiv1.DrainRequest:
		err = c.serveDrain(call, request)
	case *tuttiv1.MaintainRequest:
		err = c.serveMaintain(call, request)
	case *tuttiv1.ShareRequest:
		standings := slices.DeleteFunc(c.planner.Tree.Standings(), func(s *tuttiv1.Standing) bool {
			return request.User != "" && s.User != request.User
		})
		c.env.Reply(call, &tuttiv1.ShareResponse{Standings: standings}, nil)
	default:
		err = connect.Errorf(connect.CodeUnimplemented, "a cluster does not answer %T", request)
	}
	if err != nil {
		c.env.Reply(call, nil, err)
	}
}

func (c *Child) serveSubmit(call *core.Call) error {
	id, err := c.lobby.Submit(call)
	if a := c.forecaster.unanswered(id); a != nil {
		// The batch's pass will show whether it waits.
		a.call, a.summary = call, c.summaryOf(id)
	} else if j := c.jobs.get(id); j != nil && j.queued() {
		c.forecaster.arrivals = append(c.forecaster.arrivals, arrival{job: j, call: call, summary: c.summaryOf(id), retry: true})
	} else if id != 0 {
		c.replyWithSummary(call, id, func(s *tuttiv1.Summary) proto.Message { return &tuttiv1.SubmitResponse{Job: s} })
	}
	return err
}

// replyWithSummary answers a change to a job or an array, once no news of it is about to come.
func (c *Child) replyWithSummary(call *core.Call, id uint64, build func(*tuttiv1.Summary) proto.Message) {
	if reply := func() { c.replyAfterNews(call, id, build) }; !c.lobby.Busy(id, reply) {
		reply()
	}
}

// replyAfterNews does not wait for an array's chores, of which others may keep adding more.
func (c *Child) replyAfterNews(call *core.Call, id uint64, build func(*tuttiv1.Summary) proto.Message) {
	if !(host{c}).AwaitsNews(id, func() { c.replyAfterNews(call, id, build) }) {
		c.env.Reply(call, build(c.summaryOf(id)), nil)
	}
}

// summaryOf describes a job or an array that exists, with no estimate.
func (c *Child) summaryOf(id uint64) *tuttiv1.Summary {
	if row := c.findJob(id); row != nil {
		return c.viewOf(row, nil).summary(outlook{})
	}
	return c.lobby.Summary(id)
}

func (c *Child) servePlan(call *core.Call, spec *tuttiv1.JobSpec) error {
	if queues, err := c.lobby.Plan(call, spec); !queues {
		return err
	}
	if err := c.heardFromNodes(); err != nil {
		return err
	}
	j := newJob(c.cluster, &rows.ChildJob{Id: math.MaxUint64, Spec: spec, Submitted: int64(c.env.Now())})
	c.planner.Own(&j.Entry, spec.Account, spec.User)
	if why := c.planner.WouldBeCapped(&j.Entry); why != "" {
		c.env.Reply(call, &tuttiv1.PlanResponse{Cause: tuttiv1.Cause_CAUSE_CAPPED, Reason: why}, nil)
		return nil
	}
	j.Enqueue()
	p, fill := c.newPlan(c.env.Now(), map[*planner.Entry]bool{&j.Entry: true})
	var refusal error
	c.env.Background(func() { refusal = call.InTurn(fill) }, func() {
		if refusal != nil {
			c.env.Reply(call, nil, refusal)
			return
		}
		est := outlook{now: p.now, plan: p}.of(&j.Entry)
		if est.start == p.now {
			est.reason = "there is room now"
		}
		c.env.Reply(call, &tuttiv1.PlanResponse{Start: est.start.Seconds(), Reason: est.reason, Forecast: est.shown()}, nil)
	})
	j.Dequeue()
	return nil
}

// describe answers once the estimates of some queued entries are known.
func (c *Child) describe(call *core.Call, queued []*planner.Entry, build func(outlook) proto.Message) {
	reply := func(o outlook) { c.env.ReplyLater(call, func() proto.Message { return build(o) }) }
	if len(queued) == 0 {
		reply(outlook{now: c.env.Now()})
	} else {
		c.withEstimates(queued, reply)
	}
}

func (c *Child) serveGet(call *core.Call, request *tuttiv1.GetRequest) {
	row := c.findJob(request.Id)
	if row == nil {
		if err := c.lobby.Get(call, request.Id); err != nil {
			c.env.Reply(call, nil, err)
		}
		return
	}
	j := c.jobs.get(row.Id)
	if c.awaitsNews(j) {
		c.afterNews(j, func() { c.serveGet(call, request) })
		return
	}
	v, job := c.viewOf(row, j), c.details(row, call)
	var queued []*planner.Entry
	if v.queued != nil && !request.SkipEstimates {
		queued = append(queued, v.queued)
	}
	c.describe(call, queued, func(o outlook) proto.Message {
		job.Summary = v.summary(o)
		return &tuttiv1.GetResponse{Job: job}
	})
}

func (c *Child) status() *tuttiv1.StatusResponse {
	status := &tuttiv1.StatusResponse{
		Name: c.cluster.Name, Now: c.env.Now().Seconds(), Warnings: append(c.fleet.Warnings(), c.lobby.Warnings()...), NoCgroup: c.fleet.NoCgroup(), Unconfined: c.fleet.Unconfined(),
		Queued:   int32(c.jobs.count - c.occupancy.jobs + c.planner.Waiting()),
		Running:  int32(len(c.occupancy.runs) - c.occupancy.remains),
		Held:     int32(len(c.planner.Placed())),
		MaxLimit: c.site.Policy.MaxLimit.Seconds(),
	}
	down, drained, unknown, strays := c.fleet.Down(), c.fleet.Drained(), c.fleet.Unknown(), c.fleet.Strays()
	busy := c.fleet.Busy()
	for rank := range c.cluster.Classes {
		i := c.cluster.ByScarcity(rank)
		class := c.cluster.Classes[i]
		if class.Count == 0 {
			continue
		}
		status.Classes = append(status.Classes, &tuttiv1.NodeClass{
			Description: class.String(), Nodes: int32(class.Count), Busy: busy[i] + strays[i], Down: down[i] - unknown[i] - strays[i],
			Drained: drained[i], Unknown: unknown[i], Attributes: class.Attributes(),
		})
	}
	if !c.fleet.Settled() {
		status.Warnings = append(status.Warnings, "its leader is new, and has yet to hear from some of its nodes")
	}
	if c.state.Closed {
		status.Warnings = append(status.Warnings, closedWarning)
	}
	if !c.link.Up() {
		status.Warnings = append(status.Warnings, "the parent is out of reach, so no workflow can start here")
	}
	return status
}
