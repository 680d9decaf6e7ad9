package replica

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
)

// A browser is a call that waits for earlier changes to reach this replica's rows,
// and meanwhile for the proof that any reply needs.
type browser struct {
	call *core.Call
	read func(core.Archive) (proto.Message, error)
}

// ReplyFromArchive implements core.SchedulerEnv.
func (h *host) ReplyFromArchive(call *core.Call, read func(core.Archive) (proto.Message, error)) {
	h.browsers.open = append(h.browsers.open, browser{call, read})
}

// browse starts the browsers whose rows are on disk.
func (h *host) browse() {
	r := h.replica
	h.browsers.release(r.store.SavedApplied(), r.node.Confirmed(), func(b browser) {
		var response proto.Message
		var err error
		view := r.store.View()
		r.config.World.Background(func() { response, err = b.read(view) }, func() {
			view.Close()
			if !h.closed {
				h.outputs.give(replyOf(b.call, response, err))
			}
		})
	})
	if waiting := h.browsers.sealed; len(waiting) > 0 && waiting[0].index <= r.store.Applied() {
		r.node.SaveRows()
	}
}
