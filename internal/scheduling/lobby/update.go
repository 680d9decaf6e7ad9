package lobby

import (
	"cmp"
	"fmt"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// Update changes a job or an array's tasks and then calls done, or changes nothing and says why.
func (l *Lobby) Update(call *core.Call, request *tuttiv1.UpdateRequest, done func()) error {
	if request.Propose != nil || request.Proposal != 0 && request.After == nil {
		return l.propose(call, request)
	}
	if l.Busy(request.Id, func() { l.host.Serve(call) }) {
		return nil
	}
	if ok, err := l.vetAfter(call, request); !ok {
		return err
	}
	err := l.updateOnce(call, request)
	if err == nil && !l.Busy(request.Id, done) {
		done()
	}
	return err
}

// vetUpdate returns what carries out a request, or else why it is refused.
func (l *Lobby) vetUpdate(by caller, request *tuttiv1.UpdateRequest) (do func(), _ error) {
	owner, ids := l.ownerOf(request.Id), l.targets(request.Id)
	if owner == "" {
		return nil, l.Absent(request.Id)
	}
	change := &rows.Change{By: by.user, Admin: by.admin, Hold: holdOf(request, by.user == owner || request.AsOwner), Priority: request.Priority, Limit: request.Limit}
	change.Settle, change.FreeTurn, change.Rerun, change.AddToLimit = request.Settle, request.FreeTurn, request.Rerun, request.AddToLimit
	err := cmp.Or(l.MayUpdate(request), jobspec.MayUpdate(owner, by.user, by.admin, request))
	if change.Requeue = request.Requeue; change.Requeue {
		err = cmp.Or(err, l.vetRequeue(change, request, ids))
	} else {
		err = cmp.Or(err, l.affordsEvents(owner, change), l.checkAfter(request),
			l.checkSettle(change, request.Id, ids), l.checkLimit(request, ids), l.checkHold(change, request.Id, ids), l.checkRerun(change, request.Id, ids))
	}
	if err != nil {
		return nil, err
	}
	return func() { l.apply(request, change) }, nil
}

// apply sets a limit while its job is out of the queue: after new dependencies that take it out, and before any that let it in.
func (l *Lobby) apply(request *tuttiv1.UpdateRequest, change *rows.Change) {
	a := l.arrays[request.Id]
	if a == nil && l.takesOut(request) {
		l.setAfter(request.Id, request.After.After, change.By)
	} else if request.After != nil {
		defer l.setAfter(request.Id, request.After.After, change.By)
	}
	if a != nil {
		change.DropAfter = request.After != nil
		l.setArrayLimit(a, request.Limit)
		l.assign(a, &rows.Chore{Kind: rows.Chore_KIND_CHANGE, Change: change})
	} else if job, ok := l.changeable(request.Id); ok {
		l.change(request.Id, change)
		if a := l.arrays[job.Ticket.GetArray()]; a != nil {
			l.fill(a)
		}
	}
}

func holdOf(request *tuttiv1.UpdateRequest, byOwner bool) *tuttiv1.Cause {
	switch {
	case request.Held == nil:
		return nil
	case !*request.Held:
		return tuttiv1.Cause_CAUSE_UNSPECIFIED.Enum()
	}
	return holdBy(byOwner).Enum()
}

// holdBy returns a person's hold. Anyone but the owner is an admin.
func holdBy(owner bool) tuttiv1.Cause {
	if owner {
		return tuttiv1.Cause_CAUSE_HELD
	}
	return tuttiv1.Cause_CAUSE_HELD_BY_ADMIN
}

// change applies to an unfinished job what of c is news to it. Its array then needs filling.
func (l *Lobby) change(id uint64, c *rows.Change) {
	job, _ := l.host.Live(id)
	if c.Requeue {
		if l.mayRecall(id, job) {
			l.holdUnderCover(id, job, c)
			job, _ = l.host.Live(id)
			l.recall(id, job, c.By, c.GetHold())
		}
		return
	}
	was := holdOn(job.Ticket)
	switch {
	case c.Revocation:
		l.coverHold(id, job)
	case l.holdUnderCover(id, job, c):
	case c.Hold == nil || was == *c.Hold || was == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN && !c.Admin:
	case releases(c) && !c.Rerun && holdBeneath(job.Ticket) != 0:
		l.uncoverHold(id, job, c.By)
	case releases(c) && !c.Rerun && was == heldAfterRestore && l.setApartIfLate(id):
	case rerunsUnasked(c, job):
		l.keepInDoubt(id, job, c.By)
	default:
		l.setHold(id, *c.Hold, c.By)
	}
	l.takeWord(id, c)
	if c.DropAfter {
		l.dropAfter(id)
	}
	if limit := *cmp.Or(c.Limit, &job.Limit) + c.AddToLimit; !job.Placed && job.Limit != limit {
		l.host.Note(id, jobspec.LimitNote(limit, c.By))
		l.host.SetLimit(id, limit)
	}
	priority := c.GetPriority()
	if job.Urgent {
		priority = jobspec.UrgentPriority(priority)
	}
	if c.Priority != nil && job.Priority != priority {
		l.host.Note(id, fmt.Sprintf("priority set to %d by %s", *c.Priority, c.By))
		l.host.SetPriority(id, priority)
	}
}

// targets returns the unfinished jobs that the id of a job or an array stands for.
func (l *Lobby) targets(id uint64) (ids []uint64) {
	if _, ok := l.changeable(id); ok {
		return []uint64{id}
	}
	if a := l.arrays[id]; a != nil {
		for task, job := range l.liveTasks(a) {
			if !jobspec.Finished(job.State) {
				ids = append(ids, task)
			}
		}
	}
	return ids
}

// checkHold refuses to end an admin's hold for anyone else. A job that has begun is held
// only from its next attempt, so a hold is refused if they all have.
func (l *Lobby) checkHold(c *rows.Change, named uint64, ids []uint64) error {
	if c.Hold == nil {
		return nil
	}
	late := 0
	for _, id := range ids {
		job, _ := l.host.Live(id)
		if job.Begun {
			late++
		}
		if holdOn(job.Ticket) == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN && *c.Hold == 0 && !c.Admin {
			return connect.Errorf(connect.CodePermissionDenied, "an admin holds job %d, so only an admin may release it", id)
		}
	}
	if *c.Hold != 0 && late == len(ids) {
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d is starting, running or finished, so it is too late to hold it", named)
	}
	return nil
}

func (l *Lobby) setHold(id uint64, hold tuttiv1.Cause, by string) {
	l.noteDecision()
	job, _ := l.host.Live(id)
	t, a := revised(job.Ticket), l.arrays[job.Ticket.GetArray()]
	t.Hold, t.Beneath = hold, nil
	if t.Recall.GetHold() != 0 {
		t.Recall = &rows.Recall{Attempt: t.Recall.Attempt, By: t.Recall.By, Heeded: t.Recall.Heeded}
	}
	if hold == 0 {
		t.Tries, t.TriesBefore, t.LastTry, t.Restored = 0, 0, "", 0
		t.ReleasedIn = l.keepAside(id, job)
		l.host.Note(id, "released by "+by)
	} else {
		l.host.Note(id, "held by "+by)
	}
	if a == nil {
		l.host.SetTicket(id, t)
		return
	}
	job.Ticket = t
	l.reseat(a, id, job)
}
