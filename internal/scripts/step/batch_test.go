package step

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestWritesThatWaitGoTogether(t *testing.T) {
	near, far := net.Pipe()
	conn := newBatched(near)
	// Nothing is read yet, so the first piece waits, and all the rest wait behind it.
	const text = "several small writes"
	for i := range len(text) {
		if _, err := io.WriteString(conn, text[i:i+1]); err != nil {
			t.Fatal(err)
		}
	}
	got, pieces := "", 0
	for buffer := make([]byte, len(text)); len(got) < len(text); pieces++ {
		n, err := far.Read(buffer)
		if err != nil {
			t.Fatal(err)
		}
		got += string(buffer[:n])
	}
	if got != text || pieces > 2 {
		t.Errorf("%q came in %d pieces", got, pieces)
	}

	far.Close()
	var err error
	for err == nil {
		_, err = conn.Write(make([]byte, Chunk))
	}
	if !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("a write to nobody gave %v", err)
	}
}
