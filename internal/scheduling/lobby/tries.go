package lobby

import (
	"fmt"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

const (
	// MaxTries is how many of a job's tries may come to nothing before it is held.
	MaxTries = 5
	// Each tryEarned for which an attempt ran gives one back. Nodes fail under any job that is
	// long and wide enough, and one that brings them down seldom takes so long about it.
	tryEarned = time.Hour
)

// LostTry follows Requeued if the job itself may be why its attempt came to nothing. Such
// a job could otherwise take nodes from others, and crash them, for ever.
func (l *Lobby) LostTry(id uint64, how string, ran time.Duration) {
	job, _ := l.host.Live(id)
	t := revised(job.Ticket)
	t.Tries, t.LastTry = t.Tries-min(t.Tries, uint32(ran/tryEarned))+1, how
	if t.Tries >= MaxTries && t.Hold == 0 {
		l.holdAfterTry(id, t, fmt.Sprintf("held after %d tries", t.Tries))
	}
	l.saveTries(id, t)
}

// saveTries saves the ticket of a job that has been requeued. A held task keeps its seat while it may still be
// running. Only a hold that is asked for meanwhile, when its reason says so, frees that at once.
func (l *Lobby) saveTries(id uint64, t *rows.Ticket) {
	job, _ := l.host.Live(id)
	switch a := l.arrays[t.Array]; {
	case a == nil || t.Hold == 0:
		l.host.SetTicket(id, t)
	case job.Fenced && seated(t):
		t = revised(t)
		t.Outside = heldInSeat
		l.host.SetTicket(id, t)
	default:
		job.Ticket = t
		l.reseat(a, id, job)
		l.fillSoon(a)
	}
}

// Untold holds a job that has been requeued, and may have completed. Only its owner can tell whether to run it again.
func (l *Lobby) Untold(id uint64, how string) {
	job, _ := l.host.Live(id)
	t := revised(job.Ticket)
	t.Tries, t.TriesBefore, t.LastTry = 0, max(t.Tries, t.TriesBefore), how
	if t.Hold == 0 {
		l.holdAfterTry(id, t, "held, since it may have completed")
	}
	l.saveTries(id, t)
}

// FollowDoubt is given why a waiting job may have completed, before and after some news. Either may be "".
// It reports whether the caller must now fail the job for that attempt, since it may not run again.
func (l *Lobby) FollowDoubt(id uint64, was, is string) (fails bool) {
	switch is {
	case was:
	case "":
		if job, ok := l.changeable(id); ok && job.NoRequeue && untold(job.Ticket) && was == jobspec.ExitedInDoubt {
			return true
		}
		l.endDoubt(id)
	default:
		l.Untold(id, is)
	}
	return false
}

// endDoubt undoes Untold, once it is known that the job must run again. A person's hold stands, and so does one for its tries.
func (l *Lobby) endDoubt(id uint64) {
	job, ok := l.changeable(id)
	if !ok || !untold(job.Ticket) {
		return
	}
	tries := job.Ticket.TriesBefore
	if job.Ticket.Hold == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES && tries < MaxTries {
		if l.env.Witnessing() {
			l.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_JOB_RELEASED, Job: id})
		}
		l.setHold(id, 0, "its scheduler, since its work is known not to be whole")
		job, _ = l.host.Live(id)
	}
	t := revised(job.Ticket)
	t.Tries, t.TriesBefore, t.LastTry = tries, 0, ""
	if tries > 0 {
		t.LastTry = "it lost a node"
	}
	l.host.SetTicket(id, t)
}

func untold(t *rows.Ticket) bool { return t.GetTries() == 0 && t.GetLastTry() != "" }

func (l *Lobby) holdAfterTry(id uint64, t *rows.Ticket, note string) {
	t.Hold = tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
	l.host.Note(id, note)
	if l.env.Witnessing() {
		l.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_JOB_HELD, Job: id, Reason: t.LastTry})
	}
}

func heldAfterTries(t *rows.Ticket) string {
	if untold(t) {
		return "it may have completed, so it is held: release it to run it again, or cancel it; " + t.LastTry
	}
	return fmt.Sprintf("it is held after %d tries, until it is released; in the last, %s", t.Tries, t.LastTry)
}
