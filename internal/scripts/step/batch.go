package step

import (
	"net"
	"sync"
)

// mostBatched is how much may wait to be written before a writer does.
const mostBatched = 8 * Chunk

// A batched connection sends in one piece whatever was written while it was sending. A forwarder's calls all
// speak at once, in a few bytes each, and a packet for each kept the caller's machine busy. What is unsent at its close is lost.
type batched struct {
	net.Conn
	mu      sync.Mutex
	changed *sync.Cond
	pending []byte
	sending bool
	err     error
}

func newBatched(conn net.Conn) *batched {
	b := &batched{Conn: conn}
	b.changed = sync.NewCond(&b.mu)
	return b
}

func (b *batched) Write(data []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.err == nil && len(b.pending) > mostBatched {
		b.changed.Wait()
	}
	if b.err != nil {
		return 0, b.err
	}
	if b.pending = append(b.pending, data...); !b.sending {
		b.sending = true
		go b.send()
	}
	return len(data), nil
}

// send closes a connection that cannot be written, so that its reader hears of it.
func (b *batched) send() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.err == nil && len(b.pending) > 0 {
		data := b.pending
		b.pending = nil
		b.mu.Unlock()
		_, err := b.Conn.Write(data)
		if err != nil {
			b.Close()
		}
		b.mu.Lock()
		b.err = err
		b.changed.Broadcast()
	}
	b.sending = false
}
