package step

import (
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/term"
)

// foregroundPoll is how often a process in the background tries its terminal.
const foregroundPoll = 200 * time.Millisecond

// A foreground reads a terminal, and waits while the process is in the background.
type foreground struct {
	io.Reader
	descriptor int
}

// inForeground keeps an input that is a terminal from stopping this process.
func inForeground(input io.Reader) io.Reader {
	file, isFile := input.(*os.File)
	if !isFile || !term.IsTerminal(int(file.Fd())) {
		return input
	}
	signal.Ignore(syscall.SIGTTIN)
	return foreground{file, int(file.Fd())}
}

func (f foreground) Read(p []byte) (int, error) {
	for ; ; time.Sleep(foregroundPoll) {
		if n, err := f.Reader.Read(p); !errors.Is(err, syscall.EIO) || !term.IsTerminal(f.descriptor) {
			return n, err
		}
	}
}
