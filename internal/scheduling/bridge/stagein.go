package bridge

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// stageTime is how much of a part's lead is for its prepare commands, and for starting and stopping them.
func stageTime(spec *wire.Part) (longest time.Duration) {
	for _, piece := range spec.Pieces {
		if piece.PrepareLimit > 0 {
			longest = max(longest, core.DurationOf(piece.PrepareLimit).Round(time.Second)+2*core.KillGrace)
		}
	}
	return longest
}

// isToStage reports whether the piece has a prepare command that has yet to succeed.
func (p *piece) isToStage() bool {
	staging := p.latest.GetStaging()
	return p.hold.row.Phase == launched && p.task().PrepareLimit > 0 && (!staging.GetOver() || staging.Trouble != "")
}

func (p *piece) stageOrder() *wire.StartShare {
	h := p.hold
	return &wire.StartShare{
		Job: h.id.Job, Attempt: h.id.Number, Task: p.task(),
		Setting: &wire.Setting{Cluster: h.cluster.Name, Nodes: p.row.Status.Nodes, Start: int64(h.start())},
	}
}

// failedStageIn returns why a prepare command has failed, or "". One that Slurm killed with its job looks
// the same, so a later scan must show that job running.
func (b *book) failedStageIn(h *hold) string {
	for _, p := range h.pieces {
		switch trouble, j := p.latest.GetStaging().GetTrouble(), p.job(); {
		case trouble == "" || j == nil || j.State != Running:
		case p.unstagedAt == 0:
			p.unstagedAt, b.hurry = b.scans, true
		case b.viewed > p.unstagedAt:
			return agent.StageFailed + " " + short(trouble)
		}
	}
	return ""
}
