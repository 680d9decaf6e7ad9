// Package watch is the logic of a watchdog, which starts one share's script within its window, freezes it at its
// fence, stops it at its lease or limit, and settles how it ended. It does no I/O. The real watchdog and the
// simulator's machines are its two drivers.
package watch

import (
	"cmp"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// KillRetry is how often SIGKILL is repeated, for processes that fork as they die.
const KillRetry = 20 * time.Millisecond

const commandsKilled = "the process that ran the script's commands on one of its nodes was killed"

// A Watchdog belongs to one goroutine, and Advance follows each of its other calls. Its invariants:
//  1. The verdict is settled once, by the first thing that ends the script.
//  2. The share has ended only when none of its processes is left.
//  3. Its launcher makes ready from the first, and passes its gate only within the window.
type Watchdog struct {
	kernel Kernel
	order  *wire.StartShare
	state  *wire.ShareState

	// spawned is set once there is a launcher, opened once that may start, and cued once a script that waits may begin.
	spawned, opened, cued bool
	// unneeded is set once its SIGTERM waits for no other piece.
	unneeded bool
	// warning is nil once it has been sent.
	warning   *tuttiv1.Warning
	readiness readiness
	fence     fence
	timing    timing
	// verdict is how the script ends, once that is settled, and killAt when SIGKILL follows.
	verdict wire.Outcome
	killAt  core.Time
	// announced is set once the verdict has been published ahead of the end, and calling during the roll call.
	announced, calling bool
	// receipted is set once a receipt has been left during that call.
	receipted bool
	// emptied is when no process of the script was left. That is its end, though the roll call may go on.
	emptied core.Time
	// seenEmpty stands for that if the agent saw the script's exit, and the watchdog woke to find nothing left.
	seenEmpty core.Time
	// alive is when the script was last seen not to have exited.
	alive core.Time
}

// New returns the watchdog of an order. Nothing starts before its first Advance.
func New(kernel Kernel, order *wire.StartShare) *Watchdog {
	return &Watchdog{
		kernel: kernel, order: order, fence: firstFence(order), warning: warningOf(order.Task),
		state: &wire.ShareState{Share: order.Share, Phase: wire.ShareState_PHASE_WAITING, Lease: order.Lease},
	}
}

// State returns the share's state, which the watchdog goes on changing, and nobody else may.
func (w *Watchdog) State() *wire.ShareState { return w.state }

// Ended reports whether that state is the last. It is the driver that publishes this one.
func (w *Watchdog) Ended() bool { return w.state.Phase == wire.ShareState_PHASE_ENDED }

// Running reports whether the share has started, and is neither frozen nor at its end.
func (w *Watchdog) Running() bool {
	return w.state.Ran && !w.settled() && w.state.FrozenAt == 0 && !w.hasExited()
}

// InGrace reports whether what has been told to stop may still run.
func (w *Watchdog) InGrace() bool { return w.now() < min(w.killAt, w.fence.due()) }

// StandsBy reports whether a share runs no script, but the commands of one that
// runs elsewhere: on another of the piece's agents, or in piece 0 of a hetjob.
func StandsBy(order *wire.StartShare) bool { return !jobspec.RunsScript(order.Task) }

func (w *Watchdog) standsBy() bool { return StandsBy(w.order) }
func (w *Watchdog) settled() bool  { return w.verdict != wire.Outcome_OUTCOME_UNSPECIFIED }
func (w *Watchdog) now() core.Time { return w.kernel.Now() }

// Advance does the next thing that is due, and returns when there is another. That may be at once.
func (w *Watchdog) Advance() core.Time {
	switch now := w.now(); {
	case w.Ended():
		return core.Never
	case w.Deferring():
		return w.awaitOthers()
	case w.emptied != 0 && w.calling:
		return min(w.announce(), w.leaveEarlyReceipt())
	case w.emptied != 0:
		w.finish()
	case w.missedWindow():
		w.stop(wire.Outcome_OUTCOME_NOT_STARTED, now, agent.TooLate)
	case w.spawned && !w.settled() && !w.opened:
		if now < agent.Opening(w.order) {
			return agent.Opening(w.order)
		}
		w.opened = true
		w.enforce() // One whose fence has passed is frozen first.
		if !w.settled() {
			w.kernel.OpenGate()
		}
	case w.spawned && !w.settled():
		return min(w.enforce(), w.coordinate(), w.warn(), w.shareTiming())
	case w.spawned && now < min(w.killAt, w.fence.due()):
		return min(w.announce(), w.killAt, w.fence.due())
	case w.spawned:
		w.announce()
		w.kernel.Kill()
		return now.Add(KillRetry)
	case w.settled():
		w.finish()
	default:
		w.spawn()
	}
	return 0
}

// missedWindow reports whether the window has closed with the gate still shut. That is no fault of the launch.
func (w *Watchdog) missedWindow() bool {
	return !w.opened && !w.settled() && w.now() > core.Time(w.order.Window.Closes)
}

// announce publishes the verdict, unless the end is about to bring it, and returns when it must next look.
func (w *Watchdog) announce() core.Time {
	if due := core.Time(w.state.Stopped).Add(KillRetry); w.now() < due {
		return due
	}
	if w.state.Ran && !w.announced {
		w.announced = true
		w.kernel.Publish()
	}
	return core.Never
}

// enforce freezes the script at its fence, and stops it if its lease or limit has run out.
// It returns when it must next look.
func (w *Watchdog) enforce() core.Time {
	if w.hasExited() {
		return core.Never
	}
	if cutoff, _ := w.cutoff(); w.fence.due() < cutoff {
		w.freezeIfDue()
	}
	cutoff, outcome := w.cutoff()
	if w.now() < cutoff {
		w.moveDeadline()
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
func (w *Watchdog) hasExited() bool {
	if !w.spawned || w.standsBy() || w.settled() || w.readiness.exit != nil {
		return false
	}
	now := w.now()
	if w.kernel.HasExited() {
		return true
	}
	w.alive = now
	return false
}

// stop settles the verdict, unless that is done, and begins the grace as of the given time.
func (w *Watchdog) stop(verdict wire.Outcome, at core.Time, detail string) {
	if w.settled() {
		return
	}
	w.verdict, w.state.Outcome, w.state.Stopped, w.state.Detail = verdict, verdict, int64(w.now()), detail
	w.killAt = agent.KillTime(w.order, w.state, w.fence.Fence, at)
	w.state.HadTasks = (verdict == wire.Outcome_OUTCOME_TIMEOUT || verdict == wire.Outcome_OUTCOME_NODE_FAILURE) && w.standsBy() && w.kernel.Count() > 1
	if w.now() < w.terminateBy() {
		w.state.TerminatedAt = int64(core.Never)
	} else {
		w.signalStop()
	}
}

// blame is stop for an end that the script seems to have come to by itself.
func (w *Watchdog) blame(verdict wire.Outcome, detail string) {
	if !w.settled() && w.kernel.WasTold() {
		w.Told()
	}
	w.stop(verdict, w.now(), detail)
}

// hurry leaves a script that is lost no more than the usual grace, whatever it had been given.
func (w *Watchdog) hurry(detail string) {
	w.stop(wire.Outcome_OUTCOME_NODE_FAILURE, w.now(), detail)
	w.killAt = min(w.killAt, w.now().Add(core.KillGrace))
	w.Unneeded()
}

// Abandoned says that the share's record has gone. No agent knows of the script, and its node would be given to another.
func (w *Watchdog) Abandoned() { w.hurry("") }

// CommandsKilled says that a process which ran the script's commands here was killed.
func (w *Watchdog) CommandsKilled() { w.blame(wire.Outcome_OUTCOME_NODE_FAILURE, commandsKilled) }

func (w *Watchdog) finish() {
	w.state.Phase, w.state.Ended, w.state.Outcome = wire.ShareState_PHASE_ENDED, int64(cmp.Or(w.emptied, w.now())), w.verdict
	agent.Unfreeze(w.state, core.Time(w.state.Ended))
	if !w.state.Ran && w.verdict != wire.Outcome_OUTCOME_FAILED {
		w.state.Outcome, w.state.ExitCode = wire.Outcome_OUTCOME_NOT_STARTED, 0
		w.state.Misfired = w.state.Misfired || w.state.Ended > w.order.Window.Closes
	}
}

func (w *Watchdog) spawn() {
	launchErr, probeErr := w.kernel.Launch()
	if launchErr != nil {
		w.Launched(Setback("the watchdog could not start the script: " + launchErr.Error()))
		return
	}
	w.spawned, w.readiness.probing = true, w.order.Task.Script.GetReady() != "" && probeErr == nil
	if probeErr != nil {
		w.failUnready(jobspec.NotReady + "and could not run its ready command: " + probeErr.Error())
	}
}

// Setback describes a launch that went wrong, and that may go right at another try.
func Setback(detail string) *wire.ShareState {
	return &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NOT_STARTED, CostsTry: true, Misfired: true, Detail: strings.ToValidUTF8(detail, "?")}
}

// Listening takes the endpoint of a share that is ready to stand by. Once the gate is open, the start brings that anyway.
func (w *Watchdog) Listening(endpoint *wire.Endpoint) {
	if !w.opened && !w.settled() {
		w.state.Endpoint = endpoint
		w.kernel.Publish()
	}
}

// Launched takes the launcher's word, which has an outcome if the script did not start.
func (w *Watchdog) Launched(news *wire.ShareState) {
	if w.missedWindow() {
		w.stop(wire.Outcome_OUTCOME_NOT_STARTED, w.now(), agent.TooLate)
	}
	w.state.Output, w.state.Error, w.state.Files, w.state.Endpoint = news.Output, news.Error, news.Files, cmp.Or(news.Endpoint, w.state.Endpoint)
	w.state.Folder, w.state.SlowProfile = news.Folder, news.SlowProfile
	if news.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED {
		w.state.ExitCode, w.state.CostsTry = news.ExitCode, news.CostsTry && !w.settled()
		// No rehearsal goes as far as exec, which fails for the job's own arguments and limits.
		w.state.Misfired = news.Misfired && news.Started == 0 && !w.settled()
		w.blame(news.Outcome, news.Detail)
		return
	}
	w.state.Phase, w.state.Ran, w.state.Started = wire.ShareState_PHASE_RUNNING, true, news.Started
	w.state.Told, w.state.Misfired = news.Told, news.Misfired
	w.kernel.Publish()
}

// Exited takes the exit of the script, or of what stands by for it. For a signal, the code is 128 and its number.
func (w *Watchdog) Exited(code int32) {
	if !w.state.Ran {
		return
	}
	defer w.Unneeded() // What it has left behind serves nobody.
	if w.standsBy() {
		w.CommandsKilled()
		return
	}
	if w.ignoresExit() {
		code, w.state.ExitIgnored = 0, code != 0
	}
	if w.exitedUnready(code) {
		return
	}
	if dismissed := w.verdict == wire.Outcome_OUTCOME_COMPLETED; !dismissed && !w.readiness.failed {
		w.state.ExitCode = code
	}
	if w.settled() {
		return
	}
	w.judgeExit()
	if !jobspec.Lost(w.verdict) {
		w.callRoll()
	}
}

// Emptied says that no process of the share is left.
func (w *Watchdog) Emptied() { w.emptied = cmp.Or(w.seenEmpty, w.now()) }
