package consensus

import (
	"bytes"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica/store"
)

// eachEntry visits the log from after one index to another, until the store fails.
func eachEntry(s *store.Store, after, to uint64, visit func(*raftpb.Entry)) {
	for after < to && s.Err() == nil {
		entries, err := s.Entries(after+1, to+1, messageBytes)
		if s.Fail(err); s.Err() != nil {
			return
		}
		for _, entry := range entries {
			visit(entry)
		}
		after += uint64(len(entries))
	}
}

// eachChange visits the changes of the batches that follow one which ends at an index.
func eachChange(s *store.Store, after, to uint64, visit func(*wire.RowChange)) {
	var unfinished fragments
	eachEntry(s, after, to, func(entry *raftpb.Entry) {
		batch, err := unfinished.add(entry)
		s.Fail(err)
		for _, change := range batch.GetChanges() {
			visit(change)
		}
	})
}

// rowOnDisk returns a row's value, and whether there is one.
func rowOnDisk(s *store.Store, view *store.View, key core.Key) (value []byte, found bool) {
	s.Fail(view.Scan(key, key+"\x00", func(_, row []byte) bool {
		value, found = bytes.Clone(row), true
		return false
	}))
	return value, found
}

func (c Counter) decode(s *store.Store, value []byte) uint64 {
	number, err := c.Number(value)
	s.Fail(err)
	return number
}

// CommittedNumber returns the highest job number in the rows on disk.
func CommittedNumber(s *store.Store, c Counter) uint64 {
	if c.Number == nil || s.Empty() {
		return 0
	}
	view := s.View()
	defer view.Close()
	value, _ := rowOnDisk(s, view, c.Key)
	return c.decode(s, value)
}

// Reach returns the highest job number in the rows or the log of a store that has just
// been opened. A failure sets its Err.
func Reach(s *store.Store, c Counter) uint64 {
	reach := CommittedNumber(s, c)
	eachChange(s, s.Applied(), s.Last().GetIndex(), func(change *wire.RowChange) {
		if core.Key(change.Key) == c.Key {
			reach = max(reach, c.decode(s, change.Value))
		}
	})
	return reach
}

// CheckRows refuses a store, just opened, whose log has a gap or whose rows are not as its
// log left them. The store's own guard knows nothing of writes that format 1 made.
func CheckRows(s *store.Store) error {
	first, _ := s.FirstIndex() // It cannot fail.
	// The log may begin in the middle of a batch.
	boundary := uint64(0)
	eachEntry(s, first-1, s.Last().GetIndex(), func(entry *raftpb.Entry) {
		if boundary == 0 && endsBatch(entry) {
			boundary = entry.GetIndex()
		}
	})
	latest := map[core.Key]*wire.RowChange{}
	if boundary != 0 {
		eachChange(s, boundary, s.Applied(), func(change *wire.RowChange) { latest[core.Key(change.Key)] = change })
	}
	view := s.View()
	defer view.Close()
	for key, change := range latest { //nolint:gocritic // any difference will do
		if value, found := rowOnDisk(s, view, key); found == change.Remove || found && !bytes.Equal(value, change.Value) {
			s.Fail(fmt.Errorf("row %q is not as the log left it", key))
		}
	}
	if err := s.Err(); err != nil {
		return fmt.Errorf("%w: %w", s.Damaged(), err)
	}
	return nil
}
