package lobby

import (
	"math"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A job is preempted no more once the runs that it has lost that way add up to its limit. Each counts for at least leastForfeit percent.
const (
	wholeLimit   = 100
	leastForfeit = 10
)

// Preemptible reports whether a job's next attempt may be stopped for another job. The ticket may be nil.
func Preemptible(spec *tuttiv1.JobSpec, t *rows.Ticket) bool {
	return spec.Preemptible && t.GetForfeited() < wholeLimit
}

// markPreemptible completes the task of one of a job's pieces.
func markPreemptible(task *wire.Task, spec *tuttiv1.JobSpec, t *rows.Ticket) *wire.Task {
	if task.Preemptible = Preemptible(spec, t); task.Preemptible {
		own := spec.Pieces[task.Piece]
		for _, piece := range spec.Pieces {
			task.AllNodes += piece.Nodes
			if piece.Cluster != own.Cluster && (jobspec.Remote(piece) || jobspec.Remote(own)) {
				task.FarNodes += piece.Nodes
			}
		}
	}
	return task
}

// Forfeit comes before a job is requeued, and counts its attempt if that was preempted.
func (l *Lobby) Forfeit(id uint64, spec *tuttiv1.JobSpec, runs ...*wire.RunStatus) {
	i := slices.IndexFunc(runs, func(run *wire.RunStatus) bool { return run.GetOutcome() == wire.Outcome_OUTCOME_PREEMPTED })
	if i < 0 {
		return
	}
	job, _ := l.host.Live(id)
	t := revised(job.Ticket)
	t.Forfeited += uint32(min(wholeLimit, max(leastForfeit, math.Ceil(wholeLimit*jobspec.RanFor(runs[i]).Seconds()/spec.Limit))))
	l.host.SetTicket(id, t)
}

// UnbornUrgent returns what the tasks of an account's urgent arrays that have yet to be created count against its right.
func (l *Lobby) UnbornUrgent(account string) (nodeSeconds float64) {
	for _, a := range l.chores.line {
		if spec := l.specOf(a); spec.Urgent && spec.Account == account {
			nodeSeconds += float64(a.unborn()) * jobspec.MostNodeSeconds(spec)
		}
	}
	return nodeSeconds
}
