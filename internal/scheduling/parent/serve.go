package parent

import (
	"fmt"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/history"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// Serve takes a client's request.
func (p *Parent) Serve(call *core.Call) {
	var err error
	switch request := call.Request.(type) {
	case *tuttiv1.SubmitRequest:
		err = p.submit(call)
	case *tuttiv1.CancelRequest:
		err = p.cancel(call, request)
	case *tuttiv1.ChangeRequest:
		err = p.lobby.Change(call, request)
	case *tuttiv1.UpdateRequest:
		err = p.update(call, request)
	case *tuttiv1.SignalRequest:
		err = p.signal(call, request)
	case *wire.Revocations:
		p.lobby.HearRevocations()
		p.env.Reply(call, request, nil)
	case *wire.Visit:
		err = p.passVisit(call, request)
	case *wire.Passage:
		err = p.admitPassage(call, request)
	case *tuttiv1.ReserveRequest:
		err = p.reserve(call, request)
	case *tuttiv1.PlanRequest:
		err = p.plan(call, request.Spec)
	case *tuttiv1.GetRequest:
		var known *outlook
		if request.SkipEstimates {
			known = &outlook{}
		}
		if err = p.checkLag(request.Id); err == nil {
			err = p.get(call, request.Id, known)
		}
	case *tuttiv1.ListRequest:
		err = p.list(call, request)
	case *tuttiv1.DetailsRequest:
		p.lobby.Details(call, request.Ids, p.liveFacts)
	case *tuttiv1.HistoryRequest:
		err = p.lobby.History.Search(call, request)
	case *tuttiv1.EventsRequest:
		p.lobby.Events.Serve(call, request)
	case history.AwaitEvents:
		p.lobby.Events.Await(call, request)
	case *tuttiv1.UsageRequest:
		err = p.lobby.History.Usage(call, request)
	case *tuttiv1.PartnersRequest:
		err = p.partners.Serve(call, request)
	case *tuttiv1.StatusRequest:
		p.env.Reply(call, p.status(), nil)
	default:
		err = connect.NewError(connect.CodeInvalidArgument, "the parent scheduler has only workflows; ask a cluster")
	}
	if err != nil {
		p.env.Reply(call, nil, err)
	}
}

// update is never parked like a query: served again without a key, it could be refused
// after it had taken effect. The client repeats it instead, and knows that it may have.
func (p *Parent) update(call *core.Call, request *tuttiv1.UpdateRequest) error {
	if request.Fetch {
		return p.fetch(call, request.Id)
	}
	reply := func() {
		p.replyWithSummary(call, request.Id, func(s *tuttiv1.Summary) proto.Message { return &tuttiv1.UpdateResponse{Job: s} })
	}
	if w := p.live[request.Id]; w != nil && w.begun() && !w.spec.Book && jobspec.Prolongs(call, request, w.spec.Limit) {
		return p.prolong(w, call, *request.Limit, reply)
	}
	return p.lobby.Update(call, request, reply)
}

func (p *Parent) mayUpdate(request *tuttiv1.UpdateRequest) error {
	if w := p.live[request.Id]; w != nil && w.spec.Book {
		return w.mayChangeBooking(request)
	}
	return p.refuseGuest(request.Id)
}

// replyWithSummary answers a change to a workflow or an array, once it is complete.
func (p *Parent) replyWithSummary(call *core.Call, id uint64, build func(*tuttiv1.Summary) proto.Message) {
	if p.lobby.Busy(id, func() { p.replyWithSummary(call, id, build) }) {
		return
	}
	if err := p.checkReach(id); err != nil {
		p.env.Reply(call, nil, err)
		return
	}
	p.env.Reply(call, build(p.summaryOf(id)), nil)
}

// summaryOf describes a workflow or an array that exists.
func (p *Parent) summaryOf(id uint64) *tuttiv1.Summary {
	if w := p.live[id]; w != nil {
		return p.explained(w)
	}
	if job := p.lookUp(id); job != nil {
		return job.Summary
	}
	return p.lobby.Summary(id)
}

// obstacle names a fault that keeps a workflow from an agreement, or from finishing.
func (p *Parent) obstacle(w *workflow) string {
	if w.row.Stage == rows.ParentProgress_STAGE_STARTED {
		for piece, run := range w.runs() {
			if delivers(run) {
				return fmt.Sprintf("%s has ended, but its last bytes have yet to reach piece %s", jobspec.PieceLabel(w.spec.Pieces, piece), w.list(w.readersOf(run)))
			}
			if run.GetOutcome() != 0 && run.GetEnded() == 0 {
				return fmt.Sprintf("%s has ended, but %s has not heard from all of its nodes", jobspec.PieceLabel(w.spec.Pieces, piece), w.spec.Pieces[piece].Cluster)
			}
		}
	}
	if l := w.soughtOn(); l != nil && !jobspec.Held(w.summary.Cause) {
		return l.unsearched()
	}
	if w.row.State != tuttiv1.State_STATE_WAITING || !w.eligible() {
		return ""
	}
	if p.lobby.AwaitsCancel(w.id) {
		return lobby.AwaitingCancel
	}
	if l := closedLink(w.parts); l != nil {
		return l.outOfReach()
	}
	if l := p.strayClock(w); l != nil {
		return l.outOfStep()
	}
	return ""
}
