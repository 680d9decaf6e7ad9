package lobby

import (
	"cmp"
	"math"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Submit saves a SubmitRequest's spec as a job or an array, unless its key has made one already, and
// returns the id. With no id and no error, the lobby has taken the call over. The answer
// must wait while the id is Busy.
func (l *Lobby) Submit(call *core.Call) (uint64, error) {
	if l.queues(call) {
		return 0, nil
	}
	submission := jobspec.Prepare(l.site, l.group, call)
	if id, err := submission.Earlier(l.env); id != 0 && l.host.LastID()/core.MaxGroups >= core.RestoredNumbers && l.ownerOf(id) == "" {
		return 0, cmp.Or(l.CheckSought(id), jobspec.KeyOfLostJob(id))
	} else if id != 0 || err != nil {
		return id, err
	}
	if l.History.AnyExpired() {
		if err := submission.Spent(l.env); err != nil {
			return 0, err
		}
	}
	if submission.Cedes && !l.cede(submission, call.NoRoom != nil) {
		return 0, unbarred("the job is bound for another scheduler")
	}
	if directions := submission.Directions(); directions != nil {
		l.env.Reply(call, directions, nil)
		return 0, nil
	}
	// To refuse a try, or to call it stale, says that its key has made no job.
	if l.MayUseKey != nil && submission.MayBeARepeat() {
		if err := l.MayUseKey(submission.Spec); err != nil {
			return 0, err
		}
	}
	if submission.Refusal == nil && call.NoRoom != nil {
		return 0, l.turnAway(submission, call.NoRoom)
	}
	if err := cmp.Or(submission.Refusal, submission.Stale()); err != nil {
		return 0, err
	}
	spec := submission.Spec
	if ok, err := l.vet(call, spec); !ok {
		return 0, err
	}
	if wait := l.numberWait(spec); 0 < wait && wait <= jobspec.MaxNumberWait {
		l.timers.Set(&timers.Timer{}, l.env.Now().Add(wait), func() { l.ServeAgain(call) })
		return 0, nil
	}
	if err := l.refusal(spec); err != nil {
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			err = l.turnAway(submission, err) // Any other asks for a plain repeat.
		}
		return 0, err
	}
	// A revocation holds only the jobs that there are when it is heard of, and a submission may have waited since before that.
	if call.Revoked != nil {
		if err := call.Revoked(); err != nil {
			return 0, err
		}
	}
	id := l.create(spec)
	l.turns.made += l.weightOf(spec)
	submission.Made(l.env, id)
	l.barred.forgive(spec.User)
	return id, nil
}

// Plan checks a spec as Submit would, and reports whether it would join the queue at
// once. If not, and there is no error, the lobby has taken the call over.
func (l *Lobby) Plan(call *core.Call, spec *tuttiv1.JobSpec) (queues bool, err error) {
	if err := jobspec.Check(l.site, l.group, spec, call.User, call.Admin); err != nil {
		return false, err
	}
	if ok, err := l.vet(call, spec); !ok {
		return false, err
	}
	if err := l.refusal(spec); err != nil {
		return false, err
	}
	ticket := l.ticketFor(math.MaxUint64, spec)
	if Open(ticket) {
		return true, nil
	}
	cause, reason := why(ticket)
	for _, d := range ticket.After {
		if state, over := l.outcome(d.Job); over && !spec.KeepWaiting {
			cause, reason = tuttiv1.Cause_CAUSE_DEPENDENCY, "it would be "+whyCancelled(d, state)
			break
		}
	}
	l.env.Reply(call, &tuttiv1.PlanResponse{Cause: cause, Reason: reason}, nil)
	return false, nil
}

// refusal returns what keeps a checked spec from becoming a new job, or nil.
func (l *Lobby) refusal(spec *tuttiv1.JobSpec) error {
	err := cmp.Or(jobspec.Hopeless(spec, l.env.Now()), jobspec.OverCap(l.site, spec),
		jobspec.OverQuota(l.site, l.group, spec, l.unfinished(spec.User)), l.overweight(spec), l.backlog(spec))
	if err == nil && l.group == core.ParentGroup {
		err = jobspec.NoTimeToStageIn(spec, l.env.Now())
	} else if err == nil {
		err = jobspec.NoSlack(spec)
	}
	if err == nil && jobspec.Crosses(spec.Pieces) {
		err = l.MayCross(spec)
	}
	if err == nil && spec.Urgent {
		err = l.MayBeUrgent(spec)
	}
	if err == nil && spec.Reservation != "" {
		err = l.MayBeTenant(spec)
	}
	if err == nil && spec.Book {
		return l.MayBook(spec)
	}
	return err
}

// ticketFor returns nil for a plain job.
func (l *Lobby) ticketFor(id uint64, spec *tuttiv1.JobSpec) *rows.Ticket {
	after := l.firstAfter(id, spec)
	if spec.Array == nil && len(spec.After) == 0 && len(after) == 0 && !spec.Held && !spec.KeepWaiting {
		return nil
	}
	ticket := &rows.Ticket{After: after, KeepWaiting: spec.KeepWaiting}
	if spec.Held {
		ticket.Hold = holdBy(spec.SubmittedBy == "")
	}
	return ticket
}

func (l *Lobby) create(spec *tuttiv1.JobSpec) uint64 {
	spec = jobspec.AsUrgent(spec)
	id := l.newID(spec)
	ticket := l.ticketFor(id, spec)
	if spec.Array == nil {
		l.Names(id, spec, ticket)
		l.host.Create(id, l.Scripts.Stow(id, jobspec.AsBooked(spec)), ticket, l.env.Now())
	} else {
		l.createArray(id, spec, ticket)
	}
	l.awaitAll(id, ticket.GetAfter())
	return id
}

// StartedKey returns the key of a live job or its array, or nil if it has none.
func (l *Lobby) StartedKey(spec *tuttiv1.JobSpec, t *rows.Ticket) *wire.StartedKey {
	if a := l.arrays[t.GetArray()]; a != nil {
		spec = l.outlineOf(a)
	}
	return jobspec.CopyKey(l.env, spec.User, spec.Key)
}
