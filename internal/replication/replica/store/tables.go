package store

import (
	"bytes"
	"context" //nolint:depguard // Pebble asks for one.
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup" //nolint:depguard // Like Pebble's own, these goroutines end within the call, and their order changes nothing.

	"tutti/internal/contract/wire"
)

// Staged rows come in order. If a write has many, it makes Pebble's tables of them, side by side, and hands those over
// before its batch. That spares them the log, the memtable and every compaction.
const (
	tableBytes = 4 << 20
	// mostStaged bounds what gathers while a write is under way.
	mostStaged = 8 * tableBytes
)

// tabledKey has the number of the last write that made tables, and is handed over with them. Pebble takes damage in
// its manifest for a torn end, and the chain of writes would not show that tables had gone.
const tabledKey = 't'

// staged is rows for one shelf, in order, that are in no batch yet.
type staged struct {
	shelf  uint32
	tables [][]*wire.RowChange
	bytes  int
	last   []byte
	// barred is set once the batch has a change to the spare shelf, which later rows must follow.
	barred bool
}

func (st *staged) add(row *wire.RowChange) {
	if st.bytes >= len(st.tables)*tableBytes {
		st.tables = append(st.tables, nil)
	}
	table := &st.tables[len(st.tables)-1]
	*table, st.last = append(*table, row), row.Key
	st.bytes += len(row.Key) + len(row.Value) + rowOverhead
}

// Stage saves rows of a snapshot, where nothing reads them until Install. They must not be changed afterwards.
func (s *Store) Stage(changes []*wire.RowChange) {
	s.urgent = true
	for i, row := range changes {
		if s.staged.barred || row.Remove || bytes.Compare(row.Key, s.staged.last) <= 0 {
			s.barTables()
			s.change(s.pending, s.state.Shelf^1, changes[i:])
			return
		}
		s.staged.shelf = s.state.Shelf ^ 1
		s.staged.add(row)
	}
}

// Sated reports whether no more should be staged until the next write has been taken.
func (s *Store) Sated() bool { return s.staged.bytes >= mostStaged || s.pending.Len() > lazyBytes }

// barTables has any further rows of this write go into its batch. If those so far are few, they go there too.
func (s *Store) barTables() {
	if st := s.staged; len(st.tables) > 0 && st.bytes < tableBytes/4 {
		s.change(s.pending, st.shelf, st.tables[0])
		s.staged = staged{}
	}
	s.staged.barred = true
}

// takeTables returns the rows of which the next write makes tables, and counts that write.
func (s *Store) takeTables() staged {
	s.barTables()
	st := s.staged
	s.staged = staged{}
	if len(st.tables) > 0 {
		s.state.Tabled++
	}
	return st
}

// ingest runs on the goroutine that commits.
func (s *Store) ingest(st staged, number uint64) error {
	paths := make([]string, len(st.tables)+1)
	var all errgroup.Group
	for i := range paths {
		paths[i] = s.fs.PathJoin(s.dir, fmt.Sprint("staged-", i))
		prefix, table := byte(tabledKey), []*wire.RowChange{{Value: binary.BigEndian.AppendUint64(nil, number)}}
		if i < len(st.tables) {
			prefix, table = firstShelf+byte(st.shelf), st.tables[i]
		}
		all.Go(func() error { return s.writeTable(paths[i], prefix, table) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	return s.db.Ingest(context.Background(), paths)
}

func (s *Store) writeTable(path string, prefix byte, table []*wire.RowChange) error {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := s.options(false)
	options.EnsureDefaults()
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(len(options.Levels)-1, s.db.TableFormat()))
	var key []byte
	for i := 0; i < len(table) && err == nil; i++ {
		key = append(append(key[:0], prefix), table[i].Key...)
		err = w.Set(key, table[i].Value)
	}
	return errors.Join(err, w.Close())
}

// checkTables refuses a folder that lacks some that were handed over.
func (s *Store) checkTables() error {
	var last uint64
	_, err := read(s.db, []byte{tabledKey}, func(value []byte) error {
		last = binary.BigEndian.Uint64(value)
		return nil
	})
	if err == nil && last < s.state.Tabled {
		return s.Damaged()
	}
	return err
}

// fill stages a group's first rows. Each write goes on while the next gathers.
func (s *Store) fill(with Filler) error {
	var writing errgroup.Group
	err := with(func(changes []*wire.RowChange) error {
		s.Stage(changes)
		if !s.Sated() {
			return nil
		}
		err := writing.Wait()
		if err == nil {
			writing.Go(s.TakeWrite().Commit)
		}
		return err
	})
	if err := errors.Join(err, writing.Wait()); err != nil || !s.urgent {
		return err
	}
	return s.TakeWrite().Commit()
}
