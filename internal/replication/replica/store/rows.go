package store

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Applied returns the index of the last entry given to Apply.
func (s *Store) Applied() uint64 { return s.state.Applied.GetIndex() }

// SavedApplied returns the index of the last entry that Get reflects.
func (s *Store) SavedApplied() uint64 { return s.saved.Applied.GetIndex() }

// Apply makes the changes of a committed batch, which ends at the given entry.
func (s *Store) Apply(at *wire.LogPosition, changes []*wire.RowChange) {
	s.applied.add(s.state.Applied, changes)
	s.state.Applied = at
	if s.watcher != nil {
		s.watcher.Applied(at.Index, changes)
	}
}

// A Watcher hears of changes to the rows, on the store's goroutine.
type Watcher interface {
	// Applied follows Apply, and Replaced follows Install.
	Applied(index uint64, changes []*wire.RowChange)
	Replaced()
}

// Watch sets the store's one watcher.
func (s *Store) Watch(w Watcher) { s.watcher = w }

// Get reads a row from disk, and reports whether there is one. A failure sets Err.
func (s *Store) Get(key core.Key, row proto.Message) bool {
	if s.finder == nil {
		// Most reads are for a new submission's key, which is not there. Pebble's own
		// Get skips the Bloom filters of the last level, and reopens each table.
		var err error
		if s.finder, err = s.db.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			s.Fail(err)
			return false
		}
	}
	found := s.finder.SeekPrefixGE(rowKey(nil, s.saved.Shelf, []byte(key)))
	if found {
		s.Fail(proto.Unmarshal(s.finder.Value(), row))
	}
	s.Fail(s.finder.Error())
	return found
}

func (s *Store) closeFinder() {
	if s.finder != nil {
		s.Fail(s.finder.Close())
		s.finder = nil
	}
}

// Unstage drops all staged rows.
func (s *Store) Unstage() {
	spare := s.state.Shelf ^ 1
	if s.staged.shelf == spare {
		s.staged = staged{}
	}
	s.barTables()
	s.Fail(s.pending.DeleteRange(rowKey(nil, spare, nil), rowKey(nil, spare+1, nil), nil))
}

// Install replaces the rows with the staged ones, and the log with an empty one
// that ends at their position. It takes effect in one write, however many rows
// there are. The members are those at that position, or nil for an empty log.
func (s *Store) Install(at *wire.LogPosition, members *wire.Members) {
	s.state.Members, s.state.Committed = nil, 0
	if members != nil {
		s.state.Members = []*wire.Members{members}
	}
	s.state.Shelf ^= 1
	s.Unstage()
	s.dropEntries(0, math.MaxUint64)
	s.recent, s.applied = recentEntries{}, appliedRows{}
	s.state.Applied, s.state.Dropped, s.state.Last = at, at, at
	s.state.DroppedOffset, s.urgent = s.state.LastOffset, true
	if s.watcher != nil {
		s.watcher.Replaced()
	}
}

func (s *Store) change(batch *pebble.Batch, shelf uint32, changes []*wire.RowChange) {
	var key []byte
	for _, change := range changes {
		key = rowKey(key[:0], shelf, change.Key)
		if change.Remove {
			s.Fail(batch.Delete(key, nil))
		} else {
			s.Fail(batch.Set(key, change.Value, nil))
		}
	}
}

func rowKey(buffer []byte, shelf uint32, key []byte) []byte {
	return append(append(buffer, firstShelf+byte(shelf)), key...)
}
