package transport

import (
	"bytes"
	"slices"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/replication/session"
)

func TestAPartnersFrameOfEmptyFieldsIsNotDecoded(t *testing.T) {
	for taken, segment := range map[bool]*wire.Segment{
		true:  {Fragment: make([]byte, session.SegmentBytes)},
		false: {Messages: slices.Repeat([]*wire.Message{{}}, 100_000)},
	} {
		frame, _ := appendFrame(nil, &wire.Envelope{Body: &wire.Envelope_Segment{Segment: segment}})
		var err error
		allocations := testing.AllocsPerRun(1, func() { _, _, err = readWeighed(bytes.NewReader(frame)) })
		if (err == nil) != taken || allocations > 1000 {
			t.Errorf("a frame of %d bytes took %g allocations: %v", len(frame), allocations, err)
		}
	}
}
