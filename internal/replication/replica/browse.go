package replica

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
)

// A browser is a call that waits for earlier changes to reach this replica's rows.
type browser struct {
	call *core.Call
	read func(core.Archive) (proto.Message, error)
}

// ReplyFromArchive implements core.SchedulerEnv.
func (h *host) ReplyFromArchive(call *core.Call, read func(core.Archive) (proto.Message, error)) {
	h.browsers.open = append(h.browsers.open, browser{call, read})
}

// browse ends the batch for browsers, and starts those whose rows are on disk.
func (h *host) browse() {
	r := h.replica
	h.browsers.seal(h.writes.index, 0)
	h.browsers.release(r.store.SavedApplied(), 0, func(b browser) {
		var response proto.Message
		var err error
		view := r.store.View()
		r.config.World.Background(func() { response, err = b.read(view) }, func() {
			if view.Close(); !h.closed {
				h.Reply(b.call, response, err)
			}
		})
	})
	if waiting := h.browsers.sealed; len(waiting) > 0 && waiting[0].index <= r.store.Applied() {
		r.node.SaveRows()
	}
}
