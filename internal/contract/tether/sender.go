package tether

import (
	"bytes"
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
	for frame := make([]byte, 0, largestFrame); ; quiet.Reset(beat) {
		frame, final := s.await(frame)
		if frame == nil {
			return
		}
		if _, err := wire.Write(frame); err != nil || final {
			return
		}
	}
}

// await adds the next frame to an empty buffer, which it may fill. It returns nil if the meeting has failed.
func (s *sender) await(buffer []byte) (frame []byte, final bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; !s.cut; s.changed.Wait() {
		s.next = max(s.next, s.taken)
		data := s.out.Bytes()[s.next-s.taken:]
		switch data = data[:min(len(data), cap(buffer)-headerSize)]; {
		case s.ended, s.closed && len(data) == 0:
			return header{s.read, last}.appendTo(buffer), true
		case len(data) > 0, s.due, s.read-s.told >= window/4:
			if s.due {
				s.shrink()
			}
			s.next, s.told, s.due = s.next+uint64(len(data)), s.read, false
			return append(header{s.read, uint32(len(data))}.appendTo(buffer), data...), false
		}
	}
	return nil, false
}

// shrink gives back the memory of a burst.
func (c *Conn) shrink() {
	for _, b := range []*bytes.Buffer{&c.out, &c.in} {
		if b.Len() == 0 {
			*b = bytes.Buffer{}
		}
	}
}

const headerSize = 12

func (h header) appendTo(frame []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(frame, h.Read), h.Length)
}
