package parent

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A piece that has completed does not end until its last bytes have crossed to other sites, or it must give up its nodes.
// Its run lists the readers that may lack some, and its workflow's end says so.

// receiptsTake is how long a reader's word that it had everything may follow word of its end.
const receiptsTake = 3 * time.Second

func owesBytes(run *wire.RunStatus) bool {
	return run.GetOutcome() == wire.Outcome_OUTCOME_COMPLETED && len(run.Undelivered) > 0
}

// delivers marks a piece that keeps its nodes for such bytes.
func delivers(run *wire.RunStatus) bool { return owesBytes(run) && !run.Released && !hasEnded(run) }

// readersOf returns the pieces that may lack a run's last bytes. Only services outlast a service that was stopped.
func (w *workflow) readersOf(run *wire.RunStatus) (readers []int) {
	for piece := range w.spec.Pieces {
		if owesBytes(run) && slices.Contains(run.Undelivered, int32(piece)) && (!run.Released || w.spec.Pieces[piece].Service) {
			readers = append(readers, piece)
		}
	}
	return readers
}

// letSendersLeave ends the wait of each completed piece that has been cancelled, or whose readers have all ended.
func (r *runner) letSendersLeave(w *workflow, runs []*wire.RunStatus) {
	if !slices.ContainsFunc(w.spec.Pieces, jobspec.Tunnelled) {
		return
	}
	mayRead := func(piece int) bool { return !exited(runs[piece]) && !hasEnded(runs[piece]) }
	for _, pt := range w.parts {
		cues := &wire.Cues{Job: w.id, Attempt: w.row.Attempt}
		for _, piece := range pt.pieces {
			switch run := runs[piece]; {
			case run.GetOutcome() != wire.Outcome_OUTCOME_COMPLETED || run.Released && !owesBytes(run) || hasEnded(run):
			case w.isCancelled(piece) || !slices.ContainsFunc(w.readersOf(run), mayRead) && r.hasAwaitedReceipts(w, pt, piece):
				cues.Leave = append(cues.Leave, int32(piece))
			}
		}
		if pt.link.open && pt.cued.add(cues) {
			r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Cues{Cues: cues}})
		}
	}
}

// hasAwaitedReceipts begins that wait at its first call for a piece.
func (r *runner) hasAwaitedReceipts(w *workflow, pt *part, piece int) bool {
	if pt.unreadSince == nil {
		pt.unreadSince = map[int]core.Time{}
	}
	if pt.unreadSince[piece] == 0 {
		pt.unreadSince[piece] = r.env.Now()
	}
	return r.reached(w, pt.unreadSince[piece].Add(receiptsTake))
}

// complete finishes a workflow of which no piece has ended badly.
func (r *runner) complete(w *workflow) {
	state, reason := w.weighLastBytes(w.runs(), w.describeCompletion())
	r.finish(w, state, reason, 0)
}

// weighLastBytes returns the state of such a workflow, and adds to its reason. It fails if a reader may lack bytes that it needed.
func (w *workflow) weighLastBytes(runs []*wire.RunStatus, reason string) (tuttiv1.State, string) {
	state, reasons := tuttiv1.State_STATE_COMPLETED, []string{}
	for piece, run := range runs {
		readers := w.readersOf(run)
		if readers != nil {
			reasons = append(reasons, fmt.Sprintf("the last bytes of %s may not have reached piece %s", jobspec.PieceLabel(w.spec.Pieces, piece), w.list(readers)))
		}
		// Services that do not need each other are stopped together, so neither could count on being read.
		missed := func(reader int) bool {
			return !mayDoWithout(runs[reader]) && (!run.Released || slices.Contains(jobspec.Needs(w.spec.Pieces, piece), reader))
		}
		if !wasCancelled(run) && slices.ContainsFunc(readers, missed) {
			state = tuttiv1.State_STATE_FAILED
		}
	}
	if reason != "" {
		reasons = append(reasons, reason)
	}
	return state, strings.Join(reasons, "; ")
}

// mayDoWithout marks a reader that has judged its own work by exiting, or whose owner has accepted a loss of its state.
func mayDoWithout(reader *wire.RunStatus) bool {
	return exited(reader) && !reader.Released || wasCancelled(reader) || reader.GetChanges().GetRestarted()
}
