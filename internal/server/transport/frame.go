package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/session"
)

// MaxFrame is the largest encoded envelope. A frame is its length in four bytes,
// big-endian, and then the envelope.
const MaxFrame = 128 << 20

const (
	headerSize = 4
	// maxMemberFrame is the largest between a relay and an agent. It has room for one full segment.
	maxMemberFrame = session.SegmentBytes * 3 / 2
	// writeSize is how much is gathered before a write, if more is waiting.
	writeSize = 64 << 10
	// maxPooled keeps a rare huge frame from pinning its buffer.
	maxPooled = 2 << 20
)

// buffers are borrowed for one read or write, so an idle connection holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func giveBack(buffer *[]byte) {
	if cap(*buffer) <= maxPooled {
		buffers.Put(buffer)
	}
}

// write sends a batch in as few writes as it can.
func (t *Transport) write(to core.Addr, out io.Writer, batch []*wire.Envelope) error {
	buffer := buffers.Get().(*[]byte)
	defer giveBack(buffer)
	*buffer = (*buffer)[:0]
	for i, envelope := range batch {
		if longer, err := appendFrame(*buffer, t.seal(to, envelope)); err != nil {
			t.Log.Error("dropped an envelope", "error", err)
		} else {
			*buffer = longer
		}
		if len(*buffer) >= writeSize || i == len(batch)-1 {
			if _, err := out.Write(*buffer); err != nil {
				return err
			}
			*buffer = (*buffer)[:0]
		}
	}
	return nil
}

func appendFrame(buffer []byte, envelope *wire.Envelope) ([]byte, error) {
	start := len(buffer) + headerSize
	buffer, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(buffer, 0), envelope)
	if err != nil {
		return nil, err
	}
	size := len(buffer) - start
	binary.BigEndian.PutUint32(buffer[start-headerSize:], uint32(size))
	return buffer, checkSize(size, MaxFrame)
}

func checkSize(size, limit int) error {
	if size > limit {
		return fmt.Errorf("a frame of %d bytes is over the limit of %d", size, limit)
	}
	return nil
}

// read delivers a peer's envelopes until the connection ends. TLS buffers in.
func (t *Transport) read(l *link, in *connection) error {
	header, limit := make([]byte, headerSize), MaxFrame
	if t.self.Agent != 0 && l.peer.Agent != 0 {
		limit = maxMemberFrame
	}
	for {
		envelope, err := readFrame(in, header, limit)
		if err != nil {
			return err
		}
		if err := t.deliver(l, in, envelope); err != nil {
			return err
		}
	}
}

func readFrame(in io.Reader, header []byte, limit int) (*wire.Envelope, error) {
	if _, err := io.ReadFull(in, header); err != nil {
		return nil, err
	}
	return readEnvelope(in, int(binary.BigEndian.Uint32(header)), limit)
}

func readEnvelope(in io.Reader, size, limit int) (*wire.Envelope, error) {
	if err := checkSize(size, limit); err != nil {
		return nil, err
	}
	buffer := buffers.Get().(*[]byte)
	defer giveBack(buffer)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	if _, err := io.ReadFull(in, *buffer); err != nil {
		return nil, err
	}
	envelope := new(wire.Envelope)
	return envelope, proto.Unmarshal(*buffer, envelope)
}
