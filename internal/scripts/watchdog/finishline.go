package watchdog

import (
	"cmp"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
)

// A finishLine tells whether a script outlasted a deadline, even if the watchdog was paused at both. The kernel
// dates no exit, but an epoll lists its descriptors in the order in which they became ready. A nil one tells nothing.
type finishLine struct {
	poll, timer int
	at          core.Time
}

// newFinishLine returns nil on a kernel that cannot watch a process. Its descriptors last as long as the watchdog.
func newFinishLine(script int) *finishLine {
	poll, pollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC)
	process, err := unix.PidfdOpen(script, 0)
	watch := func(fd int) error {
		return unix.EpollCtl(poll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
	}
	if cmp.Or(pollErr, timerErr, err) != nil || cmp.Or(watch(process), watch(timer)) != nil {
		return nil
	}
	return &finishLine{poll: poll, timer: timer}
}

func (l *finishLine) moveTo(at core.Time) {
	if l != nil && l.at != at && unix.TimerfdSettime(l.timer, unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}, nil) == nil {
		l.at = at
		l.outlasted() // A timer that had run out loses its place in the list.
	}
}

// outlasted returns the deadline if the script was still running then, and otherwise zero.
func (l *finishLine) outlasted() core.Time {
	if l == nil {
		return 0
	}
	ready := make([]unix.EpollEvent, 2)
	if n, _ := unix.EpollWait(l.poll, ready, 0); n > 0 && int(ready[0].Fd) == l.timer {
		return l.at
	}
	return 0
}
