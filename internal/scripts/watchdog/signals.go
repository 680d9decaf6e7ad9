package watchdog

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/step"
)

// soonestWarning gives a script whose warning is due from the start time to set its trap.
const soonestWarning = 2 * time.Second

// A signaller gives a script the signals that its owner has asked for, in order and once each.
// It has a goroutine of its own, since reading a file or a stuck process must not delay a kill.
type signaller struct {
	folder   folder
	scripted bool
	// asked holds a token when the agent may have left more signals.
	asked    chan struct{}
	warnings chan *tuttiv1.Signal
	// warning is nil once it has been put in warnings.
	warning *tuttiv1.Warning
}

func newSignaller(f folder, task *wire.Task) *signaller {
	return &signaller{
		folder: f, scripted: jobspec.RunsScript(task), asked: make(chan struct{}, 1), warnings: make(chan *tuttiv1.Signal, 1),
		warning: cmp.Or(task.GetWarning(), task.GetScript().GetWarning()),
	}
}

// run begins once the share has started. First is the script, or what stands by for it.
func (s *signaller) run(first *os.Process) {
	for delivered := uint32(0); ; {
		select {
		case warning := <-s.warnings:
			s.deliver(warning, first)
		case <-s.asked:
			sent := &wire.Signals{}
			if s.folder.read(signalsFile, sent) != nil || sent.Count <= delivered {
				continue
			}
			for _, signal := range Unsent(sent, delivered) {
				s.deliver(signal, first)
			}
			delivered = sent.Count
		}
	}
}

// warn sends the warning of a script with this start and limit if that is due, and returns when it next is.
func (s *signaller) warn(started, limit core.Time) core.Time {
	if s.warning == nil {
		return core.Never
	}
	due := WarningDue(s.warning, started, limit)
	if Now() < due {
		return due
	}
	s.warnings <- s.warning.Signal
	s.warning = nil
	return core.Never
}

// WarningDue returns when to warn a script with this start and limit.
func WarningDue(warning *tuttiv1.Warning, started, limit core.Time) core.Time {
	return max(limit.Add(-core.DurationOf(warning.Before)), started.Add(min(soonestWarning, limit.Sub(started)/2)))
}

// Unsent returns those of the signals that come after so many.
func Unsent(signals *wire.Signals, sent uint32) []*tuttiv1.Signal {
	return signals.Latest[max(0, len(signals.Latest)-int(max(signals.Count, sent)-sent)):]
}

// deliver spares Tutti's own processes. So srun passes on no second copy, and the step goes on.
func (s *signaller) deliver(signal *tuttiv1.Signal, first *os.Process) {
	number, target := syscall.Signal(signal.GetNumber()), signal.GetTarget()
	if target == tuttiv1.Signal_TARGET_SCRIPT {
		if s.scripted {
			_ = first.Signal(number) // It may have just ended.
		}
		return
	}
	// All are chosen first, or what a handler starts to save its work could be signalled too.
	var chosen []int
	inStep := map[int]bool{}
	for _, p := range descendants() {
		role := roleOf(p.pid)
		inStep[p.pid] = inStep[p.parent] || role == supervisorRole
		if role == ownersRole && (inStep[p.pid] || target == tuttiv1.Signal_TARGET_ALL) {
			chosen = append(chosen, p.pid)
		}
	}
	for _, pid := range chosen {
		_ = syscall.Kill(pid, number) // It may have just ended.
	}
}

// A role is what a process below a watchdog is there for.
type role int

const (
	ownersRole role = iota
	supervisorRole
	helperRole // it calls or serves a step
)

func roleOf(pid int) role {
	var args []string
	if p, err := procfs.NewProc(pid); err == nil {
		args, _ = p.CmdLine() // One that has ended has none.
	}
	args = append(args, "", "", "")
	switch program, verb := filepath.Base(args[0]), args[1]; {
	case program == "tutti" && verb == "watchdog" && args[2] == step.SupervisorWord:
		return supervisorRole
	case program == "srun", program == "tutti-pmix", isTutti(pid, program) && slices.Contains([]string{"watchdog", "run"}, verb):
		return helperRole
	}
	return ownersRole
}

// isTutti reports whether a process runs this program, or another version of it.
func isTutti(pid int, program string) bool {
	own, _ := os.Readlink("/proc/self/exe") // Without it, the name must do.
	theirs, err := os.Readlink(fmt.Sprint("/proc/", pid, "/exe"))
	return program == "tutti" || err == nil && theirs == own
}
