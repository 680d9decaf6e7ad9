package tunnel

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-yamux/v5"
)

// A handover knows whether a session's streams have brought bytes that have yet to be written to the script's sockets.
// A service is stopped once its callers have ended, so its end keeps them from leaving until none has.
type handover struct {
	// owed counts the streams that have not been read to their ends, and reads shows progress.
	owed, reads atomic.Int64
	// closing ends once the session will take no more frames.
	closing context.Context
	close   context.CancelFunc
}

func newHandover() *handover {
	h := &handover{}
	h.closing, h.close = context.WithCancel(context.Background())
	return h
}

func (h *handover) owe() (settle func()) {
	h.owed.Add(1)
	return sync.OnceFunc(func() { h.owed.Add(-1) })
}

// track counts a stream until the reader that it returns has come to an end, or is given up.
func (h *handover) track(stream *yamux.Stream, arrived io.Reader) (_ io.Reader, giveUp func()) {
	r := &tracked{arrived, h, h.owe()}
	// One that the far end has not finished by then never will be. A finished one takes no deadline.
	stop := context.AfterFunc(h.closing, func() { _ = stream.SetReadDeadline(time.Now()) }) // It cannot fail.
	return r, func() {
		stop()
		r.settle()
	}
}

// await returns once nothing is owed, the script or the line has ended, or the script has taken nothing for as long as it may be late.
func (h *handover) await(running context.Context, lineEnd func()) {
	h.close()
	ctx, cancel := context.WithCancel(running)
	defer cancel()
	go func() {
		lineEnd()
		cancel()
	}()
	for since, seen := time.Now(), h.reads.Load(); h.owed.Load() > 0 && time.Since(since) < earliness && rest(ctx, since); {
		if reads := h.reads.Load(); reads != seen {
			since, seen = time.Now(), reads
		}
	}
}

type tracked struct {
	arrived  io.Reader
	handover *handover
	settle   func()
}

func (t *tracked) Read(data []byte) (int, error) {
	n, err := t.arrived.Read(data)
	if t.handover.reads.Add(1); err != nil {
		t.settle()
	}
	return n, err
}
