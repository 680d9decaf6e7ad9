package store

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tutti/internal/contract/wire"
)

// A busy group changes most rows several times within a second, and then removes them. The log has every change, so
// writes may pass the applied rows over, and a later one saves only the last change to each. The invariant is that
// the rows on disk are exactly those at the applied position that is saved with them.

const (
	// fewRows fit in a page, which a write has to sync anyway.
	fewRows = 32
	// changeOverhead is roughly what a change takes in a memtable beyond its key and value.
	changeOverhead = 48
)

// appliedRows holds the last change to each row since a position of the log.
type appliedRows struct {
	since  *wire.LogPosition
	latest map[string]*wire.RowChange
	bytes  int
	// hurried is set if the next write must take them.
	hurried bool
}

func (a *appliedRows) add(before *wire.LogPosition, changes []*wire.RowChange) {
	if a.latest == nil {
		a.since, a.latest = before, make(map[string]*wire.RowChange, len(changes))
	}
	for _, change := range changes {
		if old := a.latest[string(change.Key)]; old != nil {
			a.bytes += len(change.Value) - len(old.Value)
		} else {
			a.bytes += len(change.Value) + len(change.Key) + changeOverhead
		}
		a.latest[string(change.Key)] = change
	}
}

func (a *appliedRows) mayWait() bool {
	return len(a.latest) > fewRows && a.bytes <= lazyBytes && !a.hurried
}

// putApplied adds the rows in the order of their keys, in which a memtable takes them fastest.
func (s *Store) putApplied(batch *pebble.Batch, shelf uint32, a appliedRows) {
	s.change(batch, shelf, slices.SortedFunc(maps.Values(a.latest), func(x, y *wire.RowChange) int { return bytes.Compare(x.Key, y.Key) }))
}

// PassesRowsOver reports whether the write leaves applied rows for a later one.
func (w *Write) PassesRowsOver() bool { return w.passesRowsOver }
