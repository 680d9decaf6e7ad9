package lobby

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/history"
)

// Any job that is unfinished in a backup may have finished, or been cancelled, since. So a restore holds them all.

const heldAfterRestore = tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE

const noStartLeft = "its last start has passed since the backup that was restored"

// A Restoration is what a scheduler's rows need to know as they come back from a backup.
type Restoration struct {
	// Taken is the time of the backup, and Now that of the restore.
	Taken, Now core.Time
	// Skip is how many job numbers to pass over.
	Skip uint64
	// Ended has the jobs and arrays that are unfinished in their own scheduler's copy, though another's shows that they had ended.
	Ended map[uint64]bool
	// Alone says that the other schedulers are left as they are.
	Alone bool
	// MachinesAreOff is an admin's word that nothing from before the restore is running.
	MachinesAreOff bool
	// NewSite says that it has a new authority, to which partners show nothing of the old site's.
	NewSite bool
}

// Ticket returns what an unfinished job's ticket, which may be nil, becomes. The attempt is its next, unless it has begun.
func (r Restoration) Ticket(id uint64, was *rows.Ticket, attempt uint32, begun, noRequeue bool) *rows.Ticket {
	t := revised(was)
	if t.Unseen = attempt; begun {
		t.Unseen, t.Doubted = attempt+1, max(t.Doubted, attempt)
	}
	if t.Hold == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
		t.Restored = t.Hold // No late word lifts it now.
		return t
	}
	t.Restored, t.LastTry = heldAfterRestore, "the site was restored from a backup, and it may have finished or been cancelled since"
	if r.Ended[id] || r.Ended[t.Array] {
		SetApart(t, "it ended while the backup that was restored was being taken")
	}
	t.Tries = 0
	if noRequeue && t.Doubted != 0 {
		SetApart(t, "it had been started before the restore")
	}
	if !begun {
		t.Unannounced = t.Hold == 0 || t.Unannounced
		t.Hold = cmp.Or(t.Hold, t.Restored)
		if t.Array != 0 {
			t.Outside = cmp.Or(t.Outside, tuttiv1.Cause_CAUSE_THROTTLE)
		}
	}
	return t
}

// announceRestore tells of the holds that a restore made while no scheduler ran.
func (l *Lobby) announceRestore(ids []uint64) {
	if len(ids) == 0 {
		return
	}
	l.inSlices(new(timers.Timer), slices.Compact(slices.Sorted(slices.Values(ids))), func(id uint64) {
		if job, ok := l.changeable(id); ok && job.Ticket.GetUnannounced() {
			t := revised(job.Ticket)
			if t.Unannounced = false; t.Hold != 0 {
				l.host.Note(id, "held after a restore")
			}
			l.host.SetTicket(id, t)
		}
	}, func() {})
}

// SetApart turns a restore's hold into one that is not released with all the others.
func SetApart(t *rows.Ticket, why string) {
	if t.Restored != heldAfterRestore {
		return
	}
	t.Restored, t.LastTry = tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES, why
	if t.Hold == heldAfterRestore {
		t.Hold = t.Restored
	}
}

// setApartIfLate does that, and reports it, for a job that has no start left. A release would fail it, though it may well have completed.
func (l *Lobby) setApartIfLate(id uint64) bool {
	job, ok := l.changeable(id)
	if !ok || job.Ticket.GetRestored() != heldAfterRestore || l.env.Now() <= l.host.LastStart(id) {
		return false
	}
	t := revised(job.Ticket)
	SetApart(t, noStartLeft)
	l.host.Note(id, "still held, since "+noStartLeft)
	l.host.SetTicket(id, t)
	return true
}

// Restore returns what one of the lobby's rows becomes, and whether it is kept. No work that it has yet to do lets a job in.
func Restore(key core.Key, value []byte) (_ []byte, keep bool, _ error) {
	if key == history.EventHeadKey {
		value, err := history.RestoreEventHead(value)
		return value, true, err
	} else if key.Table() != arrayTable {
		return nil, false, nil
	}
	row := &rows.LobbyArray{}
	if err := proto.Unmarshal(value, row); err != nil {
		return nil, false, err
	}
	holdChores(row)
	value, err := proto.Marshal(row)
	return value, true, err
}

func holdChores(row *rows.LobbyArray) {
	for _, chore := range row.Chores {
		switch c := chore.Change; {
		case c == nil || c.GetHold() != 0:
		case chore.Kind == rows.Chore_KIND_CREATE:
			c.Hold = heldAfterRestore.Enum()
		default:
			c.Hold = nil
		}
	}
}

// holdOn returns the hold that a job has, or will have once its attempt is over. An admin's outranks any other.
func holdOn(t *rows.Ticket) tuttiv1.Cause {
	if hold := t.GetRecall().GetHold(); hold == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN {
		return hold
	}
	return cmp.Or(t.GetHold(), t.GetRecall().GetHold(), t.GetRestored())
}
