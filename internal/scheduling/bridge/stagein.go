package bridge

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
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
	return p.hold.row.Phase == launched && p.hold.row.Committed != nil && p.task().PrepareLimit > 0 && (!staging.GetOver() || staging.Trouble != "")
}

// beginStageIn returns the order for it.
func (p *piece) beginStageIn() *wire.StartShare {
	h := p.hold
	if p.row.StagedFrom == 0 {
		p.row.StagedFrom, p.row.StagedUntil = int64(h.env.Now()), int64(h.env.Now())
		h.save()
	}
	return &wire.StartShare{
		Job: h.id.Job, Attempt: h.id.Number,
		Setting: &wire.Setting{Cluster: h.cluster.Name, Nodes: p.row.Status.Nodes, Start: int64(h.start())},
	}
}

// A pilot that is given up during its stage-in is kept, with a fence, until its nodes are empty. Meanwhile its
// hold begins no other stage-in, without which it cannot start, and lingers if it ends.

// abandon is for a piece that is being dropped.
func (b *book) abandon(p *piece) {
	h := p.hold
	p.row.Ending, h.row.Abandoned = nil, append(h.row.Abandoned, p.row)
	b.followAbandoned(h, p.row).fence(true)
}

func (b *book) followAbandoned(h *hold, row *rows.BridgeHold_Piece) *piece {
	p := &piece{hold: h, row: row, abandoned: true, sightings: newSightings(b.env.Now())}
	h.abandoned, b.abandoned[row.Token] = append(h.abandoned, p), p
	return p
}

// awaitAbandoned forgets those whose fences are over.
func (b *book) awaitAbandoned(h *hold) {
	for i, p := range slices.Backward(h.abandoned) {
		if b.awaitWord(p); p.row.Status.Fence == 0 {
			h.abandoned, h.row.Abandoned = slices.Delete(h.abandoned, i, i+1), slices.Delete(h.row.Abandoned, i, i+1)
			delete(b.abandoned, p.row.Token)
			h.save()
		}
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

// noteStageIn follows a call. It bounds what a new leader does not charge for, if it never hears the pilot.
func (p *piece) noteStageIn() {
	if p.row.StagedFrom != 0 && p.heard.Sub(core.Time(p.row.StagedUntil)) >= time.Minute {
		p.row.StagedUntil = int64(p.heard)
	}
}

// chargeStageIn is for a pilot that has go or is dropped. It counts from the beginning to the pilot's last word,
// and at most the limit. The caller saves the hold.
func (p *piece) chargeStageIn() {
	row, from, until := p.hold.row, core.Time(p.row.StagedFrom), core.Time(p.row.StagedUntil)
	if p.latest != nil {
		until = p.heard
	}
	if p.row.StagedFrom, p.row.StagedUntil = 0, 0; from == 0 || until <= from {
		return
	}
	i := slices.IndexFunc(row.StageIns, func(s *wire.RunStatus) bool { return s.Piece == p.row.Status.Piece })
	if i < 0 {
		i, row.StageIns = len(row.StageIns), append(row.StageIns, &wire.RunStatus{Piece: p.row.Status.Piece})
	}
	took := min(until.Sub(from), time.Duration(p.task().PrepareLimit))
	row.StageIns[i].NodeSeconds = new(row.StageIns[i].GetNodeSeconds() + float64(p.size())*took.Seconds())
}
