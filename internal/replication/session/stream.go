package session

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// SegmentBytes bounds the messages in one segment. A larger one is split.
	SegmentBytes = 256 << 10
	// windowSegments bounds those that have been sent but not acknowledged.
	windowSegments = 256
	// A chunk of over cheapBytes may only be slow to cross, so it is not repeated on a guess.
	cheapBytes = 4 << 10
)

// A chunk is what one numbered segment carries.
type chunk struct {
	number   uint64
	messages []*wire.Message
	fragment []byte
	more     bool
	bytes    int
	sentAt   core.Time
}

// An outbox cuts messages into chunks, and keeps each until it is acknowledged.
type outbox struct {
	queue []*wire.Message
	// rest is the unsent part of a large message, which goes before the queue.
	rest []byte
	// flight holds the chunks after acked, in order, and bytes is their size.
	flight []*chunk
	acked  uint64
	bytes  int
	window window
	// weighed is set for a partner, to which SegmentBytes is a core.Weight.
	weighed bool
	// movedAt is when flight last gained a first chunk.
	movedAt core.Time
	// The chunks from resend up to resendEnd are to be sent again.
	resend, resendEnd uint64
	// suspect is the last chunk that was in flight at a timeout.
	suspect uint64
}

func (o *outbox) acknowledge(ack uint64, proof, now core.Time) {
	if ack <= o.acked || ack-o.acked > uint64(len(o.flight)) {
		return
	}
	done, inFlight := o.flight[:ack-o.acked], o.bytes
	for _, c := range done {
		o.window.follow(c, now.Sub(c.sentAt), inFlight)
		o.bytes -= c.bytes
	}
	clear(done)
	o.flight, o.acked, o.movedAt = o.flight[len(done):], ack, now
	// The path works again. If only the first chunk had been lost, the rest
	// would have been acknowledged with it.
	if ack < o.suspect && proof > o.flight[0].sentAt {
		o.resend, o.resendEnd = ack+1, o.suspect+1
	}
	o.suspect = 0
}

// mayBeLost reports whether the first chunk is worth repeating, given when the latest segment that has arrived was sent.
func (o *outbox) mayBeLost(proof core.Time) bool {
	return o.flight[0].bytes <= cheapBytes || proof > o.flight[0].sentAt
}

// timeOut repeats only the first chunk, because the peer may merely be busy.
func (o *outbox) timeOut(now core.Time) {
	o.resend, o.resendEnd = o.acked+1, o.acked+2
	o.suspect = o.acked + uint64(len(o.flight))
	o.flight[0].sentAt = now
}

// owed returns the number of the last chunk in flight, or zero.
func (o *outbox) owed() uint64 {
	if len(o.flight) == 0 {
		return 0
	}
	return o.acked + uint64(len(o.flight))
}

// repeatAll repeats every chunk that is in flight.
func (o *outbox) repeatAll() {
	o.resend, o.resendEnd, o.suspect = o.acked+1, o.acked+uint64(len(o.flight))+1, 0
}

func (o *outbox) retryAt(wait time.Duration) core.Time {
	if len(o.flight) == 0 {
		return core.Never
	}
	return max(o.flight[0].sentAt, o.movedAt).Add(wait)
}

func (o *outbox) stuckAt() core.Time {
	if len(o.flight) == 0 {
		return core.Never
	}
	return o.movedAt.Add(stuck)
}

// next returns a chunk to send now, or nil.
func (o *outbox) next(now core.Time) *chunk {
	o.resend = max(o.resend, o.acked+1)
	if o.resend < o.resendEnd {
		c := o.flight[o.resend-o.acked-1]
		o.resend++
		c.sentAt = now
		return c
	}
	if len(o.queue)+len(o.rest) == 0 {
		return nil
	}
	if o.window.ofAgent {
		o.window.bind(len(o.rest) > 0 || proto.Size(o.queue[0]) > bulkBytes, now)
	}
	if o.bytes >= o.window.bytes() || len(o.flight) >= windowSegments {
		return nil
	}
	if len(o.flight) == 0 {
		o.movedAt = now
	}
	c := o.cut()
	c.number, c.sentAt = o.acked+uint64(len(o.flight))+1, now
	o.flight = append(o.flight, c)
	o.bytes += c.bytes
	return c
}

// cut takes a segment's worth from the front of what is unsent.
func (o *outbox) cut() *chunk {
	c, most := &chunk{}, min(SegmentBytes, o.window.bytes()/2)
	if len(o.rest) == 0 {
		n, weight := 0, 0
		for ; n < len(o.queue); n++ {
			size := proto.Size(o.queue[n])
			if o.weighed && size <= most {
				weight += core.Weight(&wire.Segment{Messages: o.queue[n : n+1]})
			}
			if c.bytes+size > most || weight > SegmentBytes || !o.window.binds && size > bulkBytes {
				break
			}
			c.bytes += size
		}
		if n > 0 {
			c.messages, o.queue = o.queue[:n:n], o.queue[n:]
			if len(o.queue) == 0 {
				o.queue = nil
			}
			return c
		}
		// Marshal fails only on invalid UTF-8, and then still returns bytes,
		// which the peer rejects by ending the session.
		o.rest, _ = proto.Marshal(o.queue[0])
		o.queue = o.queue[1:]
	}
	c.bytes = min(len(o.rest), most)
	c.fragment, o.rest = o.rest[:c.bytes], o.rest[c.bytes:]
	c.more = len(o.rest) > 0
	if !c.more {
		o.rest = nil
	}
	return c
}

// An inbox puts segments back in order.
type inbox struct {
	received uint64
	early    map[uint64]*wire.Segment
	// partial is the start of a large message.
	partial []byte
}

// take passes on the messages that segment makes available.
func (in *inbox) take(segment *wire.Segment, mayDecode func([]byte) error, receive func(*wire.Message)) error {
	if segment.Number <= in.received || segment.Number > in.received+windowSegments {
		return nil
	}
	if segment.Number > in.received+1 {
		if in.early == nil {
			in.early = map[uint64]*wire.Segment{}
		}
		in.early[segment.Number] = segment
		return nil
	}
	for ; segment != nil; segment = in.early[in.received+1] {
		in.received++
		delete(in.early, in.received)
		for _, msg := range segment.Messages {
			receive(msg)
		}
		in.partial = append(in.partial, segment.Fragment...)
		if len(in.partial) > 0 && !segment.More {
			if err := mayDecode(in.partial); err != nil {
				return err
			}
			msg := &wire.Message{}
			if err := proto.Unmarshal(in.partial, msg); err != nil {
				return err
			}
			in.partial = nil
			receive(msg)
		}
	}
	return nil
}
