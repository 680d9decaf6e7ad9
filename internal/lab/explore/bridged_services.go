package explore

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// addServices has each workflow's later pieces need its first, which is mostly a service. Its limit allows for all but a long outage.
func (r *bridgedRun) addServices(d dice) {
	for _, w := range r.workflows {
		first := w.spec.Pieces[0]
		first.Name, first.Service, first.ReadyAfter = "first", d.chance(0.7), *w.spec.Runtime*pick(d, 0, d.Float64())
		for _, piece := range w.spec.Pieces[1:] {
			piece.Needs = []string{first.Name}
		}
		w.spec.Limit += *w.spec.Runtime + bridgedArrivals
	}
}

// outlivedWork reports whether a run is a service's, and ended only once the others had completed.
func (w *bridgedWorkflow) outlivedWork(run *pieceRun, runs []*pieceRun) bool {
	return w.spec.Pieces[run.piece].Service && !slices.ContainsFunc(runs, func(other *pieceRun) bool {
		return other.piece != run.piece && (other.outcome != wire.Outcome_OUTCOME_COMPLETED || other.until > run.until)
	})
}

// lostOnlyItsService reports whether the latest attempt's work all completed, though its service had been lost by then.
func (r *bridgedRun) lostOnlyItsService(w *bridgedWorkflow) bool {
	runs, _ := r.runsOf(w.id)
	if len(runs) == 0 || !r.rough {
		return false
	}
	latest, lost := runs[len(runs)-1].attempt, false
	runs = slices.DeleteFunc(runs, func(run *pieceRun) bool { return run.attempt != latest })
	for _, run := range runs {
		if w.spec.Pieces[run.piece].Service {
			lost = lost || jobspec.Lost(run.outcome) && !w.outlivedWork(run, runs)
		} else if run.outcome != wire.Outcome_OUTCOME_COMPLETED {
			return false
		}
	}
	return lost
}

// judgeServices applies the rules of needs and services to all of a workflow's attempts.
func (r *bridgedRun) judgeServices(w *bridgedWorkflow, runs []*pieceRun) {
	ready := map[uint32]core.Time{}
	for _, seen := range r.witnesses {
		at, was := ready[seen.Attempt]
		switch {
		case seen.Job != w.id:
		case seen.Kind == wire.Witness_KIND_RUN_READY:
			ready[seen.Attempt] = core.Time(seen.At)
		case seen.Kind == wire.Witness_KIND_RUN_BEGUN && (!was || !r.rough && core.Time(seen.At).Sub(at) > newsTime/10):
			r.fail("piece %d of workflow %d began too soon or too late for what it needs", seen.Piece, w.id)
		}
	}
	for _, run := range runs {
		stopped := w.spec.Pieces[run.piece].Service && run.outcome == wire.Outcome_OUTCOME_COMPLETED
		if stopped && slices.ContainsFunc(runs, func(other *pieceRun) bool {
			return other.attempt == run.attempt && other.piece != run.piece && other.until > run.until
		}) {
			r.fail("the service of workflow %d was stopped before the others had ended", w.id)
		}
	}
}
