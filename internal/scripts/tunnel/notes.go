package tunnel

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/libp2p/go-yamux/v5"
)

// A session's first stream has notes, in which each end speaks of its script and of the other streams.
type note struct {
	Kind   noteKind
	Stream uint32
	Good   bool
}

type noteKind uint8

const (
	// scriptEnded is about no stream.
	scriptEnded noteKind = iota
	// lastByte comes just before a stream's end. It is good if the script closed the connection, and did not reset it.
	lastByte
	// receipt is good if the script has all of a stream in its socket, or has chosen to close that.
	receipt
)

// A noted is the far end's word on one matter, which is bad if the session ends without it.
type noted struct {
	context.Context
	hear context.CancelCauseFunc
}

// errGood is the cause of a word that is.
var errGood = errors.New("the note is good")

func newNoted(hearing context.Context) noted {
	ctx, hear := context.WithCancelCause(hearing)
	return noted{ctx, hear}
}

func (n noted) take(good bool) {
	if good {
		n.hear(errGood)
	}
	n.hear(nil)
}

// isGood waits for the word.
func (n noted) isGood() bool {
	<-n.Done()
	return errors.Is(context.Cause(n), errGood)
}

// notes is one end of that stream.
type notes struct {
	// stream waits for it, and returns nil if the session ends first.
	stream  func() *yamux.Stream
	writing sync.Mutex
	// hearing ends with the last note, and farScript with the script at the other end.
	hearing, farScript context.Context
}

func (e *End) exchangeNotes(s *session, calling bool) {
	get := s.AcceptStream
	if !calling {
		stream, err := s.OpenStream(e.life)
		s.line.newest.Load().settle()
		get = func() (*yamux.Stream, error) { return stream, err }
	}
	s.notes.stream = sync.OnceValue(func() *yamux.Stream {
		stream, _ := get() // It is nil with any error.
		return stream
	})
	hearing, deaf := context.WithCancel(context.Background())
	farScript, ended := context.WithCancel(hearing)
	s.notes.hearing, s.notes.farScript = hearing, farScript
	go func() {
		defer deaf()
		defer ended()
		defer context.AfterFunc(e.running, func() { s.notes.say(note{Kind: scriptEnded}) })()
		in := &arrivals{stream: s.notes.stream()}
		for n := (note{}); in.stream != nil && binary.Read(in, binary.BigEndian, &n) == nil; {
			switch c := s.connection(n.Stream); {
			case n.Kind == scriptEnded:
				ended()
			case c != nil && n.Kind == lastByte:
				c.lastByte.take(n.Good)
			case c != nil && n.Kind == receipt:
				c.receipt.take(n.Good)
			}
		}
	}()
	context.AfterFunc(farScript, func() { s.awaitReader(e.patience) })
}

func (n *notes) say(what note) {
	n.writing.Lock()
	defer n.writing.Unlock()
	if stream := n.stream(); stream != nil {
		_ = binary.Write(stream, binary.BigEndian, what) // It fails only if the session has.
	}
}

// finish lets the far end read the notes that it has, even after the session's end.
func (n *notes) finish() {
	if stream := n.stream(); stream != nil {
		_ = stream.CloseWrite() // It fails only if the session has.
	}
}

// awaitReader lets a far piece whose script has ended go, with bad receipts, once this one's has taken nothing for too long.
// The bytes that have come are still kept for it.
func (s *session) awaitReader(patience time.Duration) {
	for since, seen := time.Now(), s.progress.Load(); time.Since(since) < patience; {
		if !rest(s.notes.hearing, since) {
			return
		}
		if progress := s.progress.Load(); progress != seen || s.line.Apart() > 0 {
			since, seen = time.Now(), progress
		}
	}
	for _, c := range s.allConnections() {
		c.confirm(false)
	}
}
