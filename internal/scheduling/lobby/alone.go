package lobby

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
)

// When one scheduler is restored alone, the others' jobs may wait for ids that it has lost. They go on waiting, for their owners to decide.

// A Seeker is a Host that can be restored alone.
type Seeker interface {
	// RestoredAlone reports whether the latest restore was of this scheduler only.
	RestoredAlone() bool
	// Seeks reports whether a job that the backup lacks may yet be found.
	Seeks(id uint64) bool
}

func (l *Lobby) sought(id uint64) bool {
	seeker, ok := l.host.(Seeker)
	return ok && seeker.Seeks(id)
}

func (l *Lobby) mayHaveLostJobs() bool {
	seeker, ok := l.host.(Seeker)
	return ok && seeker.RestoredAlone()
}

// CheckSought refuses to say that any of some ids is lost while it may yet be found.
func (l *Lobby) CheckSought(ids ...uint64) error {
	if i := slices.IndexFunc(ids, l.sought); i >= 0 {
		return connect.Errorf(connect.CodeUnavailable, "job %d is later than the backup that was restored, and not every cluster has said what it has of it", ids[i])
	}
	return nil
}

// Gone returns what can be said of an id that is neither a job nor an array here, or nil if it was never given out.
func (l *Lobby) Gone(id uint64) *tuttiv1.Expired {
	if stray := l.CancelledStray(id); stray != nil {
		return &tuttiv1.Expired{Id: id, State: stray.State}
	}
	return cmp.Or(l.History.Expired(id), cmp.Or(l.MayBeLost(id)...))
}

// MayBeLost returns what is to be said of those of some ids that are lost, unless the history has them.
func (l *Lobby) MayBeLost(ids ...uint64) (lost []*tuttiv1.Expired) {
	for i := 0; i < len(ids) && l.mayHaveLostJobs(); i++ {
		if id := ids[i]; core.GroupOf(id) == l.group && core.MaxGroups <= id && id <= l.host.LastID() && !l.awaited(id) {
			lost = append(lost, &tuttiv1.Expired{Id: id, State: cmp.Or(l.CancelledStray(id).GetState(), tuttiv1.State_STATE_UNKNOWN)})
		}
	}
	return lost
}

// awaited reports whether an id is that of a job which is live, or is yet to be made.
func (l *Lobby) awaited(id uint64) bool {
	_, live := l.host.Live(id)
	return live || l.isUnborn(id)
}

// A recheck goes through the watches in slices.
type recheck struct {
	left []uint64
	// again is set if another must follow.
	again bool
	pause timers.Timer
}

// Recheck passes on the ends of the jobs that are sought no longer.
func (l *Lobby) Recheck() {
	l.recheck.again = true
	if !l.recheck.pause.Pending() {
		l.recheckSome()
	}
}

func (l *Lobby) recheckSome() {
	r := &l.recheck
	if len(r.left) == 0 {
		r.left, r.again = slices.Sorted(maps.Keys(l.watches)), false
	}
	n := min(len(r.left), jobsPerBatch)
	for _, id := range r.left[:n] {
		if state, over := l.outcome(id); over {
			l.ended(id, state)
		}
	}
	r.left = r.left[n:]
	if len(r.left) > 0 || r.again {
		l.timers.Set(&r.pause, l.env.Now().Add(endsPause), l.recheckSome)
	}
}

// Unborn reports whether an id is that of a task which is yet to be made.
func (l *Lobby) Unborn(id uint64) bool { return l.isUnborn(id) }

// FoundStarted holds a waiting job that may not be requeued, now that an attempt of it is found to have begun after the backup.
// Whoever has released it meanwhile did not know that.
func (l *Lobby) FoundStarted(id uint64, attempt uint32) {
	if job, _ := l.host.Live(id); job.NoRequeue && job.Ticket.GetDoubted() < attempt {
		t := Restoration{}.Ticket(id, job.Ticket, attempt, true)
		t.Hold, t.Doubted = holdOn(t), attempt
		l.saveTries(id, t)
	}
}

// Overtaken returns the ticket that a live job must be given, now that an attempt of it is found to have begun after the backup.
// Whatever kept it out then had passed. A restore's hold that stands is left for any next attempt.
func (l *Lobby) Overtaken(id uint64, attempt uint32) *rows.Ticket {
	job, _ := l.host.Live(id)
	t := revised(job.Ticket)
	l.noteMet(t.After)
	if a := l.arrays[t.Array]; a != nil {
		if !seated(t) {
			a.inside++
		}
		if a.detains(t) {
			l.openArray(a)
			t.Detached = true
		}
	}
	t.Hold, t.After, t.Outside = 0, nil, 0
	if t.Restored != 0 {
		t = Restoration{}.Ticket(id, t, attempt, job.NoRequeue)
	}
	if l.env.Now() > l.host.LastStart(id) {
		SetApart(t, noStartLeft)
	}
	return t
}
