package lobby

import (
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// untold reports whether a job is held because nobody knows how it ended.
func untold(t *rows.Ticket) bool { return t.GetTries() == 0 && t.GetLastTry() != "" }

// Waived reports whether a person has released a job since it was held for the end of an attempt, or must before it runs again.
func Waived(t *rows.Ticket, attempt uint32) bool {
	return attempt < t.GetDoubted() || attempt == t.GetDoubted() && (!untold(t) || t.Restored != 0)
}

// Follow holds a waiting job that is in doubt, and lets one go that no longer is. Other fates are for the host to carry out.
func (l *Lobby) Follow(id uint64, v jobspec.Verdict) {
	job, _ := l.host.Live(id)
	switch t := job.Ticket; {
	case t.GetRestored() == heldAfterRestore && v.Exited >= max(1, t.Doubted):
		t = revised(t)
		SetApart(t, "it has exited with 0 since the backup that was restored, though not all of it ended soundly")
		l.host.SetTicket(id, t)
	case t.GetRestored() != 0 || untold(t) && t.Doubted == 0:
	case v.Fate == jobspec.InDoubt:
		if t.GetDoubted() != v.Attempt || t.GetLastTry() != v.Why {
			l.holdInDoubt(id, v.Attempt, v.Why)
		}
	case untold(t) && strings.HasPrefix(t.LastTry, noWordAndNoStart):
		if l.host.MayYetComplete(id) == 0 {
			l.host.Settle(id, tuttiv1.State_STATE_FAILED, strings.TrimPrefix(t.LastTry, noWordAndNoStart))
		}
	case untold(t):
		l.endDoubt(id, job)
	}
}

func (l *Lobby) holdInDoubt(id uint64, attempt uint32, why string) {
	job, _ := l.host.Live(id)
	t := revised(job.Ticket)
	t.Tries, t.TriesBefore, t.LastTry, t.Doubted = 0, max(t.Tries, t.TriesBefore), why, attempt
	if t.Hold == 0 {
		l.holdAfterTry(id, t, "held, since it may have completed")
	}
	l.saveTries(id, t)
}

// endDoubt undoes holdInDoubt. A person's hold stands, and so does one for the job's tries.
func (l *Lobby) endDoubt(id uint64, job Job) {
	tries := job.Ticket.TriesBefore
	if job.Ticket.Hold == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES && tries < MaxTries {
		if l.env.Witnessing() {
			l.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_JOB_RELEASED, Job: id})
		}
		l.setHold(id, 0, "its scheduler, since its work is known not to have been done")
		job, _ = l.host.Live(id)
	}
	t := revised(job.Ticket)
	t.Tries, t.TriesBefore, t.LastTry, t.Doubted = tries, 0, "", 0
	if tries > 0 {
		t.LastTry = "it lost a node"
	}
	l.host.SetTicket(id, t)
}

// checkSettle refuses a person's word where none is called for.
func (l *Lobby) checkSettle(c *rows.Change, named uint64, ids []uint64) error {
	switch {
	case c.FreeTurn && c.GetHold() == 0:
		return connect.NewError(connect.CodeInvalidArgument, "only a hold can free a task's turn")
	case c.Settle == 0:
		return nil
	case c.Settle != tuttiv1.State_STATE_COMPLETED && c.Settle != tuttiv1.State_STATE_FAILED:
		return connect.NewError(connect.CodeInvalidArgument, "a job can be settled only as completed or as failed")
	case c.Hold != nil || c.Priority != nil || c.Limit != nil:
		return connect.NewError(connect.CodeInvalidArgument, "settling a job goes with no other change")
	}
	for _, id := range ids {
		if job, _ := l.host.Live(id); l.inDoubt(id, job) {
			return nil
		}
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "job %d is not held for an end that nobody knows, so there is nothing to settle", named)
}

// inDoubt reports whether a job is held for an end that nobody knows, or may not be requeued and has been unknown for the node timeout.
func (l *Lobby) inDoubt(id uint64, job Job) bool {
	if !job.Begun {
		return untold(job.Ticket)
	}
	silence := l.host.Silence(id)
	return job.NoRequeue && !jobspec.Finished(job.State) && silence != nil && l.env.Now().Sub(core.TimeOf(silence.Since)) >= l.site.Policy.NodeTimeout
}

// takeWord applies what a person's change says in place of a machine that has not been heard.
func (l *Lobby) takeWord(id uint64, c *rows.Change) {
	switch job, _ := l.host.Live(id); {
	case c.Settle != 0 && l.inDoubt(id, job):
		l.host.Settle(id, c.Settle, "settled by "+c.By)
	case c.FreeTurn && job.Ticket.GetOutside() == heldInSeat:
		job.Fenced = false
		l.reseat(l.arrays[job.Ticket.Array], id, job)
	}
}

func releases(c *rows.Change) bool { return c.Hold != nil && *c.Hold == 0 }

// rerunsUnasked reports whether a change would give a second run to a job that is to have one at most.
// A plain release cannot mean that, since it may name an array, or all of a user's jobs.
func rerunsUnasked(c *rows.Change, job Job) bool {
	return releases(c) && !c.Rerun && job.NoRequeue && untold(job.Ticket) && job.Ticket.Doubted != 0
}

// checkRerun refuses a release that would end no other hold.
func (l *Lobby) checkRerun(c *rows.Change, named uint64, ids []uint64) (err error) {
	if c.Rerun && !releases(c) {
		return connect.NewError(connect.CodeInvalidArgument, "only a release can run a job again")
	}
	for _, id := range ids {
		switch job, _ := l.host.Live(id); {
		case holdOn(job.Ticket) == 0:
		case holdOn(job.Ticket) != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES || !rerunsUnasked(c, job):
			return nil
		case err == nil:
			err = connect.Errorf(connect.CodeFailedPrecondition,
				"job %d has no_requeue and may have completed: end it with tutti settle, or ask for a second run with tutti release --rerun", named)
		}
	}
	return err
}

// keepInDoubt leaves a job with only its scheduler's hold. One that was restored while running gets that as it is requeued.
func (l *Lobby) keepInDoubt(id uint64, job Job, by string) {
	if !job.Begun {
		t := revised(job.Ticket)
		l.holdAfterTry(id, t, "released by "+by+", and still held since it may have completed")
		l.saveTries(id, t)
	}
}
