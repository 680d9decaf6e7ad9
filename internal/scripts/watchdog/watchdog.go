package watchdog

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/step"
)

const (
	// inherited is the descriptor that a watchdog or a launcher gets from its parent.
	inherited = 3
	// longestNap bounds each wait, because Go's timers stop while the machine is suspended.
	longestNap = 250 * time.Millisecond
	// killRetry is how often SIGKILL is repeated, for processes that fork as they die.
	killRetry = 20 * time.Millisecond

	commandsKilled = "the process that ran the script's commands on one of its nodes was killed"
)

// A watchdog is the process above a script. As a subreaper it stays above every
// process that the script makes, so the script has ended when it has no children.
type watchdog struct {
	folder    folder
	memory    *memory
	recorder  *recorder
	allocator *socket
	witness   *witness
	endpoint  *os.File // for the launcher, or nil
	order     *wire.StartShare
	report    *rows.WatchdogReport
	state     *wire.ShareState // report.State
	events    chan func()

	signaller *signaller
	// carried is the most that the job has wished here, and the script's own watchdog is known to have.
	carried   wire.Wish
	wait      wait
	readiness readiness

	fence  fence
	timing timing
	tree   tree
	shield shield
	child  *os.Process
	routes routes
	// wasTold reports whether the watchdog has been sent a signal to stop.
	wasTold func() bool
	// verdict is how the script ends, once that is settled, and killAt when SIGKILL follows.
	verdict wire.Outcome
	killAt  core.Time
	// announced is set once the verdict has been published ahead of the end.
	announced bool
	// emptied is when no process of the script was left. That is its end, though the roll call may go on.
	emptied core.Time
	// seenEmpty stands for that if the agent saw the script's exit, and the watchdog woke to find nothing left.
	seenEmpty core.Time
	// alive is when the script was last seen not to have exited.
	alive      core.Time
	finishLine *finishLine
	// outOfMemory reports whether a process has been killed for that since the launch, before which it is nil.
	outOfMemory func() bool
}

func (w *watchdog) prepare(spec *rows.WatchdogSpec) (err error) {
	if err := becomeSubreaper(); err != nil {
		return err
	}
	lost := func() { w.events <- func() { w.blame(wire.Outcome_OUTCOME_NODE_FAILURE, commandsKilled) } }
	if w.allocator, err = openAllocator(w.folder, w.memory, spec, lost, w.compare); err != nil {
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
			next, err := readRequest(requests)
			if err != nil {
				return
			}
			nudge(w.signaller.asked)
			nudge(w.wait.asked)
			nudge(prolonged)
			w.events <- func() { w.grant(next) }
		}
	}()
	w.state = &wire.ShareState{Share: w.order.Share, Phase: wire.ShareState_PHASE_WAITING, Lease: w.order.Lease}
	w.report = &rows.WatchdogReport{
		State: w.state, Pid: int32(self.pid), PidStart: self.start, Latest: int32(w.memory.latest.Fd()), Inbox: int32(w.memory.inbox.Fd()),
	}
	// Nothing starts until the agent could find what is left of it.
	return w.recorder.save(w.report)
}

func (w *watchdog) run() {
	var told <-chan os.Signal
	told, w.wasTold = notifyShutdown(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	w.shield.stops = make(chan tracedStop, mostStrayStops)
	abandoned := make(chan struct{}, 1)
	go w.recorder.run(func() { nudge(abandoned) })
	for due := w.step(); w.state.Phase != wire.ShareState_PHASE_ENDED; due = w.step() {
		select {
		case event := <-w.events:
			event()
		case <-abandoned:
			w.hurry("")
		case <-told:
			w.heedSignal()
		case <-time.After(min(due.Sub(Now()), longestNap)):
		}
	}
	w.recorder.publish(w.report)
}

// step does what is due, and returns when there is next anything to do.
func (w *watchdog) step() core.Time {
	switch now := Now(); {
	case w.state.Phase == wire.ShareState_PHASE_ENDED:
	case w.emptied != 0 && w.report.Calling:
		return w.announce()
	case w.emptied != 0:
		w.finish()
	case w.child != nil && w.verdict == wire.Outcome_OUTCOME_UNSPECIFIED:
		return min(w.enforce(), w.coordinate(), w.warn(), w.shareTiming())
	case w.child != nil && now < min(w.killAt, w.fence.At):
		return min(w.announce(), w.killAt, w.fence.At)
	case w.child != nil:
		w.announce()
		w.tree.kill()
		return now.Add(killRetry)
	case w.verdict != wire.Outcome_OUTCOME_UNSPECIFIED:
		w.finish()
	case now > core.Time(w.order.Window.Closes):
		w.stop(wire.Outcome_OUTCOME_NOT_STARTED, now, agent.TooLate)
	case now < agent.Opening(w.order):
		return agent.Opening(w.order)
	default:
		w.spawn()
	}
	return 0
}

// announce publishes the verdict, unless the end is about to bring it, and returns when it must next look.
func (w *watchdog) announce() core.Time {
	if due := core.Time(w.state.Stopped).Add(killRetry); Now() < due {
		return due
	}
	if w.state.Ran && !w.announced {
		w.announced = true
		w.recorder.publish(w.report)
	}
	return core.Never
}

// enforce freezes the script at its fence, and stops it if its lease or limit has run out.
// It returns when it must next look.
func (w *watchdog) enforce() core.Time {
	if w.hasExited() {
		return core.Never
	}
	if cutoff, _ := w.cutoff(); w.fence.At < cutoff {
		w.freezeIfDue()
	}
	cutoff, outcome := w.cutoff()
	if Now() < cutoff {
		w.moveFinishLine()
		return min(cutoff, w.keepFrozen())
	}
	var detail string
	if outcome == wire.Outcome_OUTCOME_NODE_FAILURE {
		detail = jobspec.CutShort
	}
	// It looks again, since it may have been held up between the first look and the clock.
	if !w.hasExited() {
		w.stop(outcome, max(cutoff, w.fence.thawed), detail)
	}
	return cutoff
}

// hasExited reports whether the script has come to an end by itself, of which word is still on its way.
// A watchdog that was held up finds that end and its own deadlines together, and the end came first.
func (w *watchdog) hasExited() bool {
	if w.child == nil || standsBy(w.order) || w.verdict != wire.Outcome_OUTCOME_UNSPECIFIED || w.readiness.exit != nil {
		return false
	}
	var exit unix.Siginfo
	now := Now()
	err := unix.Waitid(unix.P_PID, w.child.Pid, &exit, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	if errors.Is(err, syscall.ECHILD) || exit.Signo != 0 {
		return true
	}
	w.alive = now
	return false
}

// warn sends the warning of the limit if that is due, and returns when it next is.
func (w *watchdog) warn() core.Time {
	if !w.state.Ran || w.state.FrozenAt != 0 {
		return core.Never
	}
	started := core.Time(w.state.Started)
	return w.signaller.warn(started, agent.Limit(w.order, started, w.state, w.fence.Fence))
}

func (w *watchdog) grant(next request) {
	if next.AtOnce {
		w.fence.At, w.killAt = min(w.fence.At, Now()), Now()
	}
	if next.Kill != wire.Outcome_OUTCOME_UNSPECIFIED && !w.hasExited() {
		w.state.Killed = w.state.Killed || w.verdict == wire.Outcome_OUTCOME_UNSPECIFIED
		w.stop(next.Kill, Now(), "")
	}
	if next.Kill == wire.Outcome_OUTCOME_NODE_FAILURE {
		w.killAt = min(w.killAt, Now().Add(core.KillGrace))
	}
	w.enforce() // A lease that has run out stays so.
	w.renew(next.Fence)
	if next.Lease > w.state.Lease && w.verdict == wire.Outcome_OUTCOME_UNSPECIFIED {
		w.state.Lease = next.Lease
		w.recorder.publish(w.report)
	}
}

// stop settles the verdict, unless that is done, and begins the grace as of the given time.
func (w *watchdog) stop(verdict wire.Outcome, at core.Time, detail string) {
	if w.verdict == wire.Outcome_OUTCOME_UNSPECIFIED {
		w.verdict, w.state.Outcome, w.state.Stopped, w.state.Detail = verdict, verdict, int64(Now()), detail
		w.killAt = agent.KillTime(w.order, w.state, w.fence.Fence, at)
		w.allocator.refuse() // This comes first, so that a task that we end is never thought to have ended by itself.
		w.witness.refuse()
		w.state.OutOfMemory, w.state.LastWords = w.state.Ran && w.outOfMemory(), w.lastWords()
		w.state.HadTasks = (verdict == wire.Outcome_OUTCOME_TIMEOUT || verdict == wire.Outcome_OUTCOME_NODE_FAILURE) && standsBy(w.order) && len(glimpse()) > 1
		if Now() >= w.fence.At {
			return
		}
		// A launcher must have it before it has turned into the script.
		if w.child != nil && (standsBy(w.order) || !w.state.Ran) {
			_ = w.child.Signal(syscall.SIGTERM) // It may have just ended.
		}
		w.terminate()
	}
}

// blame is stop for an end that the script seems to have come to by itself.
func (w *watchdog) blame(verdict wire.Outcome, detail string) {
	if w.verdict == wire.Outcome_OUTCOME_UNSPECIFIED && w.wasTold() {
		w.heedSignal()
	}
	w.stop(verdict, Now(), detail)
}

func (w *watchdog) finish() {
	w.state.Phase, w.state.Ended, w.state.Outcome = wire.ShareState_PHASE_ENDED, int64(cmp.Or(w.emptied, Now())), w.verdict
	agent.Unfreeze(w.state, core.Time(w.state.Ended))
	if !w.state.Ran && w.verdict != wire.Outcome_OUTCOME_FAILED {
		w.state.Outcome, w.state.ExitCode = wire.Outcome_OUTCOME_NOT_STARTED, 0
		w.state.Misfired = w.state.Misfired || w.state.Ended > w.order.Window.Closes
	}
}

// spawn starts the launcher, which turns into the script.
func (w *watchdog) spawn() {
	defer w.endpoint.Close()
	defer w.witness.file.Close()
	w.outOfMemory = watchOOM(w.order, w.tree.cgroup)
	cmd := step.Self("watchdog", string(w.folder), launchWord)
	if !standsBy(w.order) {
		cmd.Env = []string{oneThread}
	}
	cue, cueErr := w.openWait()
	said, say, err := os.Pipe()
	if err = cmp.Or(err, cueErr); err == nil {
		defer say.Close()
		defer cue.Close()
		// In a group of its own, the script can signal that group and spare the watchdog.
		cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{say, w.endpoint, w.witness.file, cue}, &syscall.SysProcAttr{Setpgid: true}
		err = cmd.Start()
	}
	if err != nil {
		w.launched(setback("the watchdog could not start the script: " + err.Error()))
		return
	}
	w.child, w.finishLine = cmd.Process, newFinishLine(cmd.Process.Pid)
	if err := w.startProber(); err != nil {
		w.failUnready(jobspec.NotReady + "and could not run its ready command: " + err.Error())
	}
	go w.reap(cmd.Process.Pid, w.readiness.pid, said)
}

// reap turns the life of the script's processes into events, in order.
func (w *watchdog) reap(script, prober int, said io.Reader) {
	news := &wire.ShareState{}
	data, err := io.ReadAll(said)
	if err != nil || proto.Unmarshal(data, news) != nil || news.Started == 0 && news.Detail == "" {
		news = setback("the script's launcher died")
	}
	w.events <- func() { w.launched(news) }
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, syscall.WALL, nil); {
		case err == nil && status.Stopped() && w.inSlurmJob():
			w.shield.stops <- tracedStop{pid, status}
		case pid == script:
			script = 0
			w.events <- func() { w.exited(status) }
		case pid == prober:
			prober = 0
			w.events <- func() { w.probed(status) }
		case errors.Is(err, syscall.ECHILD):
			w.events <- func() {} // The exit has then been judged, for which the group's counters are read.
			w.tree.cgroup.remove()
			endLogins(w.order, w.report.PidStart, w.inGrace)
			w.events <- func() { w.emptied = cmp.Or(w.seenEmpty, Now()) }
			return
		}
	}
}

func (w *watchdog) launched(news *wire.ShareState) {
	w.state.Output, w.state.Error, w.state.Endpoint = news.Output, news.Error, news.Endpoint
	if news.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED {
		w.state.ExitCode, w.state.CostsTry = news.ExitCode, news.CostsTry && w.verdict == wire.Outcome_OUTCOME_UNSPECIFIED
		// No rehearsal goes as far as exec, which fails for the job's own arguments and limits.
		w.state.Misfired = news.Misfired && news.Started == 0 && w.verdict == wire.Outcome_OUTCOME_UNSPECIFIED
		w.blame(news.Outcome, news.Detail)
		return
	}
	w.state.Phase, w.state.Ran, w.state.Started = wire.ShareState_PHASE_RUNNING, true, news.Started
	w.state.Told, w.state.Misfired, w.report.Script = news.Told, news.Misfired, int32(w.child.Pid)
	go w.signaller.run(w.child.Pid)
	w.watchRoutes()
	w.recorder.publish(w.report)
}

func (w *watchdog) exited(status syscall.WaitStatus) {
	if !w.state.Ran {
		return
	}
	if standsBy(w.order) {
		w.blame(wire.Outcome_OUTCOME_NODE_FAILURE, commandsKilled)
		return
	}
	if w.exitedUnready(status) {
		return
	}
	if dismissed := w.verdict == wire.Outcome_OUTCOME_COMPLETED; !dismissed && !w.readiness.failed {
		w.state.ExitCode = exitCode(status)
	}
	if w.verdict != wire.Outcome_OUTCOME_UNSPECIFIED {
		return
	}
	w.judgeExit()
	if !jobspec.Lost(w.verdict) {
		w.callRoll()
	}
}
