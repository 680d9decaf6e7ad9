package tunnel

import (
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/libp2p/go-yamux/v5"
)

// mostKept bounds what one piece keeps for its script of the bytes of far ones that have ended.
const mostKept = 256 << 20

// arrivals is what a stream brings. Once the far script has ended, the rest is taken in at once,
// since its machine may not be there for a reader that is late.
type arrivals struct {
	stream *yamux.Stream
	mu     sync.Mutex
	kept   bytes.Buffer
}

// receive returns a stream's arrivals, and what frees their memory.
func (e *End) receive(s *session, stream *yamux.Stream) (_ io.Reader, free func()) {
	const chunk = 64 << 10
	a := &arrivals{stream: stream}
	wanted, unwant := context.WithCancel(context.Background())
	stop := context.AfterFunc(s.notes.farScript, func() {
		var size int64
		for buffer, n := make([]byte, chunk), 1; n > 0 && e.keeping.Acquire(wanted, chunk) == nil; size += int64(n) {
			n = a.keep(buffer)
			e.keeping.Release(int64(chunk - n))
		}
		<-wanted.Done()
		e.keeping.Release(size)
	})
	return a, func() {
		stop()
		unwant()
	}
}

func (a *arrivals) keep(buffer []byte) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	n, _ := a.stream.Read(buffer) // An end or a reset is repeated to the reader.
	a.kept.Write(buffer[:n])
	return n
}

// Read goes on to the stream's end though its session has closed. Yamux would fail once it could not renew the window.
func (a *arrivals) Read(data []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.kept.Len() > 0 {
		return a.kept.Read(data)
	}
	n, err := a.stream.Read(data)
	if n > 0 {
		return n, nil
	}
	return 0, err
}
