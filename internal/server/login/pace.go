package login

import (
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-yamux/v5"
)

// All streams share one queue in ssh, which holds megabytes, and a pilot's call cannot pass what is in it. So large writes go
// in batches. Each is what the connection has lately carried in batchTime, and follows once the other end has the last.

const (
	batchTime = 300 * time.Millisecond
	// A write of up to smallWrite bytes never waits.
	smallWrite = 4 << 10
	leastBatch = 16 << 10
	// writePatience is how long a batch waits for a write whose stream the other end is not reading.
	writePatience = batchTime / 10
)

// A pacer is for one end of a session.
type pacer struct {
	// flush returns once the other end has read all that was written.
	flush func()

	mu sync.Mutex
	// The batch began at began, and left of its size is yet to be written.
	size, left int
	began      time.Time
	// roundTrip is the shortest flush so far, or zero.
	roundTrip time.Duration
	flushing  bool
	waiting   []*waiter
	// writes has a channel for each of the batch's, which is closed when that is over.
	writes []chan struct{}
}

// A waiter is a write that is to be told how much it may send. Its stream has had sent bytes so far.
type waiter struct {
	sent, wanted int
	allowed      chan int
	written      chan struct{}
}

// newPacer relies on the other end's closing a stream on which nothing is said.
func newPacer(session *yamux.Session) *pacer {
	return &pacer{flush: func() {
		if stream, err := session.OpenStream(context.Background()); err == nil {
			defer stream.Close()
			_ = stream.CloseWrite()            // If the session has ended, the waiting writes fail too.
			_, _ = io.Copy(io.Discard, stream) // The same.
		}
	}}
}

// write waits for a place in a batch, and sends what fits there.
func (p *pacer) write(s *pacedStream, data []byte) (int, error) {
	w := &waiter{s.sent, len(data), make(chan int, 1), make(chan struct{})}
	defer close(w.written)
	p.mu.Lock()
	p.waiting = append(p.waiting, w)
	p.admit()
	p.mu.Unlock()
	return s.Conn.Write(data[:<-w.allowed])
}

// admit serves the streams that have sent least first, so an order or a command's answer passes a copy.
func (p *pacer) admit() {
	slices.SortStableFunc(p.waiting, func(a, b *waiter) int { return cmp.Compare(a.sent, b.sent) })
	for ; p.left > 0 && len(p.waiting) > 0; p.waiting = p.waiting[1:] {
		allowed := min(p.left, p.waiting[0].wanted)
		p.left, p.writes = p.left-allowed, append(p.writes, p.waiting[0].written)
		p.waiting[0].allowed <- allowed
	}
	if len(p.waiting) > 0 && !p.flushing {
		p.flushing = true
		go p.nextBatch(p.writes)
	}
}

// nextBatch counts any pause of the writers too, so a batch never outgrows what has really got through.
func (p *pacer) nextBatch(writes []chan struct{}) {
	ctx, cancel := context.WithTimeout(context.Background(), writePatience)
	defer cancel()
	for _, written := range writes {
		select {
		case <-written:
		case <-ctx.Done():
		}
	}
	asked := time.Now()
	p.flush()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.roundTrip = min(cmp.Or(p.roundTrip, time.Since(asked)), time.Since(asked))
	growth := batchTime.Seconds() / max(time.Since(p.began)-p.roundTrip, batchTime/4).Seconds()
	p.size = max(leastBatch, int(growth*float64(p.size)))
	p.left, p.began, p.writes, p.flushing = p.size, time.Now(), nil, false
	p.admit()
}

// A pacedStream is written by one goroutine at a time.
type pacedStream struct {
	net.Conn
	pacer *pacer
	sent  int
}

func (p *pacer) pace(stream net.Conn) net.Conn { return &pacedStream{Conn: stream, pacer: p} }

func (s *pacedStream) Write(data []byte) (done int, err error) {
	if len(data) <= smallWrite {
		return s.Conn.Write(data)
	}
	for n := 0; done < len(data) && err == nil; done += n {
		n, err = s.pacer.write(s, data[done:])
		s.sent += n
	}
	return done, err
}
