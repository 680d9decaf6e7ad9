package watchdog

import (
	"cmp"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/step"
)

const (
	// inherited is the descriptor that a watchdog or a launcher gets from its parent.
	inherited = 3
	// longestNap bounds each wait, because Go's timers stop while the machine is suspended.
	longestNap = 250 * time.Millisecond
	killRetry  = watch.KillRetry
)

// A watchdog is the process above a script. As a subreaper it stays above every
// process that the script makes, so the script has ended when it has no children. It is the watch.Kernel of its rules.
type watchdog struct {
	rules     *watch.Watchdog
	folder    folder
	memory    *memory
	recorder  *recorder
	allocator *socket
	witness   *witness
	endpoint  *os.File // for the launcher, or nil
	order     *wire.StartShare
	report    *rows.WatchdogReport
	state     *wire.ShareState // the rules', and report.State
	events    chan func()

	signaller *signaller
	// carried is the most that the job has wished here, and the script's own watchdog is known to have.
	carried wire.Wish
	wait    wait
	prober  prober

	tree      tree
	freezeLog freezeLog
	shield    shield
	child     *os.Process
	gate      *os.File
	routes    routes
	// wasTold reports whether the watchdog has been sent a signal to stop.
	wasTold      func() bool
	finishLine   *finishLine
	earlyReceipt sync.WaitGroup
	// outOfMemory reports whether a process has been killed for that since the launch, before which it is nil.
	outOfMemory func() bool
}

func (w *watchdog) prepare(spec *rows.WatchdogSpec) (err error) {
	if err := becomeSubreaper(); err != nil {
		return err
	}
	lost := func() { w.events <- w.rules.CommandsKilled }
	if w.allocator, err = openAllocator(w.folder, w.memory, spec, lost, w.compare, &w.routes); err != nil {
		return err
	}
	if w.witness, err = openWitness(filepath.Base(spec.Scratch)); err != nil {
		return err
	}
	if err := openDevices(filepath.Base(spec.Scratch)); err != nil {
		return err
	}
	if _, err := openSocket(step.Entrance(filepath.Base(spec.Scratch)), func(conn *net.UnixConn) { w.admit(conn, mark(spec)) }); err != nil {
		return err
	}
	if _, err := openSocket(step.Wishes(filepath.Base(spec.Scratch)), w.hearWish); err != nil {
		return err
	}
	if err := syscall.SetNonblock(inherited, true); err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	self, err := statOf(os.Getpid())
	if err != nil {
		return err
	}
	requests, err := os.OpenFile(w.folder.path(requestsPipe), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	w.wait.asked = make(chan struct{}, 1)
	prolonged := make(chan struct{}, 1)
	go w.followLimit(prolonged)
	go func() {
		for {
			next, err := readRequest(requests, w.order)
			if err != nil {
				return
			}
			nudge(w.signaller.asked)
			nudge(w.wait.asked)
			nudge(prolonged)
			w.events <- func() { w.rules.Grant(next) }
		}
	}()
	w.state = w.rules.State()
	w.report = &rows.WatchdogReport{
		State: w.state, Pid: int32(self.pid), PidStart: self.start, Latest: int32(w.memory.latest.Fd()), Inbox: int32(w.memory.inbox.Fd()),
		Vitals: int32(w.memory.vitals.file.Fd()),
	}
	// Nothing starts until the agent could find what is left of it.
	return w.recorder.save(w.report)
}

func (w *watchdog) run() {
	var told <-chan os.Signal
	told, w.wasTold = notifyShutdown(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	w.shield.stops = make(chan tracedStop, mostStrayStops)
	abandoned := make(chan struct{}, 1)
	go w.memory.showLife()
	go w.recorder.run(func() { nudge(abandoned) })
	for due := w.rules.Advance(); !w.rules.Ended(); due = w.rules.Advance() {
		select {
		case event := <-w.events:
			event()
		case <-abandoned:
			w.rules.Abandoned()
		case <-told:
			w.rules.Told()
		case <-time.After(min(due.Sub(Now()), longestNap)):
		}
	}
	w.Publish()
}

// Now implements watch.Kernel.
func (w *watchdog) Now() core.Time { return Now() }

// Publish implements watch.Kernel.
func (w *watchdog) Publish() {
	w.report.Calling = w.rules.Calling()
	w.memory.wish.Store(int32(w.state.Wish))
	w.recorder.publish(w.report)
}

// WasTold implements watch.Kernel.
func (w *watchdog) WasTold() bool { return w.wasTold() }

// HasExited implements watch.Processes.
func (w *watchdog) HasExited() bool {
	var exit unix.Siginfo
	err := unix.Waitid(unix.P_PID, w.child.Pid, &exit, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return errors.Is(err, syscall.ECHILD) || exit.Signo != 0
}

// Warn implements watch.Processes.
func (w *watchdog) Warn(signal *tuttiv1.Signal) { w.signaller.warnings <- signal }

// Count implements watch.Processes.
func (w *watchdog) Count() int {
	return len(slices.DeleteFunc(glimpse(), func(p stat) bool { return awaitsLaunch(p.pid) }))
}

// Kill implements watch.Processes.
func (w *watchdog) Kill() { w.tree.kill() }

// Close implements watch.Processes.
func (w *watchdog) Close() (outOfMemory bool, lastWords string) {
	w.allocator.refuse()
	w.witness.refuse()
	return w.state.Ran && w.outOfMemory(), w.lastWords()
}

// Launch implements watch.Processes.
func (w *watchdog) Launch() (launchErr, probeErr error) {
	defer w.endpoint.Close()
	defer w.witness.file.Close()
	w.outOfMemory = watchOOM(w.order, w.tree.cgroup)
	cmd := step.Self("watchdog", string(w.folder), launchWord)
	if cmd.Env = []string{oneThread}; standsBy(w.order) {
		cmd.Env = []string{step.FewThreads}
	}
	go w.followCues()
	gate, gateErr := w.makeGate()
	said, say, err := os.Pipe()
	if err = cmp.Or(err, gateErr); err == nil {
		defer say.Close()
		defer gate.Close()
		// In a group of its own, the script can signal that group and spare the watchdog.
		cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{say, w.endpoint, w.witness.file, gate}, &syscall.SysProcAttr{Setpgid: true}
		err = cmd.Start()
	}
	if err != nil {
		return err, nil
	}
	w.child, w.finishLine = cmd.Process, newFinishLine(cmd.Process.Pid)
	prober, err := w.startProber()
	go w.reap(cmd.Process.Pid, prober, said)
	if !standsBy(w.order) {
		w.watchRoutes(nil)
	}
	return nil, err
}

// reap turns the life of the script's processes into events, in order.
func (w *watchdog) reap(script, prober int, said *os.File) {
	var login sync.WaitGroup
	login.Go(w.hearLogin) // The launcher waits if that is more than its gate has room for.
	news := w.hearLauncher(said)
	w.events <- func() { w.launched(news) }
	login.Wait()
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, syscall.WALL, nil); {
		case err == nil && status.Stopped() && watch.InSlurmJob(w.order):
			w.shield.stops <- tracedStop{pid, status}
		case pid == script:
			script = 0
			w.events <- func() {
				if w.wasToldNotBegun() {
					w.rules.NotBegun()
				}
				w.rules.Exited(exitCode(status))
			}
		case pid == prober:
			prober = 0
			w.events <- func() {
				if status.Signaled() && !w.outOfMemory() {
					w.rules.ProberKilled()
				}
				w.rules.Probed(exitCode(status) == 0)
			}
		case errors.Is(err, syscall.ECHILD):
			w.events <- func() {} // The exit has then been judged, for which the group's counters are read.
			w.tree.cgroup.remove()
			endLogins(w.order, w.report.PidStart, w.inGrace)
			w.events <- w.rules.Emptied
			return
		}
	}
}

func (w *watchdog) launched(news *wire.ShareState) {
	if news.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED {
		w.rules.Launched(news)
		return
	}
	w.report.Script = int32(w.child.Pid)
	go w.signaller.run(w.child.Pid)
	w.rules.Launched(news)
}
