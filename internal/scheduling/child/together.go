package child

import (
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/planner"
)

// freeTogether follows a change to one of a hold's runs. The nodes of its pieces wait a little for each other.
func (b *book) freeTogether(h *hold, o *occupant) {
	if len(h.runs) < 2 {
		return
	}
	job := o.run.ID.Job
	if s := o.run.Status; s.GetEnded() != 0 && s.Started != 0 && o.run.KeptUntil() == 0 {
		b.planner.PieceEnded(planner.Span{Job: job, From: int64(b.env.Now()), Until: int64(o.until), Take: o.take})
	}
	left := func(s *wire.RunStatus) bool { return s.GetEnded() == 0 && s.GetSilence().GetNodes() == "" }
	b.planner.PiecesLeft(job, h.anyRun(left), h.anyRun(func(s *wire.RunStatus) bool { return left(s) && s.GetOutcome() != 0 }))
}
