package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/endpoint"
	"tutti/internal/scheduling/jobspec"
)

// service implements the API's methods by choosing a lane for each.
type service struct{ *Gateway }

func one[Response proto.Message](ctx context.Context, g *Gateway, l *lane, owner string, request proto.Message) (Response, error) {
	var none Response
	answers, err := g.exchange(ctx, l, owner, request)
	if err != nil {
		return none, err
	}
	if answers[0].err != nil {
		return none, answers[0].err
	}
	var response proto.Message
	build := func() { response = answers[0].build() }
	if l == &g.lanes.changes || l == &g.lanes.lookups {
		build()
	} else if g.inTurn(ctx, lineOf(ctx, owner), build) != nil {
		return none, g.shed(ctx, lineOf(ctx, owner))
	}
	return response.(Response), nil
}

// logged is one for a change that only admins may make. It logs who made it.
func logged[Response proto.Message](ctx context.Context, g *Gateway, what string, request proto.Message, details ...any) (Response, error) {
	response, err := one[Response](ctx, g, &g.lanes.changes, "", request)
	if err == nil {
		g.log.Info(what, append([]any{"by", visitOf(ctx).caller.User}, details...)...)
	}
	return response, err
}

func (s service) Submit(ctx context.Context, r *tuttiv1.SubmitRequest) (*tuttiv1.SubmitResponse, error) {
	if visitOf(ctx).caller.Addr.Replica != 0 && !r.Recall {
		return nil, errOnlyRecall
	}
	if a := s.seekKeys(ctx, r)[0]; a.err != nil {
		return nil, a.err
	} else if a.given() {
		return a.build().(*tuttiv1.SubmitResponse), nil
	}
	notify, to := len(r.GetSpec().GetNotify()) > 0, r.GetSpec().GetNotifyTo()
	response, err := one[*tuttiv1.SubmitResponse](ctx, s.Gateway, &s.lanes.changes, r.GetSpec().GetUser(), r)
	if notify && response.GetJob() != nil {
		response = proto.CloneOf(response) // The scheduler may share its summary.
		response.Job.Warning = cmp.Or(jobspec.WarnOfNotices(s.site.Notices, response.Job.User, to), response.Job.Warning)
	}
	return response, err
}

func (s service) Cancel(ctx context.Context, r *tuttiv1.CancelRequest) (*tuttiv1.CancelResponse, error) {
	return one[*tuttiv1.CancelResponse](ctx, s.Gateway, &s.lanes.changes, "", r)
}

func (s service) Update(ctx context.Context, r *tuttiv1.UpdateRequest) (*tuttiv1.UpdateResponse, error) {
	if r.Priority != nil {
		return logged[*tuttiv1.UpdateResponse](ctx, s.Gateway, "priority", r, "job", r.Id, "priority", r.GetPriority())
	}
	return s.update(ctx, r)
}

func (s service) Change(ctx context.Context, r *tuttiv1.ChangeRequest) (*tuttiv1.ChangeResponse, error) {
	if err := checkIDs(r.Ids, endpoint.MaxChangedIDs); err != nil {
		return nil, err
	}
	if err := s.prepay(ctx, len(r.Ids)); err != nil {
		return nil, err
	}
	slices.Sort(r.Ids) // It spares the leader's loop that.
	if r.Priority != nil && visitOf(ctx).caller.Admin {
		return logged[*tuttiv1.ChangeResponse](ctx, s.Gateway, "priority", r,
			"jobs", r.Ids[:min(len(r.Ids), endpoint.MaxListedIDs)], "count", len(r.Ids), "priority", r.GetPriority())
	}
	return one[*tuttiv1.ChangeResponse](ctx, s.Gateway, &s.lanes.changes, "", r)
}

func (s service) Signal(ctx context.Context, r *tuttiv1.SignalRequest) (*tuttiv1.SignalResponse, error) {
	return one[*tuttiv1.SignalResponse](ctx, s.Gateway, &s.lanes.changes, "", r)
}

func (s service) Drain(ctx context.Context, r *tuttiv1.DrainRequest) (*tuttiv1.DrainResponse, error) {
	return logged[*tuttiv1.DrainResponse](ctx, s.Gateway, "drain", r, "nodes", r.Nodes, "resume", r.Resume, "reason", r.Reason)
}

func (s service) Maintain(ctx context.Context, r *tuttiv1.MaintainRequest) (*tuttiv1.MaintainResponse, error) {
	w := r.GetWindow()
	return logged[*tuttiv1.MaintainResponse](ctx, s.Gateway, "maintenance", r,
		"name", w.GetName(), "remove", r.Remove, "nodes", w.GetNodes(), "from", int64(w.GetFrom()), "until", int64(w.GetUntil()), "reason", w.GetReason())
}

func (s service) Get(ctx context.Context, r *tuttiv1.GetRequest) (*tuttiv1.GetResponse, error) {
	return one[*tuttiv1.GetResponse](ctx, s.Gateway, &s.lanes.lookups, "", r)
}

func (s service) Status(ctx context.Context, r *tuttiv1.StatusRequest) (*tuttiv1.StatusResponse, error) {
	status, err := one[*tuttiv1.StatusResponse](ctx, s.Gateway, &s.lanes.lookups, "", r)
	if err == nil && r.Account != "" {
		status.LacksAccount = s.site.Account(r.Account) == nil
	}
	return status, err
}

func (s service) Plan(ctx context.Context, r *tuttiv1.PlanRequest) (*tuttiv1.PlanResponse, error) {
	return one[*tuttiv1.PlanResponse](ctx, s.Gateway, &s.lanes.reports, r.GetSpec().GetUser(), r)
}

func (s service) Share(ctx context.Context, r *tuttiv1.ShareRequest) (*tuttiv1.ShareResponse, error) {
	return one[*tuttiv1.ShareResponse](ctx, s.Gateway, &s.lanes.reports, r.User, r)
}

func (s service) History(ctx context.Context, r *tuttiv1.HistoryRequest) (*tuttiv1.HistoryResponse, error) {
	return one[*tuttiv1.HistoryResponse](ctx, s.Gateway, &s.lanes.reports, r.User, r)
}

func (s service) Usage(ctx context.Context, r *tuttiv1.UsageRequest) (*tuttiv1.UsageResponse, error) {
	return one[*tuttiv1.UsageResponse](ctx, s.Gateway, &s.lanes.reports, r.User, r)
}

func (s service) Nodes(ctx context.Context, r *tuttiv1.NodesRequest) (*tuttiv1.NodesResponse, error) {
	return one[*tuttiv1.NodesResponse](ctx, s.Gateway, &s.lanes.reports, "", r)
}

func checkIDs(ids []uint64, limit int) error {
	if len(ids) > limit {
		return connect.Errorf(connect.CodeInvalidArgument, "the request has %d ids, and the limit is %d", len(ids), limit)
	}
	return nil
}

func (s service) Details(ctx context.Context, r *tuttiv1.DetailsRequest) (*tuttiv1.DetailsResponse, error) {
	if err := checkIDs(r.Ids, endpoint.MaxListedIDs); err != nil {
		return nil, err
	}
	return one[*tuttiv1.DetailsResponse](ctx, s.Gateway, &s.lanes.reports, "", r)
}

func (s service) List(ctx context.Context, r *tuttiv1.ListRequest) (*tuttiv1.ListResponse, error) {
	if !s.mayList(ctx) {
		return nil, errOnlyRecall
	}
	if err := checkIDs(r.Ids, endpoint.MaxListedIDs); err != nil {
		return nil, err
	} else if len(r.Ids) > 0 {
		return one[*tuttiv1.ListResponse](ctx, s.Gateway, &s.lanes.reports, r.User, r)
	}
	l := &s.lanes.reports
	if _, long := s.longListings.Load(r.User); long || r.User == "" {
		l = &s.lanes.listings
	}
	response, err := one[*tuttiv1.ListResponse](ctx, s.Gateway, l, r.User, r)
	if len(response.GetJobs()) > longListing {
		s.longListings.Store(r.User, nil)
		s.lanes.listings.Narrow()
	} else if err == nil {
		s.longListings.Delete(r.User)
		if r.User == "" {
			s.lanes.listings.Widen(shortWidth, shortFor)
		}
	}
	return response, err
}

func (s service) SubmitBatch(ctx context.Context, r *tuttiv1.SubmitBatchRequest) (*tuttiv1.SubmitBatchResponse, error) {
	if len(r.Specs) > endpoint.MaxBatch {
		return nil, connect.Errorf(connect.CodeInvalidArgument,
			"the batch has %d jobs, and the limit is %d", len(r.Specs), endpoint.MaxBatch)
	}
	response := &tuttiv1.SubmitBatchResponse{}
	if len(r.Specs) == 0 {
		return response, nil
	}
	// A batch keeps its order, so one for several owners waits in the caller's line.
	owner := r.Specs[0].GetUser()
	requests := make([]*tuttiv1.SubmitRequest, len(r.Specs))
	for i, spec := range r.Specs {
		requests[i] = &tuttiv1.SubmitRequest{Spec: spec, Sought: r.Sought}
		if spec.GetUser() != owner {
			owner = ""
		}
	}
	answers, open := s.seekKeys(ctx, requests...), make([]proto.Message, 0, len(requests))
	for i, request := range requests {
		if !answers[i].given() {
			open = append(open, request)
		}
	}
	var served []answer
	if len(open) > 0 {
		var err error
		if served, err = s.exchange(ctx, &s.lanes.changes, owner, open...); err != nil {
			return nil, err
		}
	}
	room := endpoint.MaxAnswerBytes / 2
	for _, a := range answers {
		if !a.given() {
			a, served = served[0], served[1:]
		}
		r := result(a)
		// Its jobs have been made, so a batch cannot be refused. A repeated key may name a job with a long list of nodes.
		if room -= proto.Size(r); room < 0 && r.Job != nil {
			r.Job = &tuttiv1.Summary{Id: r.Job.Id, ArrayId: r.Job.ArrayId, State: r.Job.State, Start: r.Job.Start}
		}
		response.Results = append(response.Results, r)
	}
	return response, nil
}

func result(a answer) *tuttiv1.SubmitBatchResponse_Result {
	if a.err == nil {
		return &tuttiv1.SubmitBatchResponse_Result{Job: a.build().(*tuttiv1.SubmitResponse).Job}
	}
	refusal := &tuttiv1.SubmitBatchResponse_Result{Code: connect.CodeOf(a.err).String(), Stale: jobspec.StaleTryIn(a.err), Expired: jobspec.ExpiredIn(a.err)}
	if coded, ok := errors.AsType[*connect.Error](a.err); ok {
		refusal.Error = coded.Message()
	}
	return refusal
}
