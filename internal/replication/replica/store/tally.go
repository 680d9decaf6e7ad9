package store

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Nothing in a folder can show that its latest writes are gone: damage near the end of Pebble's log looks
// like a write that a crash tore, and an old copy is sound. So a file beside the folder, the tally, has the
// number of the last write that was synced. The invariants:
//  1. The tally is written after the write that it counts, so sound data is never behind it.
//  2. It is written only once the data is known to be the group's, so it outlasts a start on the wrong disk.

const tallySuffix = ".tally"

// tallyOf returns the tally's text. It has the number twice, and whose data it is, so that one
// which is damaged, of another site or from before a restore counts for nothing.
func (s *Store) tallyOf(write uint64) []byte {
	return fmt.Appendf(nil, "%20d %20d %20d %s\n", write, write, s.state.Restore, s.authority)
}

// readTally finds out whether the data has gone back.
func (s *Store) readTally() error {
	file, err := s.fs.Open(s.dir + tallySuffix)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	var write uint64
	if _, bad := fmt.Sscan(string(text), &write); bad == nil && slices.Equal(text, s.tallyOf(write)) {
		s.tallied = write
	}
	s.state.WentBack = s.state.WentBack || s.writes < s.tallied && !s.Empty()
	return err
}

// WentBack reports whether the data is known to lack writes that were synced, and Rejoin has not been called since.
func (s *Store) WentBack() bool { return s.state.WentBack }

// Rejoin says that the group goes on with this data. Later writes are tallied. A failure sets Err.
func (s *Store) Rejoin() {
	s.state.WentBack = false
	if s.tally != nil || s.Err() != nil {
		return
	}
	dir, err := s.fs.OpenDir(s.fs.PathDir(s.dir))
	if err == nil {
		s.tally, err = s.fs.OpenReadWrite(s.dir+tallySuffix, vfs.WriteCategoryUnspecified)
		err = errors.Join(err, dir.Sync(), dir.Close())
	}
	s.Fail(err)
}

// count follows a write's commit. After the first, only a group of one waits for the disk: in any
// other, the rest of the group has what a power cut and damage together could take unseen.
func (w *Write) count() error {
	if w.tally == nil {
		return nil
	}
	s := w.store
	return s.use(func() error {
		_, err := s.tally.WriteAt(w.tally, 0)
		if err == nil && (membersAt(w.state, w.state.Applied.GetIndex()).Lone() || !s.tallySynced) {
			s.tallySynced, err = true, s.tally.SyncData()
		}
		return err
	})
}
