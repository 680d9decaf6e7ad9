package replica

import (
	"fmt"

	"tutti/internal/core"
	"tutti/internal/wire"
)

// sliceBytes is how much a new leader loads between heartbeats.
const sliceBytes = 1 << 20

// beforeLive sorts after every archived row, and before every live one.
const beforeLive core.Key = "`"

// A slice is a run of live rows on its way from the disk to a new scheduler. One
// slice is read while those before it are decoded side by side, and loaded in order.
type slice struct {
	rows []*wire.RowChange
	last bool
	// loads has a step for each row, once the slice is decoded.
	loads   []func() error
	decoded bool
}

// read starts the rows that follow a key on their way.
func (h *host) read(after []byte) {
	s := &slice{}
	var err error
	h.Background(func() { s.rows, s.last, err = h.view.Read(after, sliceBytes) }, func() {
		if err != nil {
			return
		}
		if s.last {
			h.view.Close()
		} else {
			h.read(s.rows[len(s.rows)-1].Key)
		}
		h.slices = append(h.slices, s)
		h.Background(func() { s.decode(h.scheduler) }, func() {
			s.decoded = true
			h.load()
		})
	})
}

func (s *slice) decode(scheduler core.Scheduler) {
	s.loads = make([]func() error, len(s.rows))
	for i, row := range s.rows {
		if decoder, ok := scheduler.(core.Decoder); ok {
			s.loads[i] = decoder.Decode(core.Key(row.Key), row.Value)
		} else {
			s.loads[i] = func() error { return scheduler.Load(core.Key(row.Key), row.Value) }
		}
	}
}

// load gives the scheduler the slices whose turn has come.
func (h *host) load() {
	for len(h.slices) > 0 && h.slices[0].decoded {
		s := h.slices[0]
		for i, load := range s.loads {
			if err := load(); err != nil {
				h.replica.store.Fail(fmt.Errorf("row %q: %w", s.rows[i].Key, err))
				s.decoded = false
				return
			}
		}
		h.slices[0], h.slices = nil, h.slices[1:]
		h.rows += len(s.rows)
		h.loaded = s.last
	}
}
