package inside

import (
	"errors"
	"io"
	"syscall"
	"time"

	"golang.org/x/term"
)

// foregroundPoll is how often a process in the background tries its terminal.
const foregroundPoll = 200 * time.Millisecond

// A foreground reads a terminal, and waits while the process is in the background. SIGTTIN must be ignored.
type foreground struct {
	io.Reader
	descriptor int
}

func (f foreground) Read(p []byte) (int, error) {
	for ; ; time.Sleep(foregroundPoll) {
		if n, err := f.Reader.Read(p); !errors.Is(err, syscall.EIO) || !term.IsTerminal(f.descriptor) {
			return n, err
		}
	}
}
