package parent

import (
	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// submitters are the calls that wait, until answerBy, to hear what became of a submission.
type submitters struct {
	calls    []*core.Call
	answerBy core.Time
	receipt  receipt
	// outlook is from quotes that came while they waited.
	outlook outlook
}

// A receipt is where the answer to the call that made a workflow stands.
type receipt uint8

const (
	// settled leaves only retries to answer.
	settled receipt = iota
	// owed says that the first of the calls made the workflow.
	owed
	// quoted is owed, for the rest of a step in which quotes gave an estimate.
	quoted
)

func (s *submitters) estimated(o outlook) {
	if len(s.calls) > 0 {
		s.outlook = o
	}
	if s.receipt == owed {
		s.receipt = quoted
	}
}

func (p *Parent) submit(call *core.Call) error {
	id, err := p.lobby.Submit(call)
	if id == 0 {
		return err
	}
	w := p.live[id]
	if w == nil {
		if err := refusalOf(p.finished(id).GetSummary()); err != nil {
			return err
		}
		p.replyWithSummary(call, id, func(s *tuttiv1.Summary) proto.Message { return &tuttiv1.SubmitResponse{Job: s} })
		return nil
	}
	s := &w.submitters
	if len(s.calls) == 0 {
		s.answerBy = p.env.Now().Add(answerPatience)
	}
	s.calls = append(s.calls, call)
	// A retry may follow a change of leader, before the children have nudged.
	if !w.decided() {
		w.hasten()
	}
	p.wake(w)
	p.reconcileNow(w)
	return nil
}

// answerSubmitters replies once the workflow is promised or is known to wait.
func (p *Parent) answerSubmitters(w *workflow) {
	s := &w.submitters
	receipt := s.receipt
	s.receipt = min(receipt, owed)
	if len(s.calls) == 0 || p.awaitsNews(w) {
		return
	}
	summary, o, l := p.explained(w), w.outlookOr(s.outlook), closedLink(w.parts)
	response := func() proto.Message { return &tuttiv1.SubmitResponse{Job: o.shownWith(summary)} }
	// A retry is a query too. Only a cluster knows whether a piece has started or ended.
	// An earlier leader may have told of a promise that it did not live to save.
	begun := summary.State != tuttiv1.State_STATE_WAITING || w.decided() && receipt == settled
	unsure := l != nil && begun && !jobspec.Finished(summary.State)
	if unsure && !p.reached(w, min(l.expected, s.answerBy)) {
		return
	}
	late := p.laggard(w.id)
	for i, call := range s.calls {
		switch refusal := refusalOf(summary); {
		case refusal != nil:
			p.env.Reply(call, nil, refusal)
		case unsure:
			p.env.Reply(call, nil, connect.Errorf(connect.CodeUnavailable, "it is saved as job %d, but %s", w.id, l.outOfReach()))
		case late != nil && begun && !jobspec.Finished(summary.State):
			p.env.Reply(call, nil, connect.Errorf(connect.CodeUnavailable, "it is saved as job %d, but %s", w.id, late.slowToSave()))
		case i == 0 && !w.spec.Book && (receipt == quoted || receipt == owed && summary.State == tuttiv1.State_STATE_PROMISED):
			// A promise's decision is saved, and a new leader would find the children's holds
			// in their inventories. Quotes are weighed only once the submission is saved, and the estimate
			// binds nobody. A booking outlives its holds, so its acceptance must be saved first.
			p.env.ReplyAtOnce(call, response)
		default:
			p.env.ReplyLater(call, response)
		}
	}
	if receipt != settled && summary.Forecast != nil {
		p.agreeing.followBound(w, summary.Forecast)
	}
	*s = submitters{}
}

// awaitsNews reports whether a submitter should wait for more news. If so, w is
// woken when patience runs out.
func (p *Parent) awaitsNews(w *workflow) bool {
	if w.row.State != tuttiv1.State_STATE_WAITING || !w.eligible() {
		return false
	}
	if w.applying() {
		return true
	}
	if l := closedLink(w.parts); l != nil {
		return !p.reached(w, min(l.expected, w.submitters.answerBy))
	}
	busy := w.phase.inRound() || w.decided() && w.slowToCommit() == nil || w.phase == due && p.env.Now() >= w.pausedUntil && p.fencedLoss(w.id) == nil
	return busy && !p.reached(w, w.submitters.answerBy)
}
