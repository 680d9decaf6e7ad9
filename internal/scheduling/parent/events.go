package parent

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// publish tells readers of the latest entry in a workflow's history, and gives the event its times.
func (g *registry) publish(w *workflow, event *tuttiv1.JobEvent) {
	entry := w.row.History[len(w.row.History)-1]
	event.Time, event.Start = entry.At, entry.Start
	g.lobby.Publish(w.id, w.asked, w.row.Ticket, event)
}

// publishEnd is the one way in which readers hear that a workflow has finished. Its history must end with that.
func (g *registry) publishEnd(job *tuttiv1.Job, ticket *rows.Ticket) {
	s := job.Summary
	event := &tuttiv1.JobEvent{Event: jobspec.Word(s.State), Time: job.History[len(job.History)-1].At, ExitCode: job.ExitCode, Reason: toldReason(s)}
	g.lobby.Publish(s.Id, job.Spec, ticket, event)
}

// publishStart adds a start on every cluster to a history that has none of the attempt's end, and tells readers of it.
func (g *registry) publishStart(id uint64, spec *tuttiv1.JobSpec, ticket *rows.Ticket, history []*tuttiv1.Event, at float64) []*tuttiv1.Event {
	at = max(at, history[len(history)-1].At) // The news may have been long on its way.
	g.lobby.Publish(id, spec, ticket, &tuttiv1.JobEvent{Event: jobspec.EventStarted, Time: at})
	return append(jobspec.Trim(history, 1, maxHistory-1), &tuttiv1.Event{At: at, Text: "started on every cluster"})
}

// A cancel can cross a start on its way. No event may follow the last, so that of the cancel waits a moment for word of the start.

// mayBeStarting reports whether a workflow that is being cancelled has had go, and has yet to be told of as started.
func (w *workflow) mayBeStarting() bool {
	return w.begun() && w.row.State == tuttiv1.State_STATE_PROMISED && !w.every((*part).ended) &&
		every(w.runs(), func(run *wire.RunStatus) bool { return !notStarted(run) || mayYetStart(run) })
}

// awaitStart takes such a workflow once it is dying.
func (r *runner) awaitStart(w *workflow) {
	d := r.dying[w.id]
	for _, run := range w.runs() {
		d.Starts = append(d.Starts, run.GetStarted())
	}
	r.env.Put(core.NumberKey(dyingTable, w.id), d)
	r.tellOfCancelSoon(d)
}

func (r *runner) tellOfCancelSoon(d *rows.ParentDying) {
	r.timers.Set(new(timers.Timer), r.env.Now().Add(jobspec.StartPatience), func() { r.tellOfCancel(d) })
}

// hearOfStart takes a report on an attempt that is not current.
func (r *runner) hearOfStart(report *wire.Report) {
	d := r.dying[report.Job]
	if d.GetStarts() == nil || d.Attempt != report.Attempt {
		return
	}
	for _, run := range report.Pieces {
		if int(run.Piece) < len(d.Starts) {
			d.Starts[run.Piece] = run.Started
		}
	}
	if r.env.Put(core.NumberKey(dyingTable, d.Job), d); !slices.Contains(d.Starts, 0) {
		r.tellOfCancel(d)
	}
}

// tellOfCancel ends that wait, if it goes on.
func (r *runner) tellOfCancel(d *rows.ParentDying) {
	starts, job := d.Starts, r.stored(d.Job)
	if starts == nil {
		return
	}
	d.Starts = nil
	if r.env.Put(core.NumberKey(dyingTable, d.Job), d); job == nil {
		return
	}
	if first, last := slices.Min(starts), len(job.History)-1; first != 0 {
		end := job.History[last]
		job.Summary.Start = min(core.Time(first).Seconds(), job.Ended)
		job.History = append(r.publishStart(d.Job, job.Spec, d.Ticket, job.History[:last], min(job.Summary.Start, end.At)), end)
		r.keep(job)
	}
	r.publishEnd(job, d.Ticket)
}
