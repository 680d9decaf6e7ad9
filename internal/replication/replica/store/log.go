package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tutti/internal/contract/wire"
)

// An entry is stored under its index as its term, its offset, and its data.
// The offset is the size of the whole log up to the entry's end.
const entryHeader = 16

// Data of leastPacked bytes or more is stored compressed, and its term then has the bit packed.
const (
	leastPacked = 512
	packed      = 1 << 63
)

// entryOverhead is roughly what an entry costs beyond its data.
const entryOverhead = 128

type entry struct {
	*raftpb.Entry
	offset uint64
}

func sizeOf(e *raftpb.Entry) uint64 { return uint64(len(e.Data)) + entryOverhead }

func logKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{logPrefix}, index) }

// Last returns the position of the last entry, saved or not.
func (s *Store) Last() *wire.LogPosition { return s.state.Last }

// SavedLast returns the position of the last entry on disk.
func (s *Store) SavedLast() *wire.LogPosition { return s.saved.Last }

// Vote returns the replica's term, and whom it voted for in that term.
func (s *Store) Vote() (term, vote uint64) { return s.state.Term, s.state.Vote }

// SavedTerm returns the term on disk.
func (s *Store) SavedTerm() uint64 { return s.saved.Term }

// SetVote changes what Vote returns.
func (s *Store) SetVote(term, vote uint64) {
	if term != s.state.Term || vote != s.state.Vote {
		s.state.Term, s.state.Vote, s.urgent = term, vote, true
	}
}

// Append adds entries, in place of any from the same index on.
func (s *Store) Append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if first := entries[0].GetIndex(); first <= s.state.Last.GetIndex() {
		s.state.LastOffset = s.entry(first - 1).offset
		s.recent.truncate(first)
		s.state.Members = s.state.Members[:changesUpTo(s.state, first-1)]
		s.dropEntries(first, math.MaxUint64)
	}
	for _, e := range entries {
		s.state.LastOffset += sizeOf(e)
		s.recent.add(entry{e, s.state.LastOffset})
		key, term, data := logKey(e.GetIndex()), e.GetTerm(), e.Data
		if len(data) >= leastPacked {
			s.packing = s2.Encode(s.packing, data)
			term, data = term|packed, s.packing
		}
		op := s.pending.SetDeferred(len(key), entryHeader+len(data))
		copy(op.Key, key)
		binary.BigEndian.PutUint64(op.Value, term)
		binary.BigEndian.PutUint64(op.Value[8:], s.state.LastOffset)
		copy(op.Value[entryHeader:], data)
		s.Fail(op.Finish())
	}
	s.state.Last, s.urgent = PositionOf(entries[len(entries)-1]), true
}

// LogBytes returns the size of the log.
func (s *Store) LogBytes() uint64 { return s.state.LastOffset - s.state.DroppedOffset }

// Compact drops the oldest quarter of the log, unless that has an entry after
// limit, or one that the rows on disk do not reflect. It never drops less,
// because many small range deletions slow Pebble's reads.
func (s *Store) Compact(limit uint64) {
	dropped := s.state.Dropped.GetIndex()
	upTo := dropped + (s.state.Last.GetIndex()-dropped+3)/4
	if upTo == dropped || upTo > min(limit, s.SavedApplied()) {
		return
	}
	last := s.entry(upTo)
	s.state.Dropped, s.state.DroppedOffset = PositionOf(last.Entry), last.offset
	s.dropEntries(dropped+1, upTo+1)
}

func (s *Store) dropEntries(from, to uint64) {
	s.Fail(s.pending.DeleteRange(logKey(from), logKey(to), nil))
}

// PositionOf returns an entry's position.
func PositionOf(e *raftpb.Entry) *wire.LogPosition {
	return &wire.LogPosition{Term: e.GetTerm(), Index: e.GetIndex()}
}

// entry returns one that is in the log, or the last one dropped. If the disk
// fails, it returns a blank and sets Err.
func (s *Store) entry(index uint64) entry {
	if index == s.state.Dropped.GetIndex() {
		return entry{&raftpb.Entry{Index: &index, Term: new(s.state.Dropped.GetTerm())}, s.state.DroppedOffset}
	}
	if e, ok := s.recent.get(index); ok {
		return e
	}
	e := entry{Entry: &raftpb.Entry{Index: &index}}
	found, err := read(s.db, logKey(index), func(value []byte) (err error) {
		term := binary.BigEndian.Uint64(value)
		e.Term, e.offset = new(term&^packed), binary.BigEndian.Uint64(value[8:])
		if term&packed == 0 {
			e.Data = slices.Clone(value[entryHeader:])
		} else {
			e.Data, err = s2.Decode(nil, value[entryHeader:])
		}
		return err
	})
	if !found && err == nil {
		err = fmt.Errorf("log entry %d: %w", index, pebble.ErrNotFound)
	}
	s.Fail(err)
	return e
}

// InitialState implements raft.Storage.
func (s *Store) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.committed())}, s.ConfState(s.Members()), nil
}

// Entries implements raft.Storage.
func (s *Store) Entries(from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	if from <= s.state.Dropped.GetIndex() {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var bytes uint64
	for index := from; index < to; index++ {
		e := s.entry(index).Entry
		bytes += sizeOf(e)
		if bytes > maxBytes && index > from {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (s *Store) Term(index uint64) (uint64, error) {
	switch {
	case index < s.state.Dropped.GetIndex():
		return 0, raft.ErrCompacted
	case index > s.state.Last.GetIndex():
		return 0, raft.ErrUnavailable
	case index == s.state.Last.GetIndex():
		return s.state.Last.GetTerm(), nil
	}
	return s.entry(index).GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (s *Store) FirstIndex() (uint64, error) { return s.state.Dropped.GetIndex() + 1, nil }

// LastIndex implements raft.Storage.
func (s *Store) LastIndex() (uint64, error) { return s.state.Last.GetIndex(), nil }

// Snapshot implements raft.Storage. It names a position and holds no rows,
// which are read from a View.
func (s *Store) Snapshot() (*raftpb.Snapshot, error) { return snapshotAt(s.state.Dropped), nil }

func snapshotAt(at *wire.LogPosition) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(at.GetIndex()), Term: new(at.GetTerm())}}
}
