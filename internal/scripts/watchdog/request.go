package watchdog

import (
	"encoding/binary"
	"io"

	"tutti/internal/scheduling/watch"
)

func writeRequest(to io.Writer, r watch.Request) error {
	return binary.Write(to, binary.NativeEndian, r)
}

func readRequest(from io.Reader) (r watch.Request, err error) {
	err = binary.Read(from, binary.NativeEndian, &r)
	return r, err
}
