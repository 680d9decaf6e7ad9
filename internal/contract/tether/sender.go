package tether

import (
	"bufio"
	"encoding/binary"
	"net"
	"time"
)

// A sender writes the frames of one meeting. The conn's lock guards it.
type sender struct {
	*Conn
	// next is the first byte that it has not sent, and told how much it has said was read.
	next, told uint64
	// due is set when it has been quiet for a beat, and cut when the meeting has failed.
	due, cut bool
}

func (s *sender) run(wire net.Conn) {
	quiet := time.AfterFunc(beat, func() { s.update(func() { s.due = true }) })
	defer quiet.Stop()
	for out := bufio.NewWriterSize(wire, 2*largestFrame); ; quiet.Reset(beat) {
		h, data := s.await()
		if h == nil {
			return
		}
		// Flush tells of any error.
		_ = binary.Write(out, binary.BigEndian, h)
		_, _ = out.Write(data)
		if out.Flush() != nil || h.Length == last {
			return
		}
	}
}

// await returns the next frame, or nil if the meeting has failed.
func (s *sender) await() (*header, []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; !s.cut; s.changed.Wait() {
		s.next = max(s.next, s.taken)
		data := s.out[s.next-s.taken:]
		switch data = data[:min(len(data), largestFrame)]; {
		case s.ended, s.closed && len(data) == 0:
			return &header{s.read, last}, nil
		case len(data) > 0, s.due, s.read-s.told >= window/4:
			s.next, s.told, s.due = s.next+uint64(len(data)), s.read, false
			return &header{s.read, uint32(len(data))}, data
		}
	}
	return nil, nil
}
