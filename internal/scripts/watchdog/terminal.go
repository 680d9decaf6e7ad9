package watchdog

import (
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/creack/pty"

	"tutti/internal/contract/wire"
)

// endOfInput is what a terminal takes for that.
const endOfInput = "\x04"

// startOnTerminal starts a step's one task on a terminal of its own.
func (s *supervisor) startOnTerminal(cmd *exec.Cmd, task *wire.Launch_Member, size *wire.Terminal) (err error) {
	own := &syscall.SysProcAttr{Setsid: true, Setctty: true, Pdeathsig: syscall.SIGKILL}
	if s.terminal, err = pty.StartWithAttrs(cmd, windowOf(size), own); err != nil {
		return err
	}
	s.feed(typist{s.terminal})
	s.started(cmd, task)
	s.copying.Go(func() {
		copyLines(s.terminal.Read, true, func(data []byte) {
			s.link.Send(&wire.FromTasks{Rank: task.Rank, Body: &wire.FromTasks_Output{Output: data}})
		})
	})
	return cmd.Process.Release()
}

func windowOf(size *wire.Terminal) *pty.Winsize {
	return &pty.Winsize{Rows: uint16(size.Rows), Cols: uint16(size.Columns)}
}

// A typist ends a terminal's input, and leaves it open for output.
type typist struct{ *os.File }

func (t typist) Close() error {
	_, err := t.WriteString(endOfInput)
	return err
}

// resize tells the task of its new window, if it has a terminal.
func (s *supervisor) resize(size *wire.Terminal) {
	if s.terminal != nil {
		_ = pty.Setsize(s.terminal, windowOf(size)) // The task may have just ended.
	}
}

// idlePoll is how often a terminal that is being stopped is looked at.
const idlePoll = 100 * time.Millisecond

// hangUp is for a shell on a terminal, which ignores SIGTERM. It would also kill a program that is saving its work.
func (s *supervisor) hangUp() {
	if s.terminal != nil {
		s.tree.signal(syscall.SIGHUP)
	}
}
