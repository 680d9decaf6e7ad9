package watchdog

import (
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/creack/pty"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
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

// hangUpLead is how long before its kill a shell is hung up at the latest, for its traps and its history.
const hangUpLead = time.Second

// haltShell keeps a visitor's shell, which ignores SIGTERM, from going on to its next command.
func haltShell(p stat) (halted bool) {
	if !isShell(p) {
		return false
	}
	leader, err := statOf(p.session)
	if halted = err == nil && roleOf(leader.parent) == visitRole; halted {
		p.signal(syscall.SIGSTOP)
	}
	return halted
}

// haltShells is for a SIGTERM that has come from elsewhere.
func haltShells() {
	for _, p := range glimpse() {
		haltShell(p)
	}
}

// isShell knows one by its job control.
func isShell(p stat) bool { return p.group == p.pid && inSignalSet(p.pid, "SigIgn", syscall.SIGTSTP) }

func mayBeSaving(p stat) bool {
	return !p.dead() && p.state != "T" && !isShell(p) && !inSignalSet(p.pid, "SigIgn", syscall.SIGTERM)
}

// hangUp ends those shells, and reports whether it has. It first waits for any program that may be saving its work, which SIGHUP would kill.
func (s *supervisor) hangUp(waited time.Duration) bool {
	late := waited >= s.grace-hangUpLead || waited >= core.KillGrace-hangUpLead && !step.InGrace()
	if !late && slices.ContainsFunc(glimpse(), mayBeSaving) {
		return false
	}
	s.tree.signal(syscall.SIGHUP)
	s.tree.signal(syscall.SIGCONT)
	return true
}
