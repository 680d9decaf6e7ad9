package replica

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// writes holds the scheduler's changes until the disk can answer for them.
type writes struct {
	// latest has the newest change to each key that is in queue or batch.
	latest map[core.Key]*write
	// batch is the open batch, and queue the proposed ones, in order.
	batch, queue []*write
	witnesses    []*wire.Witness
	// index is where the last proposed batch ends in the log.
	index uint64
}

// A write is the change to one key in one batch.
type write struct {
	key core.Key
	// While the batch is open, row is the new row, or nil to remove it.
	row proto.Message
	// Afterwards, change is its encoding, and index is where the batch ends.
	change *wire.RowChange
	index  uint64
}

func newWrites() writes { return writes{latest: map[core.Key]*write{}} }

// Put implements core.SchedulerEnv.
func (h *host) Put(key core.Key, row proto.Message) {
	w := h.writes.latest[key]
	if w == nil || w.change != nil {
		w = &write{key: key}
		h.writes.latest[key] = w
		h.writes.batch = append(h.writes.batch, w)
	}
	w.row = row
}

// Delete implements core.SchedulerEnv.
func (h *host) Delete(key core.Key) { h.Put(key, nil) }

// Get implements core.SchedulerEnv.
func (h *host) Get(key core.Key, row proto.Message) bool {
	w := h.writes.latest[key]
	if w == nil {
		return h.replica.store.Get(key, row)
	}
	change := w.change
	if change == nil {
		change = h.encode(w)
	}
	if !change.Remove {
		h.replica.store.Fail(proto.Unmarshal(change.Value, row))
	}
	return !change.Remove
}

// Witnessing implements core.Env.
func (h *host) Witnessing() bool { return h.replica.config.World.Witnessing() }

// Witness implements core.Env. It rides with the batch, so it is recorded if and
// only if what it describes is committed.
func (h *host) Witness(w *wire.Witness) {
	if h.Witnessing() {
		w.At += int64(h.replica.config.World.Truth())
		w.Group = int32(h.replica.config.Addr.Group)
		h.writes.witnesses = append(h.writes.witnesses, w)
	}
}

func (h *host) encode(w *write) *wire.RowChange {
	change := &wire.RowChange{Key: []byte(w.key), Remove: w.row == nil}
	var err error
	if change.Value, err = (proto.MarshalOptions{Deterministic: true}).Marshal(w.row); err != nil {
		h.replica.store.Fail(fmt.Errorf("row %q: %w", w.key, err))
	}
	return change
}

// propose closes the batch, and reports whether it had anything for the log.
func (h *host) propose() bool {
	ws := &h.writes
	for saved := h.replica.store.SavedApplied(); len(ws.queue) > 0 && ws.queue[0].index <= saved; {
		if w := ws.queue[0]; ws.latest[w.key] == w {
			delete(ws.latest, w.key)
		}
		ws.queue[0], ws.queue = nil, ws.queue[1:]
	}
	if len(ws.batch) == 0 && len(ws.witnesses) == 0 {
		return false
	}
	batch := &rows.ReplicaBatch{Changes: make([]*wire.RowChange, len(ws.batch)), Witnesses: ws.witnesses}
	for i, w := range ws.batch {
		w.change, w.row = h.encode(w), nil
		batch.Changes[i] = w.change
	}
	ws.index = h.proposeBatch(batch)
	for _, w := range ws.batch {
		w.index = ws.index
	}
	ws.queue = append(ws.queue, ws.batch...)
	ws.batch, ws.witnesses = nil, nil
	return true
}
