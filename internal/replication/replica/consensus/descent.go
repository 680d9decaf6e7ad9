package consensus

import (
	"errors"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A restore starts a new log, so data from before it may seem to have the best one, or
// to match it entry for entry. Each recovery report therefore says what its data descends
// from. Data that is superseded takes no part, and its report counts for nothing.
//
// A restore before format 5 left no mark, but it did move the job numbers far ahead. If
// another replica has committed a number that is beyond all of this one's rows and log,
// then this data is either from before a restore, or has nothing that the other lacks.

// ErrSuperseded says why a replica takes no part.
var ErrSuperseded = errors.New("its data is from before the site's last restore. Give it the folder that the restore made, " +
	"or empty its data folder if the other replicas have theirs. If none has, restore a backup again")

// A Counter is the row that numbers a scheduler's jobs. The zero Counter is that of
// a scheduler which has none.
type Counter struct {
	Key core.Key
	// Number decodes the row.
	Number func(value []byte) (uint64, error)
}

func restoredSince(older, newer *wire.Descent) bool { return older.GetRestore() < newer.GetRestore() }

func outnumbered(older, newer *wire.Descent) bool {
	return older != nil && older.Reach != nil && newer.GetCommitted() >= core.RestoredNumbers && older.GetReach() < newer.GetCommitted()
}

func (n *Node) descent() *wire.Descent {
	d := &wire.Descent{Restore: n.store.Restore(), Committed: CommittedNumber(n.store, n.config.Counter)}
	if n.recovery != nil {
		d.Reach = n.recovery.reach
	}
	return d
}

// A descendant is one replica's folder. An empty one descends from nothing.
type descendant struct {
	descent *wire.Descent
	filled  bool
}

// weighDescents drops the reports that are of superseded data, and this replica's own data if it can.
func (n *Node) weighDescents() {
	r := n.recovery
	r.descents[0] = descendant{descent: n.config.Least}
	r.descents[n.id] = descendant{n.descent(), !n.store.Empty()}
	if n.raft == nil && n.replaced(r.descents[n.id]) {
		n.config.Log.Warn("this replica's data is from before the last restore, or behind it: dropping it, to be filled by the others")
		// Data that may only be behind is no lost disk, and its group may need its vote.
		own := r.descents[n.id].descent
		n.store.Forget(own.GetReach() >= core.RestoredNumbers && !slices.ContainsFunc(r.descents, func(other descendant) bool {
			return restoredSince(own, other.descent)
		}))
		r.reach, r.descents[n.id] = nil, descendant{}
	}
	for _, p := range n.peers {
		if r.supersedes(r.descents[p.id]) {
			r.reports[p.id] = nil
		}
	}
	// Rows are read from the disk, so data that is dropped counts until that is saved.
	dropping := n.store.Empty() && n.store.SavedLast().GetIndex() > 0
	r.superseded = n.raft == nil && (dropping || r.supersedes(r.descents[n.id]))
}

func (r *recovery) supersedes(d descendant) bool {
	return d.filled && slices.ContainsFunc(r.descents, func(other descendant) bool {
		return restoredSince(d.descent, other.descent) || outnumbered(d.descent, other.descent)
	})
}

// replaced reports whether the group has data to take the place of this replica's. Marks
// rise only as far as a restore can know of earlier ones, so one replica's is not enough.
func (n *Node) replaced(own descendant) bool {
	restored, ahead := 0, false
	for _, other := range n.recovery.descents {
		if other.filled && restoredSince(own.descent, other.descent) {
			restored++
		}
		ahead = ahead || other.filled && outnumbered(own.descent, other.descent)
	}
	return own.filled && (restored >= n.majority() || ahead)
}

// Superseded reports whether this replica's data is known to be from before a restore.
func (n *Node) Superseded() bool { return n.recovery != nil && n.recovery.superseded }

// adoptRestore marks an empty folder as it will be once it is filled.
func (n *Node) adoptRestore() {
	for _, d := range n.recovery.descents {
		if n.store.Empty() {
			n.store.SetRestore(max(n.store.Restore(), d.descent.GetRestore()))
		}
	}
}
