package watchdog

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

const (
	// The kernel makes one signal of two with the same number, if the first has yet to be taken, and
	// so does a shell that has yet to run its trap. So the second waits for the first to be taken,
	// for up to takePatience, and for signalGap, or less if a backlog would take over backlogTime.
	takePatience = 5 * time.Second
	signalGap    = 500 * time.Millisecond
	backlogTime  = 5 * time.Second
)

// A signaller gives a script the signals that its owner has asked for, in order and once each.
// It has a goroutine of its own, since a stuck process must not delay a kill.
type signaller struct {
	memory   *memory
	tree     *tree
	scripted bool
	// asked holds a token when the agent may have left more signals.
	asked    chan struct{}
	warnings chan *tuttiv1.Signal
}

func newSignaller(m *memory, t *tree, task *wire.Task) *signaller {
	return &signaller{
		memory: m, tree: t, scripted: jobspec.RunsScript(task), asked: make(chan struct{}, 1), warnings: make(chan *tuttiv1.Signal, 1),
	}
}

// A delivery is the last of one signal number.
type delivery struct {
	to []stat
	// at is when it was made, and waiting since when one or another has been left untaken.
	at, waiting core.Time
}

// run begins once the share has started. First is the script, or what stands by for it.
func (s *signaller) run(first int) {
	var queue []*tuttiv1.Signal
	var queued uint32
	var retry <-chan time.Time
	for gap, last := signalGap, map[int32]delivery{}; ; {
		select {
		case warning := <-s.warnings:
			queue = slices.Insert(queue, 0, warning)
		case <-s.asked:
			if sent := s.sent(); sent.Count > queued {
				queue, queued = append(queue, jobspec.SignalsAfter(sent, queued)...), sent.Count
				gap = SignalGap(len(queue))
			}
		case <-retry:
		}
		for retry = nil; len(queue) > 0; queue = queue[1:] {
			number, now := queue[0].GetNumber(), Now()
			before := last[number]
			untaken := slices.ContainsFunc(before.to, func(p stat) bool { return isPending(p.pid, number) })
			if s.tree.freezing.Load() || now.Sub(before.at) < gap || untaken && now.Sub(before.waiting) < takePatience {
				retry = time.After(min(gap, killRetry))
				break
			}
			if !untaken {
				before.waiting = now
			}
			last[number] = delivery{s.deliver(queue[0], first), Now(), before.waiting}
		}
	}
}

// SignalGap returns the least time between two signals of one number, when so many wait.
func SignalGap(waiting int) time.Duration {
	return min(signalGap, backlogTime/time.Duration(max(1, waiting)))
}

// sent returns the longest list that the agent has left.
func (s *signaller) sent() *wire.Signals {
	sent := &wire.Signals{}
	for _, order := range s.memory.orders() {
		if more := order.GetSignal().GetSignals(); more.GetCount() > sent.Count {
			sent = more
		}
	}
	return sent
}

// isPending reports whether a process has yet to take a signal.
func isPending(pid int, number int32) bool { return inSignalSet(pid, "ShdPnd", syscall.Signal(number)) }

func inSignalSet(pid int, set string, number syscall.Signal) bool {
	status, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/status")) // One that has ended has none.
	_, rest, _ := strings.Cut(string(status), "\n"+set+":")
	var members uint64
	_, _ = fmt.Sscanf(rest, "%x", &members) // The same.
	return members>>(number-1)&1 == 1
}

// deliver spares Tutti's own processes. So srun passes on no second copy, and the step goes on.
func (s *signaller) deliver(signal *tuttiv1.Signal, first int) []stat {
	// All are chosen first, or what a handler starts to save its work could be signalled too.
	chosen := s.choose(signal.GetTarget(), first)
	for _, p := range chosen {
		s.tree.pass(p, syscall.Signal(signal.GetNumber()))
	}
	return chosen
}

// choose takes an interactive job's command for its script, or its steps if that is srun.
func (s *signaller) choose(target tuttiv1.Signal_Target, first int) (chosen []stat) {
	if target == tuttiv1.Signal_TARGET_SCRIPT && roleOf(first) != standInRole {
		if p, err := statOf(first); err == nil && s.scripted && p.parent == os.Getpid() && roleOf(first) != launcherRole {
			return []stat{p}
		}
		return nil
	}
	roles, inStep := map[int]role{}, map[int]bool{}
	for _, p := range descendants() {
		roles[p.pid] = roleOf(p.pid)
		inStep[p.pid] = inStep[p.parent] || roles[p.pid] == supervisorRole || roles[p.parent] == visitRole && plays(p.pid, jobenv.AsTask)
		switch {
		case roles[p.pid] != ownersRole:
		case target == tuttiv1.Signal_TARGET_SCRIPT && roles[p.parent] == visitRole && plays(p.pid, jobenv.AsCommand):
			return []stat{p}
		case relaysSignals(p.pid):
		case inStep[p.pid] || target == tuttiv1.Signal_TARGET_ALL:
			chosen = append(chosen, p)
		}
	}
	return chosen
}

// relaysSignals reports whether a process is one of Open MPI's launchers, which would give its ranks a second copy.
func relaysSignals(pid int) bool {
	program, _ := os.Readlink(fmt.Sprint("/proc/", pid, "/exe")) // One that has ended relays nothing.
	return slices.Contains([]string{"orted", "orterun", "prted", "prte", "prterun"}, filepath.Base(program))
}

// SignalScripts signals the first process of each script in dir that has started. It needs no agent.
func SignalScripts(dir string, sig syscall.Signal) {
	for _, name := range Recorded(dir) {
		f := folder(filepath.Join(dir, name))
		if spec, err := f.spec(); err == nil {
			if first, running := firstProcess(f.report(spec.Order.Share)); running {
				first.signal(sig)
			}
		}
	}
}

// firstProcess returns a watchdog's oldest child while its script runs. The others are orphans that it has been left.
func firstProcess(saved *rows.WatchdogReport) (first stat, running bool) {
	report := cmp.Or(latestAfter(saved), saved)
	watchdog, err := statOf(int(report.Pid))
	if err != nil || watchdog.start != report.PidStart || report.State.Phase == wire.ShareState_PHASE_ENDED {
		return first, false
	}
	all, _ := procfs.AllProcs() // The watchdog has just been read there.
	for _, process := range all {
		if p, err := statOf(process.PID); err == nil && p.parent == watchdog.pid && (!running || p.start < first.start) {
			first, running = p, true
		}
	}
	// A script can have itself signalled before its watchdog has reported its start.
	return first, running && (report.State.Ran || roleOf(first.pid) == ownersRole)
}
