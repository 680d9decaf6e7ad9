package store

import (
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
)

// lazyBytes is how much may wait for the next urgent write. Applied rows can
// wait, because the log that they came from is safe.
const lazyBytes = 1 << 20

// A Write is the changes made since the one before.
type Write struct {
	store  *Store
	batch  *pebble.Batch
	state  *rows.ReplicaState
	staged staged
	// applied is empty if they are passed over.
	applied        appliedRows
	passesRowsOver bool
	// tally is what the tally says afterwards, or nil if that is not kept yet.
	tally []byte
}

// NeedsWrite reports whether there are changes that should not wait.
func (s *Store) NeedsWrite() bool {
	return s.urgent || max(s.pending.Len(), s.applied.bytes) > lazyBytes
}

// Hurry makes the applied rows urgent, if they are not all on disk.
func (s *Store) Hurry() {
	s.urgent = s.urgent || !s.pending.Empty() || s.Applied() > s.SavedApplied()
	s.applied.hurried = s.urgent
}

// TakeWrite gathers the changes so far. The caller commits and finishes one
// write before it takes the next.
func (s *Store) TakeWrite() *Write {
	tables := s.takeTables()
	w := &Write{store: s, staged: tables, batch: s.pending, state: proto.CloneOf(s.state)}
	if w.passesRowsOver = s.applied.mayWait(); w.passesRowsOver {
		w.state.Applied = s.applied.since
	} else {
		w.applied, s.applied = s.applied, appliedRows{}
	}
	s.setMessage(w.batch, stateKey, w.state)
	s.link(w.batch)
	if s.tally != nil {
		w.tally = s.tallyOf(s.writes)
	}
	s.pending, s.urgent = s.db.NewBatch(), false
	s.recent.unsaved = 0
	return w
}

// Commit writes and syncs, on any goroutine.
func (w *Write) Commit() error {
	if len(w.staged.tables) > 0 {
		if err := w.store.use(func() error { return w.store.ingest(w.staged, w.state.Tabled) }); err != nil {
			return err
		}
	}
	w.store.putApplied(w.batch, w.state.Shelf, w.applied)
	if err := w.store.commit(w.batch); err != nil {
		return err
	}
	return w.count()
}

// Finish follows a successful Commit, on the store's goroutine.
func (w *Write) Finish() {
	w.store.saved = w.state
	w.store.recent.trim()
	w.store.closeFinder()
}

func (s *Store) commit(batch *pebble.Batch) error {
	return s.use(func() error {
		if err := batch.Commit(pebble.Sync); err != nil {
			return err
		}
		return batch.Close()
	})
}
