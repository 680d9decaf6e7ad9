package watchdog

import (
	"bufio"
	"errors"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/jobenv"
)

// A script starts at the exec of its interpreter, and never after its window has closed. No look at the clock can see
// to that, since anything may follow it. So the kernel kills a launcher that has not got so far, and the watchdog dates the start.

// lastWordPatience is how long after its window a launcher has to say where it was stuck.
const lastWordPatience = 500 * time.Millisecond

// dieUnlessExecBy has the kernel kill this process at a time, even if it is stopped or waits for a file. An exec deletes the timer.
func dieUnlessExecBy(at core.Time) error {
	event := struct {
		value          uintptr
		signal, notify int32
		_              [64]byte
	}{signal: int32(syscall.SIGKILL)}
	var timer int32
	_, _, errno := syscall.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer)))
	if errno == 0 {
		when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}
		_, _, errno = syscall.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(timer), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	}
	if errno != 0 {
		return os.NewSyscallError("setting a timer", errno)
	}
	return nil
}

// startsAtExec is false of a share that has its start before a wait of no known length: for other
// pieces or, with no partner to be late for, for its owner's profile.
func startsAtExec(order *wire.StartShare) bool {
	return !standsBy(order) && !order.Task.Waits && (jobenv.Pieces(order) > 1 || !order.Task.Script.Login && !order.Task.Script.Guest)
}

// hearLauncher returns the launcher's word once its pipe has closed, which exec does. It must come before the launcher is reaped.
func (w *watchdog) hearLauncher(said *os.File) *wire.ShareState {
	var killed atomic.Bool
	closes := core.Time(w.order.Window.Closes)
	defer time.AfterFunc(closes.Add(lastWordPatience).Sub(Now()), func() {
		if !isHungUp(said) {
			killed.Store(true)
			_ = w.child.Kill() // It may have just ended.
		}
	}).Stop()
	news := &wire.ShareState{}
	err := readWords(said, func(word *wire.ShareState) {
		if proto.Merge(news, word); word.Endpoint != nil {
			w.events <- func() {
				w.rules.Listening(word.Endpoint)
				w.watchRoutes(word.Endpoint)
			}
		}
	})
	switch closed := Now(); {
	case err == nil && news.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED:
	case killed.Load() && news.Started == 0:
		return watch.Setback("its launch took too long")
	case err != nil || news.Started == 0:
		return watch.Setback("the script's launcher died")
	case killed.Load() || closed >= closes && startsAtExec(w.order) && hasOwnName(w.child.Pid):
		news.Started = 0
		proto.Merge(news, watch.Setback("starting its interpreter took too long"))
	case closed < closes && startsAtExec(w.order): // Any later, it was the watchdog that was held up.
		news.Started = int64(closed)
	}
	return news
}

// readWords passes on what a launcher tells, until its pipe has closed.
func readWords(said io.Reader, hear func(*wire.ShareState)) error {
	for words := bufio.NewReader(said); ; {
		word := &wire.ShareState{}
		if err := protodelim.UnmarshalFrom(words, word); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		hear(word)
	}
}

func isHungUp(pipe *os.File) (hungUp bool) {
	raw, err := pipe.SyscallConn()
	return err != nil || raw.Control(func(fd uintptr) {
		polled := []unix.PollFd{{Fd: int32(fd)}}
		_, _ = unix.Poll(polled, 0) // With no wait, no signal interrupts it.
		hungUp = polled[0].Revents&unix.POLLHUP != 0
	}) != nil || hungUp
}

// hasOwnName reports whether a child that ran this program, dead or alive, has yet to exec another.
func hasOwnName(child int) bool {
	own, err := readProc("self/comm")
	return err == nil && stat{pid: child}.isNamed(strings.TrimSuffix(string(own), "\n"))
}
