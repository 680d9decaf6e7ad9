package session

import (
	"time"

	"tutti/internal/contract/core"
)

// Heartbeats queue behind data, so what is in flight must cross well within Timeout, however narrow the link. The
// window grows while it is used and chunks are acknowledged within quickAck, and shrinks while they take twice that.
// Mere distance is no sign of a narrow link, so up to longestPath of the quickest round trip is not counted.
const (
	leastWindow = 32 << 10
	windowBytes = 4 << 20
	quickAck    = Timeout / 8
	longestPath = Timeout / 5
)

// A window bounds the bytes that have been sent but not acknowledged.
type window struct {
	limit int
	path  time.Duration
	// An agent's acknowledgements may wait for a relay or a busy leader, so its limit binds only while a message
	// of over bulkBytes is crossing. Many agents share a link, so the limit is learned afresh after a rest.
	ofAgent, binds bool
	boundAt        core.Time
}

const bulkBytes = 2 * leastWindow

func (l *link) newWindow() window {
	ofAgent := l.addr.Agent != 0 || l.table.config.Addr.Agent != 0
	return window{limit: leastWindow, path: longestPath, ofAgent: ofAgent, binds: !ofAgent}
}

// bind says whether an agent's next chunk is of such a message.
func (w *window) bind(bulk bool, now core.Time) {
	if w.binds = bulk; !bulk {
		return
	}
	if now.Sub(w.boundAt) > Timeout/2 {
		w.limit = leastWindow
	}
	w.boundAt = now
}

func (w window) bytes() int {
	if w.binds {
		return w.limit
	}
	return windowBytes
}

// fills reports whether so many bytes in flight will soon have to wait for an acknowledgement.
func (w window) fills(inFlight int) bool { return w.binds && 2*inFlight >= w.limit }

// follow takes a chunk that was acknowledged after some time, while so many bytes were in flight.
func (w *window) follow(c *chunk, took time.Duration, inFlight int) {
	w.path = min(w.path, took)
	switch queued := took - w.path; {
	case !w.binds:
	case queued > 2*quickAck:
		w.limit = max(leastWindow, w.limit-c.bytes/2)
	case queued < quickAck && w.fills(inFlight):
		w.limit = min(w.limit+c.bytes, windowBytes)
	}
}
