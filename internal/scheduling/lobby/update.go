package lobby

import (
	"fmt"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// Update changes a job, or an array's tasks, or changes nothing and says why.
func (l *Lobby) Update(call *core.Call, request *tuttiv1.UpdateRequest) error {
	return jobspec.ChangeOnce(l.env, call, request.Key, func() error { return l.update(call, request) })
}

func (l *Lobby) update(call *core.Call, request *tuttiv1.UpdateRequest) error {
	owner, ids := l.targets(request.Id)
	if owner == "" {
		return jobspec.NotFound(l.site, l.group, request.Id)
	}
	if err := jobspec.MayUpdate(owner, call.User, call.Admin, request); err != nil {
		return err
	}
	relimited, err := l.toRelimit(request, ids)
	if err != nil {
		return err
	}
	if request.Held != nil {
		var hold tuttiv1.Cause
		if *request.Held && call.User == owner {
			hold = tuttiv1.Cause_CAUSE_HELD
		} else if *request.Held {
			hold = tuttiv1.Cause_CAUSE_HELD_BY_ADMIN
		}
		if err := l.setHolds(call, request.Id, ids, hold); err != nil {
			return err
		}
	}
	if request.Limit != nil {
		l.setLimits(request.Id, relimited, *request.Limit, call.User)
	}
	for _, id := range ids {
		if job, _ := l.host.Live(id); request.Priority != nil && job.Priority != *request.Priority {
			l.host.Note(id, fmt.Sprintf("priority set to %d by %s", *request.Priority, call.User))
			l.host.SetPriority(id, *request.Priority)
		}
	}
	return nil
}

// targets returns the owner of a job or array, or "", and the unfinished jobs that
// the id stands for.
func (l *Lobby) targets(id uint64) (owner string, ids []uint64) {
	if job, live := l.host.Live(id); live && !jobspec.Finished(job.State) {
		return job.User, []uint64{id}
	} else if live {
		return job.User, nil
	}
	a := l.find(id)
	if a == nil {
		return l.host.Archived(id).GetUser(), nil
	}
	for task, job := range l.liveTasks(a) {
		if !jobspec.Finished(job.State) {
			ids = append(ids, task)
		}
	}
	return l.specOf(a).User, ids
}

// setHolds holds the jobs, or releases them if hold is zero. One that has begun is held
// only from its next attempt, so a hold is refused if they all have.
func (l *Lobby) setHolds(call *core.Call, named uint64, ids []uint64, hold tuttiv1.Cause) error {
	var changing []uint64
	late := 0
	for _, id := range ids {
		job, _ := l.host.Live(id)
		if job.Begun {
			late++
		}
		switch was := job.Ticket.GetHold(); {
		case was == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN && hold == 0 && !call.Admin:
			return connect.Errorf(connect.CodePermissionDenied, "an admin holds job %d, so only an admin may release it", id)
		case was != hold && (hold == 0 || was != tuttiv1.Cause_CAUSE_HELD_BY_ADMIN):
			changing = append(changing, id)
		}
	}
	if hold != 0 && late == len(ids) {
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d is starting, running or finished, so it is too late to hold it", named)
	}
	var a *array
	for _, id := range changing {
		a = l.setHold(id, hold, call.User)
	}
	if a != nil {
		l.fill(a)
	}
	return nil
}

// setHold returns the job's array, if it has one, which then needs filling.
func (l *Lobby) setHold(id uint64, hold tuttiv1.Cause, by string) *array {
	job, _ := l.host.Live(id)
	t, a := revised(job.Ticket), l.arrays[job.Ticket.GetArray()]
	if t.Hold = hold; hold == 0 {
		t.Tries, t.LastTry = 0, ""
		l.host.Note(id, "released by "+by)
	} else {
		l.host.Note(id, "held by "+by)
	}
	if a == nil {
		l.host.SetTicket(id, t)
		return nil
	}
	job.Ticket = t
	l.reseat(a, id, job)
	return a
}
