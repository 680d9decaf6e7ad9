package lobby

import (
	"fmt"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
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
	if untold(job.Ticket) {
		return
	}
	t := revised(job.Ticket)
	t.Tries, t.LastTry = t.Tries-min(t.Tries, uint32(ran/tryEarned))+1, how
	if t.Tries >= MaxTries && t.Hold == 0 {
		l.holdAfterTry(id, t, fmt.Sprintf("held after %d tries", t.Tries))
	}
	l.saveTries(id, t)
}

// LostAllTries is for a queued job that is known to be why its tries come to nothing.
func (l *Lobby) LostAllTries(id uint64, how string) {
	job, _ := l.host.Live(id)
	if t := revised(job.Ticket); t.Hold == 0 && !untold(t) {
		t.Tries, t.LastTry = MaxTries, how
		l.holdAfterTry(id, t, "held, since "+how)
		l.saveTries(id, t)
	}
}

// saveTries saves the ticket of a job that has been requeued.
func (l *Lobby) saveTries(id uint64, t *rows.Ticket) {
	a := l.arrays[t.Array]
	if a == nil || t.Hold == 0 {
		l.host.SetTicket(id, t)
		return
	}
	job, _ := l.host.Live(id)
	job.Ticket = t
	l.reseat(a, id, job)
	l.fillSoon(a)
}

func (l *Lobby) holdAfterTry(id uint64, t *rows.Ticket, note string) {
	t.Hold = tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
	l.host.Note(id, note)
	if l.env.Witnessing() {
		l.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_JOB_HELD, Job: id, Reason: t.LastTry})
	}
}

func heldAfterTries(t *rows.Ticket) string {
	if untold(t) {
		return "it may have completed, so it is held: end it with tutti settle, run it again with tutti release --rerun, or cancel it; " + t.LastTry
	}
	return fmt.Sprintf("it is held after %d tries, until it is released; in the last, %s", t.Tries, t.LastTry)
}
