package lobby

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
)

// When one scheduler is restored alone, the others' jobs may wait for ids that it has lost. They go on waiting, for their owners to decide.

// CheckSought refuses to say that any of some ids is lost while it may yet be found.
func (l *Lobby) CheckSought(ids ...uint64) error {
	if i := slices.IndexFunc(ids, l.host.Seeks); i >= 0 {
		return connect.Errorf(connect.CodeUnavailable, "job %d is later than the backup that was restored, and not every cluster has said what it has of it", ids[i])
	}
	return nil
}

// Gone returns what can be said of an id that is neither a job nor an array here, or nil if it was never given out.
func (l *Lobby) Gone(id uint64) *tuttiv1.Expired {
	return cmp.Or(l.History.Expired(id), cmp.Or(l.MayBeLost(id)...))
}

// MayBeLost returns what is to be said of those of some ids that are lost, unless the history has them.
func (l *Lobby) MayBeLost(ids ...uint64) (lost []*tuttiv1.Expired) {
	for i := 0; i < len(ids) && l.host.RestoredAlone(); i++ {
		if id := ids[i]; core.GroupOf(id) == l.group && core.MaxGroups <= id && id <= l.host.LastID() && !l.awaited(id) {
			lost = append(lost, &tuttiv1.Expired{Id: id, State: tuttiv1.State_STATE_UNKNOWN})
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
