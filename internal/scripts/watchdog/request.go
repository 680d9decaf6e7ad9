package watchdog

import (
	"cmp"
	"encoding/binary"
	"io"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A request is all that an agent has asked of a watchdog since its start.
type request struct {
	Lease int64
	Kill  wire.Outcome
	// The rest goes only to the watchdog of a share with a fence.
	AtOnce bool
	Fence  agent.Fence
}

func (w request) with(more request) request {
	return request{max(w.Lease, more.Lease), cmp.Or(w.Kill, more.Kill), w.AtOnce || more.AtOnce, w.Fence.With(more.Fence)}
}

// sizeFor returns how much of a request is sent. A watchdog may outlive the version that started
// it, and one whose order has no fence may not know of any.
func sizeFor(order *wire.StartShare) int {
	if order.Fence == 0 {
		return binary.Size(request{}.Lease) + binary.Size(request{}.Kill)
	}
	return binary.Size(request{})
}

func (w request) write(to io.Writer, order *wire.StartShare) error {
	data, err := binary.Append(nil, binary.NativeEndian, w)
	if err == nil {
		_, err = to.Write(data[:sizeFor(order)])
	}
	return err
}

func readRequest(from io.Reader, order *wire.StartShare) (w request, err error) {
	data := make([]byte, binary.Size(w))
	if _, err = io.ReadFull(from, data[:sizeFor(order)]); err == nil {
		_, err = binary.Decode(data, binary.NativeEndian, &w)
	}
	return w, err
}
