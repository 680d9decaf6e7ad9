package parent

import (
	"fmt"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// Serve takes a client's request.
func (p *Parent) Serve(call *core.Call) {
	var err error
	switch request := call.Request.(type) {
	case *tuttiv1.SubmitRequest:
		err = p.submit(call, request.Spec)
	case *tuttiv1.CancelRequest:
		err = p.cancel(call, request.Id)
	case *tuttiv1.UpdateRequest:
		err = p.update(call, request)
	case *tuttiv1.PlanRequest:
		err = p.plan(call, request.Spec)
	case *tuttiv1.GetRequest:
		err = p.get(call, request.Id, request.SkipEstimates)
	case *tuttiv1.ListRequest:
		err = p.list(call, request)
	case *tuttiv1.DetailsRequest:
		p.lobby.Details(call, request.Ids, p.liveFacts, records)
	case *tuttiv1.HistoryRequest:
		err = archive.Serve(p.env, call, request)
	case *tuttiv1.StatusRequest:
		p.env.Reply(call, p.status(), nil)
	default:
		err = connect.NewError(connect.CodeInvalidArgument, "the parent scheduler has only workflows; ask a cluster")
	}
	if err != nil {
		p.env.Reply(call, nil, err)
	}
}

func (p *Parent) submit(call *core.Call, spec *tuttiv1.JobSpec) error {
	id, err := p.lobby.Submit(call, spec)
	if id == 0 {
		return err
	}
	w := p.live[id]
	if w == nil {
		if err = p.doubt(id); err == nil {
			p.env.Reply(call, &tuttiv1.SubmitResponse{Job: p.summaryOf(id)}, nil)
		}
		return err
	}
	if len(w.submitters) == 0 {
		w.answerBy = p.env.Now().Add(answerPatience)
	}
	w.submitters = append(w.submitters, call)
	// A retry may follow a change of leader, before the children have nudged.
	w.eager = w.eager || !w.moving() && w.round == nil
	p.wake(w)
	return nil
}

// update is never parked like a query: served again without a key, it could be refused
// after it had taken effect. The client repeats it instead, and knows that it may have.
func (p *Parent) update(call *core.Call, request *tuttiv1.UpdateRequest) error {
	if err := p.lobby.Update(call, request); err != nil {
		return err
	}
	p.passLowerHolds()
	err := p.doubt(request.Id)
	if err == nil {
		p.env.Reply(call, &tuttiv1.UpdateResponse{Job: p.summaryOf(request.Id)}, nil)
	}
	return err
}

// summaryOf describes a workflow or an array that exists.
func (p *Parent) summaryOf(id uint64) *tuttiv1.Summary {
	if w := p.live[id]; w != nil {
		return p.explained(w)
	}
	if job := p.finished(id); job != nil {
		return job.Summary
	}
	return p.lobby.Describe(id).Summary
}

// answerSubmitters replies once the workflow is promised or is known to wait.
func (p *Parent) answerSubmitters(w *workflow) {
	if len(w.submitters) == 0 || p.undecided(w) {
		return
	}
	summary, l := p.explained(w), closedLink(w.parts)
	// A retry is a query too. Only a cluster knows whether a piece has started or ended.
	// An earlier leader may have told of a promise that it did not live to save.
	begun := summary.State != tuttiv1.State_STATE_WAITING || w.moving() && !w.unanswered
	unsure := l != nil && begun && !jobspec.Finished(summary.State)
	if unsure && !p.reached(w, min(l.expected, w.answerBy)) {
		return
	}
	for i, call := range w.submitters {
		switch {
		case unsure:
			p.env.Reply(call, nil, connect.Errorf(connect.CodeUnavailable, "it is saved as job %d, but %s", w.id, l.outOfReach()))
		case p.startUnheard(w):
			p.env.Reply(call, nil, unheardError(w.id))
		case i == 0 && w.unanswered && (summary.State == tuttiv1.State_STATE_PROMISED || w.estimated):
			// A promise's decision is saved, and a new leader would find the children's commits
			// in their inventories. Quotes prove that the submission is saved, and the estimate
			// binds nobody.
			p.env.ReplyAtOnce(call, &tuttiv1.SubmitResponse{Job: summary})
		default:
			p.env.Reply(call, &tuttiv1.SubmitResponse{Job: summary}, nil)
		}
	}
	w.submitters, w.unanswered = nil, false
}

// undecided reports whether a submitter should wait for more news. If so, w is
// woken when patience runs out.
func (p *Parent) undecided(w *workflow) bool {
	if w.row.State != tuttiv1.State_STATE_WAITING || !w.open() {
		return false
	}
	if l := closedLink(w.parts); l != nil {
		return !p.reached(w, min(l.expected, w.answerBy))
	}
	busy := w.round != nil || w.moving() || w.eager && p.env.Now() >= w.pausedUntil
	return busy && !p.reached(w, w.answerBy)
}

// obstacle names a fault that keeps a workflow from an agreement, or from finishing.
func (p *Parent) obstacle(w *workflow) string {
	if w.row.Stage == rows.ParentProgress_STAGE_STARTED {
		for piece, run := range w.runs() {
			if run.GetOutcome() != 0 && run.GetEnded() == 0 {
				return fmt.Sprintf("piece %d has ended, but %s has not heard from all of its nodes", piece, w.spec.Pieces[piece].Cluster)
			}
		}
	}
	if w.row.State != tuttiv1.State_STATE_WAITING || !w.open() {
		return ""
	}
	if l := closedLink(w.parts); l != nil {
		return l.outOfReach()
	}
	if l := p.strayClock(w); l != nil {
		return l.outOfStep()
	}
	return ""
}

// cancel is final at once. An attempt that has not had go never will, and one
// that has gets no more lease, even where its release cannot be delivered.
func (p *Parent) cancel(call *core.Call, id uint64) error {
	job := p.lookUp(id)
	if job == nil {
		return p.lobby.Cancel(call, id)
	}
	if err := jobspec.MayCancel(job.Summary.User, call.User, call.Admin); err != nil {
		return err
	}
	if w := p.live[id]; w != nil {
		p.finish(w, tuttiv1.State_STATE_CANCELLED, "cancelled by "+call.User, 0)
		job = p.finished(id)
	}
	p.env.Reply(call, &tuttiv1.CancelResponse{Job: job.Summary}, nil)
	return nil
}
