package record

import (
	"cmp"
	"math"
	"slices"

	"tutti/internal/lab/trace"
)

// CountedRuns returns the runs, with Completed as the outcome of those whose ends do not count against their
// workflow: a piece that its owner cancelled by itself, and a service that ended once all the others had completed.
func (r *Record) CountedRuns() []Run {
	pieces, cancels := map[string][]trace.Piece{}, map[string][]Cancel{}
	for _, c := range r.Cancels {
		if c.Piece != nil && c.Answer != Refused {
			cancels[c.ID] = append(cancels[c.ID], c)
		}
	}
	for _, s := range r.Submits {
		if cancels[s.ID] != nil || slices.ContainsFunc(s.Pieces, func(p trace.Piece) bool { return p.Service }) {
			pieces[s.ID] = s.Pieces
		}
	}
	if len(pieces) == 0 {
		return r.Runs
	}
	type attempt struct {
		id     string
		number uint32
	}
	runs, attempts, last := slices.Clone(r.Runs), map[attempt][]*Run{}, map[string]uint32{}
	for i, run := range runs {
		last[run.ID] = max(last[run.ID], run.Attempt)
		if run.Piece != nil && *run.Piece < len(pieces[run.ID]) {
			attempts[attempt{run.ID, run.Attempt}] = append(attempts[attempt{run.ID, run.Attempt}], &runs[i])
		}
	}
	completed := map[string]bool{}
	for _, final := range r.Finals {
		completed[final.ID] = final.State == Completed
	}
	for key, all := range attempts {
		excuse(all, pieces[key.id], cancels[key.id], key.number == last[key.id] && completed[key.id], r.Processes != nil)
	}
	return runs
}

func excuse(runs []*Run, pieces []trace.Piece, cancels []Cancel, completed, scripts bool) {
	over, done := math.Inf(-1), math.Inf(-1)
	for _, run := range runs {
		over = max(over, run.endOr(math.Inf(1)))
	}
	for _, run := range runs {
		cancelled := func(c Cancel) bool {
			return *c.Piece == *run.Piece && c.Due <= over && c.Replied >= run.Start &&
				(run.Outcome == Cancelled || c.Answer == OK && c.Replied < *run.End && c.Due > run.Start || completed && othersCompleted(runs, run, pieces))
		}
		switch {
		case run.End != nil && run.Outcome != Completed && slices.ContainsFunc(cancels, cancelled):
			run.Outcome = Completed
		case pieces[*run.Piece].Service || wasOutlived(runs, run, pieces):
		case run.Outcome == Completed && scripts:
			done = max(done, run.stopped())
		case run.Outcome == Completed:
			done = max(done, *run.End)
		default:
			done = math.Inf(1)
		}
	}
	for _, run := range runs {
		after := run.endOr(math.Inf(-1)) >= done
		if scripts && run.End != nil {
			after = run.stopped() > done+Simultaneous || completed && run.stopped() >= done-Simultaneous
		}
		if pieces[*run.Piece].Service && !math.IsInf(done, -1) && after {
			run.Outcome = Completed
		}
	}
}

// Simultaneous is how many seconds apart two scripts' ends may be for either to count as the first.
const Simultaneous = 0.25

// stopped returns when the outcome of a run that has ended was settled.
func (r *Run) stopped() float64 { return *cmp.Or(r.Told, r.End) }

// wasOutlived reports whether a run was lost by a piece that asked to go on, and then completed.
func wasOutlived(runs []*Run, lost *Run, pieces []trace.Piece) bool {
	return lost.Outcome == NodeFailure && trace.OnNodeLoss(pieces, lost.Piece, lost.Cluster) != "" &&
		slices.ContainsFunc(runs, func(run *Run) bool { return *run.Piece == *lost.Piece && run.Outcome == Completed })
}

// othersCompleted reports whether an attempt went on to its end without one piece, of whose loss nobody may have heard.
func othersCompleted(runs []*Run, but *Run, pieces []trace.Piece) bool {
	return !slices.ContainsFunc(runs, func(run *Run) bool {
		return *run.Piece != *but.Piece && !pieces[*run.Piece].Service && run.Outcome != Completed
	})
}

func (r *Run) endOr(none float64) float64 {
	if r.End == nil {
		return none
	}
	return *r.End
}

// earlier takes nil for never.
func earlier(a, b *float64) *float64 {
	if a == nil || b != nil && *b < *a {
		return b
	}
	return a
}
