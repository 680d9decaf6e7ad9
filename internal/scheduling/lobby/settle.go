package lobby

import (
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A batch passes ends on to about jobsPerBatch jobs, so that neither a long chain nor a
// crowd of dependents keeps the scheduler from its other work. The rest follow after
// endsPause. A row with afterPerJob dependencies counts as one job more, and so do as many
// dependents that an earlier end has already settled. Work is counted in those.
const (
	jobsPerBatch = 1000
	afterPerJob  = 16
	endsPause    = time.Millisecond

	backlogPatience = time.Second
)

// ended takes the end of one of this scheduler's jobs or arrays.
func (l *Lobby) ended(id uint64, state tuttiv1.State) {
	l.growth.drop(id)
	if l.watches[id] == nil {
		return
	}
	end := &wire.JobNews_End{Job: id, State: state, Cancelled: state == tuttiv1.State_STATE_CANCELLED, Lost: state == 0 && l.host.RestoredAlone()}
	if !end.Cancelled && state != tuttiv1.State_STATE_COMPLETED {
		a := l.find(id)
		end.Cancelled = a != nil && a.row.Over.Counts[tuttiv1.State_STATE_CANCELLED] > 0
	}
	l.passOn(end)
}

// passOn has an end passed on, if anyone awaits it.
func (l *Lobby) passOn(end *wire.JobNews_End) {
	if !end.Lost {
		l.unshelve(end.Job)
	}
	w := l.watches[end.Job]
	if w == nil || w.end != nil {
		return
	}
	if end.Lost {
		l.shelve(end.Job, w)
	}
	w.end = end
	l.ends = append(l.ends, w)
	if len(l.ends) == 1 {
		if !l.reseating() {
			l.behindSince = l.env.Now()
		}
		l.timers.Set(&l.drain, l.env.Now(), l.passOnEnds)
	}
}

// passOnEnds may stop early, because a new leader finds the same ends in the archives.
func (l *Lobby) passOnEnds() {
	for done := 0; len(l.ends) > 0 && done < jobsPerBatch*afterPerJob; {
		switch w := l.ends[0]; {
		case len(w.groups) > 0:
			l.host.Tell(w.groups[0], &wire.JobNews{End: w.end})
			w.groups, done = w.groups[1:], done+afterPerJob
		case len(w.dependents) > 0:
			done += l.settle(w.dependents[0])
			w.dependents = w.dependents[1:]
		default:
			delete(l.watches, w.end.Job)
			l.ends = l.ends[1:]
		}
	}
	if len(l.ends) > 0 {
		l.timers.Set(&l.drain, l.env.Now().Add(endsPause), l.passOnEnds)
	}
}

// lettingIn reports whether some jobs whose dependencies have been met may have yet to join the queue.
func (l *Lobby) lettingIn() bool {
	return slices.ContainsFunc(l.ends, func(w *watch) bool { return w.fewest <= len(l.ends) }) || l.reseating()
}

// reseating reports whether that is so of some array's tasks.
func (l *Lobby) reseating() bool {
	return slices.ContainsFunc(l.chores.line, func(a *array) bool { return a.has(rows.Chore_KIND_RESEAT) })
}

// backlog refuses a new dependent once letting them in has been behind for backlogPatience. Passes wait
// for that, so a stream of dependents could otherwise stop all starts.
func (l *Lobby) backlog(spec *tuttiv1.JobSpec) error {
	if len(spec.After) == 0 || l.env.Now().Sub(l.behindSince) < backlogPatience || !l.lettingIn() {
		return nil
	}
	return connect.NewError(connect.CodeUnavailable, "the scheduler is busy letting in other jobs whose dependencies have ended")
}

// settle applies the known ends to a job or array, and returns how much work that was.
func (l *Lobby) settle(id uint64) (work int) {
	if a := l.arrays[id]; a != nil {
		return l.settleArray(a)
	}
	job, ok := l.changeable(id)
	after := job.Ticket.GetAfter()
	if !ok || len(after) == 0 {
		return 1
	}
	switch rest, failure := l.cross(id, after, l.sweeps.canceller(id, job.User), job.Ticket.KeepWaiting); {
	case failure != "":
		if !l.reprieve(id) {
			l.host.Cancel(id, failure)
		}
	case !slices.Equal(rest, after):
		job.Ticket = revised(job.Ticket)
		job.Ticket.After = rest
		l.retick(id, job)
	}
	return afterPerJob + len(after)
}

func (l *Lobby) settleArray(a *array) (work int) {
	work = afterPerJob + len(a.row.After)
	spec := l.outlineOf(a)
	switch rest, failure := l.cross(a.row.Id, a.row.After, l.sweeps.canceller(a.row.Id, spec.User), spec.KeepWaiting || a.row.Overtaken); {
	case failure != "":
		if !l.reprieve(a.row.Id) {
			l.cancelArray(a, failure, true)
		}
		return work + afterPerJob*int(a.row.Tasks)
	case !slices.Equal(rest, a.row.After):
		l.setArrayAfter(a, rest)
		if len(rest) == 0 {
			work += afterPerJob * int(a.row.Tasks)
		}
	}
	return work
}

// cross returns the dependencies that the known ends leave unmet, or says why one never
// can be met. Taking all that are known spares saving a long list once for each.
//
// A canceller has named the job in a cancel that has not been made here. It may have been made
// elsewhere, so an end that it could have caused meets nothing.
func (l *Lobby) cross(id uint64, after []*tuttiv1.Dependency, canceller string, keepWaiting bool) (rest []*tuttiv1.Dependency, failure string) {
	for _, d := range after {
		switch w := l.watches[d.Job]; {
		case w == nil || w.end == nil || d.Failed && !revives(w.end, d, keepWaiting):
			rest = append(rest, d)
		case w.end.Lost, !meets(w.end.State, d) && keepWaiting:
			rest = append(rest, &tuttiv1.Dependency{Kind: d.Kind, Job: d.Job, Failed: true, Lost: w.end.Lost})
		case !meets(w.end.State, d):
			return nil, whyCancelled(d, w.end.State)
		case canceller != "" && w.end.Cancelled:
			return nil, cancelledBy(canceller)
		case d.Kind == tuttiv1.Dependency_KIND_SINGLETON && core.GroupOf(d.Job) == l.group:
			rest = append(rest, l.nextNamesake(id)...)
		}
	}
	if i := slices.IndexFunc(after, jobspec.OnNamesake); i >= 0 && !slices.ContainsFunc(rest, jobspec.OnNamesake) {
		rest = append(rest, l.nextBlock(id, after[i].Job)...)
	}
	for _, d := range rest {
		if w := l.watches[d.Job]; w != nil {
			w.fewest = min(w.fewest, len(rest))
		}
	}
	return rest, ""
}

// meets is false for an id that was never given out, such as one that a restore skipped.
func meets(state tuttiv1.State, d *tuttiv1.Dependency) bool {
	return state != 0 && jobspec.Meets(state, d.Kind)
}

// whyCancelled explains an end that does not meet a dependency.
func whyCancelled(d *tuttiv1.Dependency, state tuttiv1.State) string {
	if state == 0 {
		return fmt.Sprintf("cancelled: it needed %s, and there is no such job", jobspec.FormatAfter(d))
	}
	return fmt.Sprintf("cancelled: it needed %s, and that job ended as %s", jobspec.FormatAfter(d), jobspec.Word(state))
}
