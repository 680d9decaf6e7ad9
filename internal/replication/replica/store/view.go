package store

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// rowOverhead makes many small rows count for the time that they take.
const rowOverhead = 128

// A View is the rows on disk at one moment.
type View struct {
	store *Store
	state *rows.ReplicaState

	mu sync.Mutex
	// snapshot is nil once the view is closed.
	snapshot *pebble.Snapshot
	// finder serves Find, which is quickest for keys that come in order.
	finder *pebble.Iterator
}

// View returns the rows as they are on disk now. It must be closed. A failure
// sets Err.
func (s *Store) View() *View {
	v := &View{store: s, snapshot: s.db.NewSnapshot()}
	var err error
	v.state, err = readState(v.snapshot)
	s.Fail(err)
	s.views[v] = true
	return v
}

// Index returns the last entry that the view reflects.
func (v *View) Index() uint64 { return v.state.Applied.GetIndex() }

// Snapshot describes the view to Raft. Its data is the members.
func (v *View) Snapshot() *raftpb.Snapshot {
	snapshot := snapshotAt(v.state.Applied)
	var err error
	snapshot.Data, err = proto.Marshal(membersAt(v.state, v.Index()))
	v.store.Fail(err)
	return snapshot
}

// Read returns about maxBytes of the rows whose keys follow after, in order, and
// whether they are the last. It may run on any goroutine.
func (v *View) Read(after []byte, maxBytes int) (found []*wire.RowChange, last bool, err error) {
	// Every table is a letter.
	return v.ReadRange(After(after), []byte{math.MaxUint8}, maxBytes)
}

// After returns the first key that follows another.
func After(key []byte) []byte { return append(slices.Clip(key), 0) }

// ReadRange is Read for the keys in [from, before).
func (v *View) ReadRange(from, before []byte, maxBytes int) (found []*wire.RowChange, last bool, err error) {
	// The rows share one buffer, which saves two allocations for each.
	buffer := make([]byte, 0, maxBytes/2)
	keep := func(b []byte) []byte {
		buffer = append(buffer, b...)
		return slices.Clip(buffer[len(buffer)-len(b):])
	}
	last = true
	err = v.Scan(core.Key(from), core.Key(before), func(key, value []byte) bool {
		last = maxBytes > 0
		if last {
			found = append(found, &wire.RowChange{Key: keep(key), Value: keep(value)})
			maxBytes -= len(key) + len(value) + rowOverhead
		}
		return last
	})
	return found, last, err
}

// Scan implements core.Archive.
func (v *View) Scan(from, before core.Key, visit func(key, value []byte) bool) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.snapshot == nil {
		return errClosed
	}
	return v.store.use(func() error {
		iter, err := v.snapshot.NewIter(&pebble.IterOptions{
			LowerBound: rowKey(nil, v.state.Shelf, []byte(from)),
			UpperBound: rowKey(nil, v.state.Shelf, []byte(before)),
		})
		if err != nil {
			return err
		}
		for iter.First(); iter.Valid() && visit(iter.Key()[1:], iter.Value()); {
			iter.Next()
		}
		return errors.Join(iter.Error(), iter.Close())
	})
}

// Find implements core.Archive.
func (v *View) Find(key core.Key, use func(value []byte) error) (failure error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.snapshot == nil {
		return errClosed
	}
	err := v.store.use(func() (err error) {
		if v.finder == nil {
			if v.finder, err = v.snapshot.NewIter(nil); err != nil {
				return err
			}
		}
		if v.finder.SeekPrefixGE(rowKey(nil, v.state.Shelf, []byte(key))) {
			failure = use(v.finder.Value())
		}
		return v.finder.Error()
	})
	return errors.Join(err, failure)
}

// Close releases the view, on the store's goroutine.
func (v *View) Close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.finder != nil {
		v.store.Fail(v.finder.Close())
		v.finder = nil
	}
	if v.snapshot != nil {
		v.store.Fail(v.snapshot.Close())
		v.snapshot = nil
		delete(v.store.views, v)
	}
}
