package watchdog

import (
	"bytes"
	"encoding/binary"
	"io"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
)

// requestSize returns how much of a request goes to the watchdog of an order. A watchdog outlives an upgrade, so that must not change.
func requestSize(order *wire.StartShare) int {
	var r watch.Request
	if order.ShortFence == nil {
		return binary.Size(r) - binary.Size(r.Short)
	}
	return binary.Size(r)
}

func writeRequest(to io.Writer, r watch.Request, order *wire.StartShare) error {
	encoded, err := binary.Append(nil, binary.NativeEndian, r)
	if err == nil {
		_, err = to.Write(encoded[:requestSize(order)])
	}
	return err
}

func readRequest(from io.Reader, order *wire.StartShare) (r watch.Request, err error) {
	encoded := make([]byte, binary.Size(r))
	if _, err = io.ReadFull(from, encoded[:requestSize(order)]); err == nil {
		err = binary.Read(bytes.NewReader(encoded), binary.NativeEndian, &r)
	}
	return r, err
}
