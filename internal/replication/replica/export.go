package replica

import (
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"tutti/internal/contract/core"
)

// An export is a request that the host serves by itself.
type export struct {
	*emptypb.Empty
	hush time.Duration
	read func(core.Archive) error
}

// Export has a leader call read, on another goroutine, with all its rows at one moment
// after this one. Done follows as for a client's call, though it may come before read
// has returned if it brings an error. Only without one were the rows a leader's.
//
// For the time of the hush, which begins before that moment, the other schedulers are sent nothing.
func (r *Replica) Export(hush time.Duration, read func(core.Archive) error, done func(error)) {
	r.Serve(&core.Call{Request: export{&emptypb.Empty{}, hush, read}, Done: func(_ func() proto.Message, err error) { done(err) }})
}

// SiteTime returns the time by which its rows are dated.
func (r *Replica) SiteTime() core.Time { return r.clock.Now() }

func (h *host) serve(call *core.Call) {
	e, ok := call.Request.(export)
	if !ok {
		h.scheduler.Serve(call)
		return
	}
	h.sessions.Hush(e.hush)
	if scheduler, ok := h.scheduler.(core.Checkpointer); ok {
		scheduler.Checkpoint()
	}
	h.ReplyFromArchive(call, func(rows core.Archive) (proto.Message, error) { return e.Empty, e.read(rows) })
}
