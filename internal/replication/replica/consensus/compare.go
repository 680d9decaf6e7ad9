package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica/store"
)

// Format 1 kept nothing that shows the loss of rows which its log no longer has. So such data takes
// no part until another replica has had the same rows at the same entry. The last entry that anyone has
// applied is in a majority's logs, so that many sound replicas always meet there. The rest are filled afresh.

func digestOf(key, value []byte) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s%s", len(key), key, value))
	return binary.BigEndian.Uint64(sum[:])
}

// digests sums up the rows of a store that has just been opened, as they are and after each later entry.
func digests(s *store.Store) (all []uint64) {
	view := s.View()
	defer view.Close()
	var sum uint64
	s.Fail(view.Scan("", "\xff", func(key, value []byte) bool {
		sum += digestOf(key, value)
		return true
	}))
	all = append(all, sum+s.Applied())
	var unfinished fragments
	changed := map[core.Key]uint64{}
	eachEntry(s, s.Applied(), s.Last().GetIndex(), func(entry *raftpb.Entry) {
		batch, err := unfinished.add(entry)
		s.Fail(err)
		for _, change := range batch.GetChanges() {
			key := core.Key(change.Key)
			was, seen := changed[key]
			if value, found := rowOnDisk(s, view, key); found && !seen {
				was = digestOf(change.Key, value)
			}
			changed[key] = 0
			if !change.Remove {
				changed[key] = digestOf(change.Key, change.Value)
			}
			sum += changed[key] - was
		}
		all = append(all, sum+entry.GetIndex())
	})
	return all
}

// compare follows each report.
func (n *Node) compare(report *wire.RecoveryReport) {
	if !n.store.Uncompared() || n.raft != nil {
		return
	}
	sound := 0
	for _, other := range n.recovery.reports {
		if other.GetLast().GetIndex() > 0 && !other.Uncompared {
			sound++
		}
	}
	if slices.ContainsFunc(report.Digests, func(digest uint64) bool { return slices.Contains(n.digests, digest) }) {
		n.store.Compared()
	} else if sound >= n.majority() {
		n.config.Log.Warn("no other replica has had the rows that this one has: dropping them, to be filled by the others")
		n.store.Forget(false)
		n.recovery.reach, n.digests = nil, nil
	}
}
