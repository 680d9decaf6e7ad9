package replica

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// followRows bounds the rows that a standby takes in one batch. Until that ends the leader
// has no answer to its appends, and so can commit nothing.
const followRows = 512

// standby is a host's state before its scheduler starts. A replica that does not
// lead keeps the scheduler's largest tables loaded, and passes on each change to
// them. Once elected, it has only the other tables to load.
type standby struct {
	// since is the entry after which every batch is in applied, until it is followed.
	since   uint64
	applied []appliedBatch
	// followed and rest are nil until they begin.
	followed, rest *loading
	// caughtUp is set once the followed tables have been up to date.
	caughtUp bool
}

type appliedBatch struct {
	index   uint64
	changes []*wire.RowChange
}

func (h *host) follows(table byte) bool {
	follower, ok := h.scheduler.(core.Follower)
	return ok && follower.Follows(table)
}

// follow reports whether the followed tables are as the store has applied them.
func (h *host) follow() bool {
	if h.followed == nil && h.replica.store.SavedApplied() >= h.since {
		h.replica.readLayouts()
		if !h.replica.outdated {
			h.followed = h.load(true)
		}
	}
	if h.replica.outdated || !h.followed.done() {
		return false
	}
	for left := followRows; len(h.applied) > 0 && left > 0; {
		batch := &h.applied[0]
		if batch.index <= h.followed.view.Index() {
			batch.changes = nil
		}
		count := min(left, len(batch.changes))
		h.replay(batch.changes[:count])
		batch.changes, left = batch.changes[count:], left-count
		if len(batch.changes) == 0 {
			h.applied[0], h.applied = appliedBatch{}, h.applied[1:]
		}
	}
	h.caughtUp = h.caughtUp || len(h.applied) == 0
	return len(h.applied) == 0
}

// lags reports whether follow has more that it could do at once.
func (h *host) lags() bool { return !h.replica.outdated && h.followed.done() && len(h.applied) > 0 }

func (h *host) replay(changes []*wire.RowChange) {
	follower, ok := h.scheduler.(core.Follower)
	for _, change := range changes {
		if ok && follower.Follows(change.Key[0]) {
			follower.Unload(core.Key(change.Key))
			if !change.Remove {
				h.loadRow(change, h.decode(change))
			}
		}
	}
}

// catchUp reports whether a leader's scheduler has all its rows. They no longer
// change, since all earlier entries are applied and only this host adds more.
func (h *host) catchUp() bool {
	store := h.replica.store
	if h.follow() && h.rest == nil && store.SavedApplied() == store.Applied() {
		h.rest = h.load(false)
	}
	return h.rest.done() && store.Err() == nil
}

// watcher is a replica's store.Watcher.
type watcher struct{ *Replica }

func (w watcher) Applied(index uint64, changes []*wire.RowChange) {
	w.watchLayouts(changes)
	if h := w.standby; h != nil {
		h.applied = append(h.applied, appliedBatch{index, changes})
	}
}

func (w watcher) Replaced() { w.dropStandby() }

func (r *Replica) dropStandby() {
	if r.standby != nil {
		r.standby.close()
		r.standby = nil
	}
}
