package watchdog

import (
	"cmp"
	"io"
	"os/exec"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// A started supervisor is one that awaits its caller, as its share's endpoint sees it.
type started struct {
	*exec.Cmd
	orders io.WriteCloser
	news   io.Reader
	// err is why it could not be started after all.
	err error
}

func startSupervisor(cmd *exec.Cmd) *started {
	orders, inErr := cmd.StdinPipe()
	news, outErr := cmd.StdoutPipe()
	s := &started{Cmd: cmd, orders: orders, news: news, err: cmp.Or(inErr, outErr)}
	if s.err == nil {
		s.err = cmd.Start()
	}
	return s
}

func (s *started) isWaiting() bool {
	var exit unix.Siginfo
	return s.err == nil && unix.Waitid(unix.P_PID, s.Process.Pid, &exit, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && exit.Signo == 0
}

// dismiss ends one that has had no caller. It may be nil.
func (s *started) dismiss() {
	if s != nil && s.err == nil {
		s.orders.Close()
		_ = s.Wait() // It has run nothing.
	}
}

// attend gives the supervisor what has come of its launch, and joins it to the caller until it exits.
// It reports whether it crashed, or was killed but not for memory.
func (s *started) attend(conn io.ReadWriter, link *step.Link, launch *wire.Launch, memory step.OOMWatch) (died bool) {
	if s.err != nil {
		link.Send(&wire.FromTasks{Body: &wire.FromTasks_Refusal{Refusal: s.err.Error()}})
		_, _ = io.Copy(io.Discard, conn) // Closing with the launch unread could lose the refusal.
		return false
	}
	go func() {
		step.NewLink(nil, s.orders).Send(&wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: launch}})
		_, _ = io.Copy(s.orders, link.Rest()) // However it ends, the caller is gone.
		s.orders.Close()
		_, _ = io.Copy(io.Discard, link.Rest()) // Closing with orders unread could lose the last word.
	}()
	_, _ = io.Copy(conn, s.news) // If the caller is gone, the supervisor must not wait to write.
	_, _ = io.Copy(io.Discard, s.news)
	_ = s.Wait() // Its state says more.
	if memory.Explains(s.ProcessState) {
		link.Send(&wire.FromTasks{Body: &wire.FromTasks_Refusal{Refusal: step.ErrOutOfMemory.Error()}})
		return false
	}
	return !s.ProcessState.Success()
}
