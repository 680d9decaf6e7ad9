package store

import (
	"github.com/cockroachdb/pebble/v2"

	"tutti/internal/contract/wire"
)

// Restore returns the mark of the restore that the data comes from, or 0.
func (s *Store) Restore() uint64 { return s.state.Restore }

// SetRestore changes what Restore returns, with the next write.
func (s *Store) SetRestore(mark uint64) { s.state.Restore = mark }

// Loss returns the last term in which the group went on without data that it had lost, or 0.
func (s *Store) Loss() uint64 { return s.state.Loss }

// SetLoss changes what Loss returns.
func (s *Store) SetLoss(term uint64) { s.state.Loss, s.urgent = term, true }

// Inherited reports whether the data is from a format before 5, and Vouch has not been called.
func (s *Store) Inherited() bool { return s.state.Inherited }

// Vouch says that the data has been found to agree with its group's.
func (s *Store) Vouch() {
	if s.state.Inherited {
		s.state.Inherited = false
		s.Compared()
	}
}

// Uncompared reports whether the data is from format 1, and Compared has not been called.
func (s *Store) Uncompared() bool { return s.state.Uncompared }

// Compared says that the rows are known to have no gap.
func (s *Store) Compared() { s.state.Uncompared, s.urgent = false, true }

// KeepCopy makes a folder of what is saved, inside the store's own, and returns its path. A failure sets Err.
func (s *Store) KeepCopy(name string) string {
	path := s.fs.PathJoin(s.dir, name)
	s.Fail(s.db.Checkpoint(path, pebble.WithFlushedWAL()))
	return path
}

// Forget drops the rows, the log and the vote, as if the disk had been lost. The store is then
// inherited if that is asked for.
func (s *Store) Forget(inherited bool) {
	s.Unstage()
	s.Install(&wire.LogPosition{}, nil)
	s.SetVote(0, 0)
	s.Compared()
	s.state.Restore, s.state.Inherited, s.state.WentBack, s.state.Loss = 0, inherited, false, 0
}
