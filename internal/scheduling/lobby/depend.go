package lobby

import (
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// Asked returns a job's spec, with the dependencies that it was last given. The ticket may be nil.
func Asked(spec *tuttiv1.JobSpec, t *rows.Ticket) *tuttiv1.JobSpec {
	if t.GetAsked() != nil {
		spec = proto.CloneOf(spec)
		spec.After = t.Asked.After
	}
	return spec
}

// vetAfter is vet for a request that may change dependencies.
func (l *Lobby) vetAfter(call *core.Call, request *tuttiv1.UpdateRequest) (ok bool, err error) {
	if request.After == nil {
		return true, nil
	}
	if err := jobspec.CheckNewAfter(request); err != nil {
		return false, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	return l.vet(call, &tuttiv1.JobSpec{After: request.After.After})
}

// checkAfter refuses new dependencies for what may have started.
func (l *Lobby) checkAfter(request *tuttiv1.UpdateRequest) error {
	if request.After == nil {
		return nil
	}
	if a := l.arrays[request.Id]; a != nil {
		if allOutside := a.inside == 0 && len(a.row.Chores) == 0 && finished(a.row.Over) == 0; len(a.row.After) == 0 && !allOutside {
			return connect.Errorf(connect.CodeFailedPrecondition,
				"array %d no longer waits as a whole: hold it first if no task has started, or change its tasks, as in %[1]d_4", request.Id)
		}
	} else if job, ok := l.changeable(request.Id); !ok || job.Begun || job.Fenced {
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d is starting, running or finished, so it is too late to change what it waits for", request.Id)
	}
	return l.affords(l.ownerOf(request.Id), afterWeight(request.After))
}

// takesOut reports whether a request gives a job something to wait for, so that it loses any promised start.
func (l *Lobby) takesOut(request *tuttiv1.UpdateRequest) bool {
	return len(l.unmet(request.After.GetAfter())) > 0
}

// setAfter replaces all the dependencies of a job, a task or an array.
func (l *Lobby) setAfter(id uint64, after []*tuttiv1.Dependency, by string) {
	l.growth.add(id, l.ownerOf(id), afterWeight(&tuttiv1.Dependencies{After: after}))
	unmet := l.unmet(after)
	if a := l.arrays[id]; a != nil {
		a.spec = proto.CloneOf(l.specOf(a))
		a.spec.After, a.row.Overtaken = after, false
		l.saveSpec(a)
		l.setArrayAfter(a, unmet)
	} else {
		job, _ := l.host.Live(id)
		job.Ticket = revised(job.Ticket)
		job.Ticket.After, job.Ticket.Asked = unmet, &tuttiv1.Dependencies{After: after}
		job.Ticket.Detached = job.Ticket.Array != 0
		l.names[id] = after
		l.host.Note(id, "set to wait for "+cmp.Or(jobspec.FormatAfter(after...), "nothing")+" by "+by)
		l.retick(id, job)
	}
	l.awaitAll(id, unmet)
}

// dropAfter leaves a task with only its array's dependencies, unless it may have started.
func (l *Lobby) dropAfter(id uint64) {
	if job, _ := l.host.Live(id); !job.Begun && !job.Fenced && (len(job.Ticket.After) > 0 || job.Ticket.Asked != nil) {
		job.Ticket = revised(job.Ticket)
		job.Ticket.After, job.Ticket.Asked, job.Ticket.Detached = nil, nil, false
		delete(l.names, id)
		if job.Ticket.Outside == tuttiv1.Cause_CAUSE_DEPENDENCY {
			l.host.SetTicket(id, job.Ticket) // It is seated in its turn, with the others.
		} else {
			l.retick(id, job)
		}
	}
}

// retick saves a job's ticket after a change of its dependencies.
func (l *Lobby) retick(id uint64, job Job) {
	if a := l.arrays[job.Ticket.Array]; a != nil {
		l.reseat(a, id, job)
		l.fillSoon(a)
	} else {
		l.host.SetTicket(id, job.Ticket)
	}
}

func (l *Lobby) setArrayAfter(a *array, unmet []*tuttiv1.Dependency) {
	if i := slices.IndexFunc(unmet, (*tuttiv1.Dependency).GetFailed); i > 0 {
		unmet[0], unmet[i] = unmet[i], unmet[0]
	}
	wasStuck := a.stuck()
	a.row.After = unmet
	l.save(a)
	if len(unmet) == 0 || a.stuck() != wasStuck {
		l.assign(a, &rows.Chore{Kind: rows.Chore_KIND_RESEAT})
	}
}

// detains reports whether its dependencies keep a task out.
func (a *array) detains(t *rows.Ticket) bool { return len(a.row.After) > 0 && !t.Detached }

// stuck reports whether one of its dependencies can never be met. That one is the first.
func (a *array) stuck() bool { return len(a.row.After) > 0 && a.row.After[0].Failed }

// counterparts is [jobspec.Counterparts], without those that have been met.
func (l *Lobby) counterparts(spec *tuttiv1.JobSpec) func(index uint32) []*tuttiv1.Dependency {
	all := jobspec.Counterparts(spec)
	return func(index uint32) []*tuttiv1.Dependency { return l.unmet(all(index)) }
}

// firstAfter returns the unmet dependencies of a new job or array, as a whole.
func (l *Lobby) firstAfter(id uint64, spec *tuttiv1.JobSpec) []*tuttiv1.Dependency {
	after := l.unmet(slices.DeleteFunc(slices.Clone(spec.After), func(d *tuttiv1.Dependency) bool {
		return d.Job == 0 || jobspec.TaskByTask(spec, d) || jobspec.OnNamesake(d)
	}))
	if jobspec.Singleton(spec) {
		block := blockAfter(spec.After, 0)
		if len(block) < namesakeBlock { // A full one must have an end to bring on the next.
			block = l.unmet(block)
		}
		after = slices.Concat(after, block, l.namesake(id, spec.User, spec.Name))
	}
	// A cancelled job can be retried while it is still saving its work.
	if old := jobspec.RetryOf(spec); old != 0 && old < id && core.GroupOf(old) == l.group {
		after = append(after, l.unmet([]*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: old}})...)
	}
	return after
}
