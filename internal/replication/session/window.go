package session

import (
	"cmp"
	"time"
)

// Heartbeats queue behind data, so what is in flight must cross well within Timeout, however narrow the link. Between schedulers the
// window grows while it is used and chunks are acknowledged within quickAck, and shrinks while they take twice that.
// Mere distance is no sign of a narrow link, so up to longestPath of the quickest round trip is not counted.
const (
	leastWindow = 32 << 10
	windowBytes = 4 << 20
	quickAck    = Timeout / 8
	longestPath = Timeout / 5
)

// A window bounds the bytes that have been sent but not acknowledged. The zero window is always windowBytes. That
// is an agent's, whose acknowledgements may wait for a relay.
type window struct {
	limit int
	path  time.Duration
}

func (l *link) newWindow() window {
	if l.addr.Agent != 0 || l.table.config.Addr.Agent != 0 {
		return window{}
	}
	return window{leastWindow, longestPath}
}

func (w window) bytes() int { return cmp.Or(w.limit, windowBytes) }

// fills reports whether so many bytes in flight will soon have to wait for an acknowledgement.
func (w window) fills(inFlight int) bool { return w.limit != 0 && 2*inFlight >= w.limit }

// follow takes a chunk that was acknowledged after some time, while so many bytes were in flight.
func (w *window) follow(c *chunk, took time.Duration, inFlight int) {
	w.path = min(w.path, took)
	switch queued := took - w.path; {
	case w.limit == 0:
	case queued > 2*quickAck:
		w.limit = max(leastWindow, w.limit-c.bytes/2)
	case queued < quickAck && w.fills(inFlight):
		w.limit = min(w.limit+c.bytes, windowBytes)
	}
}
