package parent

import (
	"cmp"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Cues follow from the children's reports and the owner's cancels, so nothing else is saved for them.
// They go only to an attempt that has started everywhere: a script that waits never begins in a lone start.

// sendCues gives each child the cues that its pieces have yet to obey, unless it has had them in this session.
func (r *runner) sendCues(w *workflow, runs []*wire.RunStatus) {
	if w.row.Cancelled == nil && !slices.ContainsFunc(w.spec.Pieces, func(p *tuttiv1.Piece) bool { return p.Service || len(p.Needs) > 0 }) {
		return
	}
	if reason := cmp.Or(w.describeWait(runs), w.row.Reason); reason != w.summary.Reason {
		r.show(w, core.Time(w.row.ShownStart), reason)
	}
	done, due := w.workHasEnded(runs), jobspec.StopOrderOf(w.spec.Pieces).Due(endedAmong(runs))
	for _, pt := range w.parts {
		cues := &wire.Cues{Job: w.id, Attempt: w.row.Attempt, Cancel: w.row.Cancelled}
		var again bool
		for _, piece := range pt.pieces {
			switch {
			case w.spec.Pieces[piece].Service && slices.Contains(due, int32(piece)):
				cues.Finish = append(cues.Finish, int32(piece))
			case !done && awaitsCue(runs[piece]) && w.awaited(runs, piece) == nil:
				again = again || runs[piece].Changes.GetWaitsAgain() && runs[piece].Outcome == wire.Outcome_OUTCOME_UNSPECIFIED
				cues.Begin = append(cues.Begin, int32(piece))
			}
		}
		if pt.link.open && !pt.ended() && (pt.cued.add(cues) || again) {
			r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Cues{Cues: cues}})
		}
	}
}

// A cued has a bit for each piece that has had each kind of cue.
type cued [4]uint64

// add reports whether some of the cues are new.
func (c *cued) add(cues *wire.Cues) bool {
	before := *c
	for kind, pieces := range [...][]int32{cues.Begin, cues.Finish, cues.Cancel, cues.Leave} {
		for _, piece := range pieces {
			c[kind] |= 1 << piece
		}
	}
	return *c != before
}

func awaitsCue(run *wire.RunStatus) bool { return run.GetWaiting() || run.GetChanges().GetWaitsAgain() }

func hasEnded(run *wire.RunStatus) bool { return run.GetEnded() != 0 }

// wasReady counts a completion, since a piece that exits before it is ready fails. Word of its end may have come alone.
// A cancel is taken only from one that is ready or not needed, and stands if its script had just been lost.
func wasReady(run *wire.RunStatus) bool {
	return run.GetReady() || wasCancelled(run) || run.GetOutcome() == wire.Outcome_OUTCOME_COMPLETED && !run.Released
}

// awaited returns those of the pieces that one needs which are not known to have been ready.
func (w *workflow) awaited(runs []*wire.RunStatus, piece int) (awaited []int) {
	for _, other := range jobspec.Needs(w.spec.Pieces, piece) {
		if !wasReady(runs[other]) {
			awaited = append(awaited, other)
		}
	}
	return awaited
}

// describeWait says for what the first piece that still waits does so, or returns "".
func (w *workflow) describeWait(runs []*wire.RunStatus) string {
	for piece, run := range runs {
		if awaited := w.awaited(runs, piece); awaited != nil && awaitsCue(run) && run.Outcome == wire.Outcome_OUTCOME_UNSPECIFIED {
			return jobspec.PieceLabel(w.spec.Pieces, piece) + " waits for " + w.list(awaited) + " to be ready"
		}
	}
	return ""
}

func (w *workflow) list(pieces []int) string {
	var words []string
	for _, piece := range pieces {
		words = append(words, jobspec.PieceWord(w.spec.Pieces, piece))
	}
	return strings.Join(words, " and ")
}

// checkPiece refuses an index that a workflow, or an array's, does not have. It passes an id that is unknown.
func (p *Parent) checkPiece(id uint64, piece *int32) error {
	if piece == nil {
		return nil
	}
	job := p.lookUp(id)
	if job == nil {
		job = p.lobby.Describe(id)
	}
	if job != nil && (*piece < 0 || int(*piece) >= len(job.Spec.Pieces)) {
		return connect.Errorf(connect.CodeInvalidArgument, "job %d has no piece %d", id, *piece)
	}
	return nil
}

// cancel serves a request for a job, or for one piece.
func (p *Parent) cancel(call *core.Call, request *tuttiv1.CancelRequest) error {
	if err := p.checkPiece(request.Id, request.Piece); err != nil {
		return err
	}
	w := p.live[request.Id]
	if request.Piece != nil && p.lobby.Describe(request.Id) != nil {
		return connect.Errorf(connect.CodeInvalidArgument, "job %d is an array: name a piece of one task, as in %[1]d_0+1", request.Id)
	}
	if request.Piece == nil || w == nil || request.OnlyQueued || len(w.spec.Pieces) == 1 {
		return p.lobby.Cancel(call, request, p.summaryOf)
	}
	if err := jobspec.MayCancel(w.spec.User, call.User, call.Admin); err != nil {
		return err
	}
	piece := int(*request.Piece)
	if !slices.Contains(w.row.Cancelled, *request.Piece) {
		if err := p.mayCancelPiece(w, piece); err != nil {
			return err
		}
		switch runs := w.runs(); {
		case runs[piece].GetOutcome() != wire.Outcome_OUTCOME_UNSPECIFIED && !delivers(runs[piece]):
		case p.running.isLastWork(w, runs, piece):
			return p.lobby.Cancel(call, request, p.summaryOf)
		default:
			w.row.Cancelled = append(w.row.Cancelled, *request.Piece)
			p.note(w, 0, "%s cancelled %s", call.User, jobspec.PieceLabel(w.spec.Pieces, piece))
			p.running.sendCues(w, runs)
			p.running.letSendersLeave(w, runs)
		}
	}
	p.env.Reply(call, &tuttiv1.CancelResponse{Job: p.summaryOf(w.id)}, nil)
	return nil
}

func (p *Parent) mayCancelPiece(w *workflow, piece int) error {
	label, runs := jobspec.PieceLabel(w.spec.Pieces, piece), w.runs()
	switch stage := w.row.Stage; {
	case stage < rows.ParentProgress_STAGE_GO || stage == rows.ParentProgress_STAGE_STOPPING:
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d is not running, and its pieces start together or not at all, so %s was not cancelled", w.id, label)
	case stage == rows.ParentProgress_STAGE_GO:
		return connect.Errorf(connect.CodeUnavailable, "it is not yet known whether job %d has started, so %s was not cancelled", w.id, label)
	}
	if err := p.checkReach(w.id); err != nil {
		return err
	}
	waitsNoMore := func(i int) bool { return w.isCancelled(i) || runs[i] != nil && !runs[i].Waiting }
	if needing := slices.DeleteFunc(jobspec.NeededBy(w.spec.Pieces, piece), waitsNoMore); len(needing) > 0 && !wasReady(runs[piece]) {
		return connect.Errorf(connect.CodeFailedPrecondition, "%s would wait for ever without %s, so it was not cancelled; cancel that first, or the whole job", w.list(needing), label)
	}
	return nil
}

func (w *workflow) isCancelled(piece int) bool { return slices.Contains(w.row.Cancelled, int32(piece)) }

// isLastWork reports whether only services, or nodes that stand by for a piece's script, would run on without it.
func (r *runner) isLastWork(w *workflow, runs []*wire.RunStatus, piece int) bool {
	if r.task(w, 0).Script.GetHetjob() {
		return piece == 0
	}
	for i, other := range w.spec.Pieces {
		if i != piece && !other.Service && !w.isCancelled(i) && runs[i].GetOutcome() == wire.Outcome_OUTCOME_UNSPECIFIED {
			return false
		}
	}
	return !w.spec.Pieces[piece].Service
}
