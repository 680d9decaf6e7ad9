package lobby

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// A revocation puts an admin's hold on every unfinished job that its user owns or has submitted. A thief's jobs look like the
// owner's, so none is cancelled. Each scheduler does that for itself, for any revocation that its rows lack. So the hold
// does not depend on who was in reach of the command, and comes again after a restore or a loss of data.

// RevocationsKey names the LobbyRevocations row.
var RevocationsKey = core.TextKey(markTable, "revoked")

// revoker is who such a hold is from.
const revoker = "an admin, who revoked the credential of its owner or submitter"

type revocations struct {
	// all is nil where there are no credentials.
	all func() []*wire.Revocation
	// users has those whose jobs are being held, and row is to be saved after that.
	users map[string]bool
	row   *rows.LobbyRevocations
	pause timers.Timer
}

// FollowRevocations must be called before Start. HearRevocations must then be called whenever there are more.
func (l *Lobby) FollowRevocations(all func() []*wire.Revocation) { l.revoked.all = all }

// RestoredRevocations returns the row for a backup that has none, from the list that it was taken with.
func RestoredRevocations(all []*wire.Revocation) ([]byte, error) {
	return proto.Marshal(upgraded(&rows.LobbyRevocations{}, all))
}

// upgraded notes, once, the revocations for which the command itself held the jobs.
func upgraded(row *rows.LobbyRevocations, all []*wire.Revocation) *rows.LobbyRevocations {
	if row.Held == nil {
		row.Held = map[string]uint64{}
	}
	for _, r := range all {
		if !row.Upgraded && r.User != "" && !r.SaysIfHeld() {
			row.Held[r.User] = r.HoldsUpTo()
		}
	}
	row.Upgraded = true
	return row
}

// HearRevocations holds the jobs of the users who have been revoked since it last did.
func (l *Lobby) HearRevocations() {
	r := &l.revoked
	if r.all == nil {
		return
	}
	all, saved := r.all(), &rows.LobbyRevocations{}
	l.env.Get(RevocationsKey, saved)
	r.row, r.users = upgraded(proto.CloneOf(saved), all), map[string]bool{}
	for _, each := range all {
		if each.User != "" && each.HoldsUpTo() > r.row.Held[each.User] {
			r.row.Held[each.User], r.users[each.User] = each.HoldsUpTo(), true
		}
	}
	if len(r.users) > 0 {
		ids := slices.Concat(l.host.LiveIDs(), slices.Sorted(maps.Keys(l.arrays)))
		l.inSlices(&r.pause, ids, l.holdIfRevoked, func() {
			l.env.Put(RevocationsKey, r.row)
			r.users = nil
			l.host.Resume()
		})
	} else if !maps.Equal(r.row.Held, saved.Held) {
		l.env.Put(RevocationsKey, r.row)
	}
}

// awaitsRevocation reports whether a job is about to be held for one.
func (l *Lobby) awaitsRevocation(id uint64) bool {
	if len(l.revoked.users) == 0 {
		return false
	}
	job, ok := l.changeable(id)
	return ok && (l.revoked.users[job.User] || l.revoked.users[l.host.SubmittedBy(id)])
}

// holdIfRevoked takes a job, or an array, which may have tasks that are yet to be made.
func (l *Lobby) holdIfRevoked(id uint64) {
	hold := &rows.Change{By: revoker, Admin: true, Hold: tuttiv1.Cause_CAUSE_HELD_BY_ADMIN.Enum(), Revocation: true}
	if a := l.arrays[id]; a != nil {
		if spec := l.outlineOf(a); l.revoked.users[spec.User] || l.revoked.users[spec.SubmittedBy] {
			l.assign(a, &rows.Chore{Kind: rows.Chore_KIND_CHANGE, Change: hold})
		}
		return
	}
	if job, _ := l.host.Live(id); l.awaitsRevocation(id) {
		l.coverHold(id, job)
	}
}

// coverHold puts a revocation's hold over any that a job has. Its release ends only that one.
func (l *Lobby) coverHold(id uint64, job Job) {
	if t := revised(job.Ticket); t.Beneath == nil {
		t.Beneath = holdOn(t).Enum()
		note := "held by "
		if job.Begun {
			note = "to be held, if it is requeued, by "
		}
		l.replaceHold(id, job, t, tuttiv1.Cause_CAUSE_HELD_BY_ADMIN, note+revoker)
	}
}

// holdUnderCover notes a person's hold of a job that a revocation already holds, and reports whether c is one. An admin's outranks the owner's.
func (l *Lobby) holdUnderCover(id uint64, job Job, c *rows.Change) bool {
	t := revised(job.Ticket)
	if t.Beneath == nil || c.GetHold() == 0 {
		return false
	}
	if was := *t.Beneath; was != *c.Hold && was != tuttiv1.Cause_CAUSE_HELD_BY_ADMIN {
		t.Beneath = c.Hold.Enum()
		l.replaceHold(id, job, t, tuttiv1.Cause_CAUSE_HELD_BY_ADMIN, "held by "+c.By+" as well")
	}
	return true
}

// holdBeneath returns the hold that a job would have but for a revocation's. It may have come into doubt since.
func holdBeneath(t *rows.Ticket) tuttiv1.Cause {
	switch was := t.GetBeneath(); {
	case t == nil || t.Beneath == nil:
		return 0
	case was == tuttiv1.Cause_CAUSE_HELD || was == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN:
		return was
	case t.Restored != 0:
		return t.Restored
	case untold(t) || t.Tries >= MaxTries:
		return tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
	}
	return t.GetBeneath()
}

func (l *Lobby) uncoverHold(id uint64, job Job, by string) {
	t, hold := revised(job.Ticket), holdBeneath(job.Ticket)
	t.Beneath = nil
	l.replaceHold(id, job, t, hold, "released from its revocation's hold by "+by+", and still held as it would otherwise be")
}

// replaceHold saves a revised ticket with a hold. A job that has begun gets that only if it is requeued.
func (l *Lobby) replaceHold(id uint64, job Job, t *rows.Ticket, hold tuttiv1.Cause, note string) {
	l.noteDecision()
	l.host.Note(id, note)
	if was := t.Recall; was != nil || job.Begun {
		t.Recall = &rows.Recall{Attempt: was.GetAttempt(), By: was.GetBy(), Heeded: was.GetHeeded()}
	}
	if !job.Begun {
		t.Hold = hold
		l.saveTries(id, t)
		return
	} else if hold != t.Restored { // That one follows the job anyway, and may yet change.
		t.Recall.Hold = hold
	}
	l.host.SetTicket(id, t)
}

// inSlices visits some ids over as many batches as that takes, and then calls done. It replaces any such work on the same timer.
func (l *Lobby) inSlices(pause *timers.Timer, ids []uint64, visit func(id uint64), done func()) {
	var next func()
	next = func() {
		n := min(len(ids), jobsPerBatch)
		for _, id := range ids[:n] {
			visit(id)
		}
		if ids = ids[n:]; len(ids) > 0 {
			l.timers.Set(pause, l.env.Now().Add(endsPause), next)
		} else {
			done()
		}
	}
	l.timers.Set(pause, l.env.Now(), next)
}
