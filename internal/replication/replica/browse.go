package replica

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
)

// A browser waits for earlier changes to reach this replica's rows, and meanwhile for the proof that any reply needs.
type browser struct {
	read func(core.Archive)
	done func()
}

// Browse implements core.SchedulerEnv.
func (h *host) Browse(read func(core.Archive), done func()) {
	h.browsers.open = append(h.browsers.open, browser{read, done})
}

// ReplyFromArchive implements core.SchedulerEnv.
func (h *host) ReplyFromArchive(call *core.Call, read func(core.Archive) (proto.Message, error)) {
	var response proto.Message
	var err error
	h.Browse(func(rows core.Archive) {
		if refusal := call.InTurn(func() { response, err = read(rows) }); refusal != nil {
			err = refusal
		}
	}, func() { h.outputs.give(replyOf(call, response, err)) })
}

// browse starts the browsers whose rows are on disk.
func (h *host) browse() {
	r := h.replica
	h.browsers.release(r.store.SavedApplied(), r.node.Confirmed(), func(b browser) {
		view := r.store.View()
		r.config.World.Background(func() { b.read(view) }, func() {
			view.Close()
			if !h.closed {
				b.done()
			}
		})
	})
	if waiting := h.browsers.sealed; len(waiting) > 0 && waiting[0].index <= r.store.Applied() {
		r.node.SaveRows()
	}
}
