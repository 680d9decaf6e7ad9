// Package store keeps one replica's Raft log and rows in Pebble.
//
// A Store belongs to one goroutine, which never waits for a write. Changes
// gather in memory, and go to disk as one atomic, synced [Write] at a time. So
// after a crash the disk holds a whole number of writes, whatever Pebble was
// doing in the background.
package store

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// The first byte of a Pebble key. Rows are under firstShelf and the next byte.
const (
	identityKey = 'i'
	stateKey    = 's'
	logPrefix   = 'l'
	chainPrefix = 'w'
	firstShelf  = '0'
)

// reserve is the free space below which a disk counts as full. It leaves room
// for a compaction, and for the rows of jobs that are already there.
const reserve = 256 << 20

var errClosed = errors.New("the replica's data is closed")

// A Store is one replica's folder. It is a raft.Storage.
type Store struct {
	fs       *fuse
	dir      string
	replicas int
	// authority is the fingerprint of the site's.
	authority string

	// open is held for reading by each use of db from another goroutine.
	open   sync.RWMutex
	closed bool
	db     *pebble.DB

	// state includes changes that are not on disk yet, and saved does not. The
	// positions that they point to are replaced, never changed.
	state, saved *rows.ReplicaState
	pending      *pebble.Batch
	staged       staged
	applied      appliedRows
	// writes is the number of the last write that was taken.
	writes uint64
	// tally is nil until Rejoin, and tallied is what it said when the store was opened.
	tally   vfs.File
	tallied uint64
	// tallySynced belongs to whoever commits.
	tallySynced bool
	// urgent is set when pending or state holds something that Raft waits for.
	urgent  bool
	recent  recentEntries
	views   map[*View]bool
	watcher Watcher
	// packing is where each entry is compressed.
	packing []byte
	// finder serves Get until the next write finishes.
	finder *pebble.Iterator
}

// Init creates the folder of one replica of a new group. All such folders start
// from the same first entry, which tells them from a lost disk.
func Init(fs vfs.FS, dir string, identity *rows.ReplicaIdentity) error {
	return InitWith(fs, dir, identity, 0, func(func([]*wire.RowChange) error) error { return nil })
}

// A Filler saves a group's first rows, some at a time.
type Filler func(save func([]*wire.RowChange) error) error

// InitWith is Init for a first entry that has rows, and the mark of a restore.
func InitWith(fs vfs.FS, dir string, identity *rows.ReplicaIdentity, restore uint64, fill Filler) error {
	s, err := Open(fs, dir, identity)
	if err != nil {
		return err
	}
	if !s.Empty() {
		return errors.Join(fmt.Errorf("%s already holds a replica's data: %w", dir, iofs.ErrExist), s.Close())
	}
	if err := s.fill(fill); err != nil {
		return errors.Join(err, s.Close())
	}
	s.SetVote(1, 0)
	s.SetRestore(restore)
	s.Install(&wire.LogPosition{Term: 1, Index: 1}, founders(identity.Replicas))
	return errors.Join(s.TakeWrite().Commit(), s.Close())
}

// Open opens a folder, which may be empty or missing, if it is the given
// replica's and in a format that this program knows.
func Open(fs vfs.FS, dir string, identity *rows.ReplicaIdentity) (*Store, error) {
	s, err := openDB(fs, dir, false)
	if err != nil {
		return nil, err
	}
	s.replicas, s.authority = int(identity.Replicas), identity.Authority
	if err = s.checkChain(); err == nil {
		err = errors.Join(s.checkTables(), s.readTally())
	}
	if err == nil {
		err = s.claim(identity)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.saved = proto.CloneOf(s.state)
	return s, nil
}

// Inspect opens anyone's folder only to read its rows and log, and leaves it as it was.
func Inspect(fs vfs.FS, dir string) (*Store, error) { return openDB(fs, dir, true) }

func openDB(fs vfs.FS, dir string, readOnly bool) (*Store, error) {
	s := &Store{fs: newFuse(fs), dir: dir, views: map[*View]bool{}}
	db, err := pebble.Open(dir, s.options(readOnly))
	if err != nil {
		return nil, fmt.Errorf("cannot open the data in %s: %w", dir, s.fs.trip(err))
	}
	s.db, s.pending = db, db.NewBatch()
	s.state, err = readState(db)
	s.Fail(err)
	return s, nil
}

func (s *Store) options(readOnly bool) *pebble.Options {
	options := &pebble.Options{
		ReadOnly:           readOnly,
		FS:                 s.fs,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// Pebble takes its memtables, usually two, out of the cache.
		CacheSize:    32 << 20,
		MemTableSize: 8 << 20,
		// Bursts outrun one flush, and a stalled write is a stalled commit.
		MemTableStopWritesThreshold: 4,
		// A write that waited for a compaction would wait for ever for one that cannot read a table.
		L0StopWritesThreshold: math.MaxInt32,
		Logger:                s.fs,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { _ = s.fs.trip(info.Details) },
			// Pebble would try again without end.
			BackgroundError: s.Fail,
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Experimental.SpanPolicyFunc = logApart
	return options
}

// logApart ends a table where the log begins. One that had both rows and new entries would
// overlap all the old entries, and each compaction would write those again.
func logApart(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	if len(first) == 0 || first[0] < logPrefix {
		end = []byte{logPrefix}
	}
	return pebble.SpanPolicy{}, end, nil
}

// Compacting reports whether the store is rewriting tables in the background.
func (s *Store) Compacting() bool {
	m := s.db.Metrics()
	return m.Compact.NumInProgress+m.Flush.NumInProgress > 0
}

// Empty reports whether the replica has no log at all, as after a lost disk.
func (s *Store) Empty() bool { return s.state.Last.GetIndex() == 0 }

// Clock returns what SetClock last saved, or nil.
func (s *Store) Clock() []byte { return s.state.Clock }

// SetClock saves a checkpoint of site time, which is not replicated.
// Unless it is urgent, it waits for a write that is needed anyway.
func (s *Store) SetClock(checkpoint []byte, urgent bool) {
	s.state.Clock, s.urgent = checkpoint, s.urgent || urgent
}

// Full reports whether the disk is nearly full. A file system that cannot tell
// never is.
func (s *Store) Full() bool {
	usage, err := s.fs.GetDiskUsage(s.dir)
	return err == nil && usage.AvailBytes < min(reserve, usage.TotalBytes/10)
}

// Err returns the first failure of the disk. After one, the store changes
// nothing more, and must be closed.
func (s *Store) Err() error {
	if err := s.fs.err(); err != nil {
		return fmt.Errorf("cannot use the data in %s: %w", s.dir, err)
	}
	return nil
}

// Close waits for reads and writes that have begun, and makes later ones fail.
func (s *Store) Close() error {
	s.closeFinder()
	for view := range s.views { //nolint:gocritic // all are closed
		view.Close()
	}
	s.open.Lock()
	defer s.open.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	if s.tally != nil {
		return errors.Join(s.tally.SyncData(), s.tally.Close(), s.db.Close())
	}
	return s.db.Close()
}

// use runs f, on any goroutine, unless the store is closed.
func (s *Store) use(f func() error) error {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.closed {
		return errClosed
	}
	s.Fail(f())
	return s.Err()
}

// Fail makes err, if there is one, the failure that Err reports.
func (s *Store) Fail(err error) { _ = s.fs.trip(err) }

// read passes a key's value to use, and reports whether it has one.
func read(from pebble.Reader, key []byte, use func(value []byte) error) (bool, error) {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer closer.Close()
	return true, use(value)
}

func readMessage(from pebble.Reader, key []byte, into proto.Message) (bool, error) {
	return read(from, key, func(value []byte) error { return proto.Unmarshal(value, into) })
}

func readState(from pebble.Reader) (*rows.ReplicaState, error) {
	state := &rows.ReplicaState{}
	_, err := readMessage(from, []byte{stateKey}, state)
	return state, err
}

func (s *Store) setMessage(batch *pebble.Batch, key byte, value proto.Message) {
	encoded, err := proto.Marshal(value)
	s.Fail(err)
	s.Fail(batch.Set([]byte{key}, encoded, nil))
}
