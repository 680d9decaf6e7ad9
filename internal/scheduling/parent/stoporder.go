package parent

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A release begins the grace of all of an attempt's pieces at once, so nothing here delays a SIGKILL. A piece that
// others need only puts off its SIGTERM until its cue, or until its grace is nearly over.

// endedAmong has a bit for each piece that has ended. One that its cluster has forgotten may be in its grace, until that cluster lifts its fence.
func endedAmong(runs []*wire.RunStatus) (ended uint64) {
	for _, run := range runs {
		if hasEnded(run) && (!run.Untold || !jobspec.Lost(run.Outcome)) {
			ended |= 1 << uint(run.Piece)
		}
	}
	return ended
}

// stopInOrder follows the release of a workflow's parts.
func (r *runner) stopInOrder(w *workflow) {
	ended := endedAmong(w.runs())
	for _, pt := range w.parts {
		if pt.ended() && !r.fencedOn(w.id, []int32{pt.link.number()}) {
			for _, piece := range pt.pieces {
				ended |= 1 << uint(piece)
			}
		}
	}
	due := jobspec.StopOrderOf(w.spec.Pieces).Due(ended)
	for _, pt := range w.parts {
		if cues := (&wire.Cues{Job: w.id, Attempt: w.row.Attempt, Finish: due}); pt.link.open && !pt.ended() && pt.cued.add(cues) {
			r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Cues{Cues: cues}})
		}
	}
}

// keepStopOrder lets that go on for a workflow that is cancelled while it runs, and so leaves memory.
func (r *runner) keepStopOrder(w *workflow, d *rows.ParentDying) {
	if w.begun() && d.Attempt == w.row.Attempt {
		d.StopsAfter, d.EndedPieces = jobspec.StopOrderOf(w.spec.Pieces), endedAmong(w.runs())
		d.Rendezvous = w.row.Rendezvous
		r.cueDying(d, d.Groups...)
	}
}

// followStopOrder takes a report on an attempt that is not current, and that has been released. A new session repeats the cues.
func (r *runner) followStopOrder(l *link, report *wire.Report, newSession bool) {
	d := r.dying[report.Job]
	if d.GetStopsAfter() == nil || d.Attempt != report.Attempt {
		return
	}
	if ended := d.EndedPieces | endedAmong(report.Pieces); ended != d.EndedPieces {
		d.EndedPieces = ended
		r.env.Put(core.NumberKey(dyingTable, d.Job), d)
		r.cueDying(d, d.Groups...)
	} else if newSession {
		r.cueDying(d, l.number())
	}
}

func (r *runner) cueDying(d *rows.ParentDying, groups ...int32) {
	if due := jobspec.StopOrder(d.StopsAfter).Due(d.EndedPieces); due != nil {
		for _, group := range groups {
			r.send(r.link(int(group)), &wire.ToChild{Body: &wire.ToChild_Cues{Cues: &wire.Cues{Job: d.Job, Attempt: d.Attempt, Finish: due}}})
		}
	}
}
