package replica

import (
	"fmt"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica/store"
)

const (
	// sliceBytes is how much is read at a time.
	sliceBytes = 1 << 20
	// maxSlices bounds the slices on their way, and so what one batch may load.
	maxSlices = 8
)

// A loading gives a scheduler some tables of a view. One slice of rows is read
// while those before it are decoded side by side, and loaded in order.
type loading struct {
	host *host
	view *store.View
	// unread holds the ranges of keys that are left.
	unread  []keyRange
	reading bool
	slices  []*slice
	rows    int
}

type keyRange struct{ from, before []byte }

type slice struct {
	rows []*wire.RowChange
	// loads has a step for each row, once the slice is decoded.
	loads   []func() error
	decoded bool
}

// load starts on the live tables that the scheduler follows, or on the others.
func (h *host) load(followed bool) *loading {
	l := &loading{host: h, view: h.replica.store.View()}
	for table := byte('a'); table <= 'z'; table++ {
		switch last := len(l.unread) - 1; {
		case h.follows(table) != followed:
		case last >= 0 && l.unread[last].before[0] == table:
			l.unread[last].before[0]++
		default:
			l.unread = append(l.unread, keyRange{[]byte{table}, []byte{table + 1}})
		}
	}
	l.read()
	return l
}

func (l *loading) done() bool { return l != nil && len(l.unread)+len(l.slices) == 0 }

func (l *loading) close() {
	if l != nil {
		l.view.Close()
	}
}

// read starts the next slice on its way, if it can.
func (l *loading) read() {
	if len(l.unread) == 0 {
		l.close()
	}
	if len(l.unread) == 0 || l.reading || len(l.slices) == maxSlices {
		return
	}
	l.reading = true
	s, keys := &slice{}, l.unread[0]
	var last bool
	var err error
	l.host.Background(func() { s.rows, last, err = l.view.ReadRange(keys.from, keys.before, sliceBytes) }, func() {
		if err != nil {
			return
		}
		if last {
			l.unread = l.unread[1:]
		} else {
			l.unread[0].from = store.After(s.rows[len(s.rows)-1].Key)
		}
		l.reading, l.slices = false, append(l.slices, s)
		l.host.Background(func() {
			for _, row := range s.rows {
				s.loads = append(s.loads, l.host.decode(row))
			}
		}, func() {
			s.decoded = true
			l.deliver()
		})
		l.read()
	})
}

// deliver gives the scheduler the slices whose turn has come.
func (l *loading) deliver() {
	for len(l.slices) > 0 && l.slices[0].decoded {
		s := l.slices[0]
		for i, load := range s.loads {
			l.host.loadRow(s.rows[i], load)
		}
		l.slices[0], l.slices = nil, l.slices[1:]
		l.rows += len(s.rows)
	}
	l.read()
}

// decode may be called on any goroutine.
func (h *host) decode(row *wire.RowChange) (load func() error) {
	if decoder, ok := h.scheduler.(core.Decoder); ok {
		return decoder.Decode(core.Key(row.Key), row.Value)
	}
	return func() error { return h.scheduler.Load(core.Key(row.Key), row.Value) }
}

// loadRow leaves a failure in the store, which stops the replica after this batch.
func (h *host) loadRow(row *wire.RowChange, load func() error) {
	if err := load(); err != nil {
		h.replica.store.Fail(fmt.Errorf("row %q: %w", row.Key, err))
	}
}
