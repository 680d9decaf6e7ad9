package bridge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A receipt from before a restore may show that a workflow should not run again unasked. It stays in Slurm,
// and the fence stands, until the parent has acknowledged it. So a new leader finds it too.

// unreported returns what a job says of an old piece, or nil unless it is such a receipt that the parent has yet to hear of.
func (c *clerk) unreported(j *Job) *wire.OldPiece {
	share := j.Receipt.GetShare()
	if !c.state.Fenced || !share.GetRan() || j.State >= Completing || c.oldWorkflow(j.Label) == 0 {
		return nil
	}
	run := &wire.RunStatus{
		Nodes: c.cluster.Name, Outcome: share.Outcome, ExitCode: share.ExitCode, Wish: share.Wish,
		ExitedWithZero: j.Receipt.Findings.GetExitedWithZero() || jobspec.ZeroInGrace(share),
	}
	piece := &wire.OldPiece{Job: c.oldWorkflow(j.Label), Attempt: j.Receipt.Attempt, Report: jobspec.OldStartReport(run), Stopped: !jobspec.MayBeDone(run)}
	if slices.ContainsFunc(c.line.oldPieces, func(heard *wire.OldPiece) bool { return proto.Equal(heard, piece) }) {
		return nil
	}
	return piece
}

// reportOldReceipts reports whether there are any.
func (c *clerk) reportOldReceipts() bool {
	var pieces []*wire.OldPiece
	for _, j := range c.view.own {
		if piece := c.unreported(j); piece != nil {
			pieces = append(pieces, piece)
		}
	}
	if pieces != nil {
		c.tell(&wire.JobNews{OldPieces: pieces})
	}
	return pieces != nil
}
