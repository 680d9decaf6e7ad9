package fleet

import (
	"slices"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A recruit's stage-in follows the rules of any other: it waits for the fences of what it replaces, may undo that one's work,
// is charged, and cannot fail for ever.

// fenced reports whether a share that the run has given up may still be running.
func (r *Run) fenced() bool {
	return slices.ContainsFunc(r.lost, func(s *share) bool { return s.row.Fence != 0 })
}

func (r *Run) stagesRecruits() bool { return r.replaces() && r.row.Task.PrepareLimit > 0 }

// chargeStageIn brings a recruit's charge up to date, and notes whether its stage-in goes on.
func (f *Fleet) chargeStageIn(s *share, goesOn bool) {
	now := f.env.Now()
	if s.stagedUntil != 0 {
		s.run.row.FormerSeconds += float64(len(s.row.Nodes)) * max(0, min(now.Sub(s.stagedUntil), stageFence)).Seconds()
		f.save(s.run)
	}
	if s.stagedUntil = 0; goesOn {
		s.stagedUntil = now
	}
}

// hearFailedStageIn counts one among the losses that a run may outlive.
func (f *Fleet) hearFailedStageIn(s *share, state *wire.ShareState) {
	r := s.run
	if !s.waitsToReplace() || s.hasLeft() || r.over() || !strings.HasPrefix(state.Detail, jobspec.StageFailed) {
		return
	}
	detail := "on " + f.hostList(s.row.Nodes) + ", " + state.Detail
	f.tellOf(r, f.env.Now(), "got no replacement: "+detail)
	if r.row.Spare--; r.row.Spare < 0 {
		addLoss(r.row.Losses, &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: int64(f.env.Now()), Detail: detail, CostsTry: true})
	}
}
