package watch

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A readiness is how far a script's ready command has come.
type readiness struct {
	// probing is set for as long as the command may be tried.
	probing bool
	// since is when the script began, less the time for which it had been frozen by then.
	since core.Time
	// exit is set while a script's exit with 0 waits for the last try. Until then the script counts as running.
	exit func()
	// failed says that the script was stopped for not being ready.
	failed bool
	// notBegun says that the launch of a script that waited has failed.
	notBegun bool
}

// NotBegun comes before Exited, if that exit is the launcher's and not the script's.
func (w *Watchdog) NotBegun() { w.readiness.notBegun = true }

// Cue lets a script that waits for other pieces begin.
func (w *Watchdog) Cue() { w.cued = true }

// letGo reports whether the script has begun, and has it begin if that is due.
func (w *Watchdog) letGo() bool {
	if w.cued && !w.state.Begun {
		w.kernel.Begin()
		w.state.Begun, w.state.BegunAt = true, int64(w.now())
		w.kernel.Publish()
	}
	return w.state.Begun || !w.order.Task.Waits
}

// coordinate takes a running script through its wait and its readiness, and returns when it must next look.
func (w *Watchdog) coordinate() core.Time {
	r, terms := &w.readiness, w.order.Task.Readiness
	if !w.state.Ran || w.state.FrozenAt != 0 || w.settled() || !w.letGo() || terms == nil || w.state.Ready {
		return core.Never
	}
	if r.since == 0 {
		r.since = w.now() - core.Time(w.state.FrozenFor)
		if !r.probing {
			w.becomeReady()
			return core.Never
		}
		w.kernel.Probe(false)
	}
	due := r.since + core.Time(w.state.FrozenFor+terms.Limit)
	switch {
	case w.now() < due:
	case r.exit != nil:
		w.failUnready(jobspec.NotReadyAtExit + ", and its ready command was still running at its ready_limit")
	default:
		w.failUnready(jobspec.NotReadyWithin(terms))
	}
	return due
}

func (w *Watchdog) becomeReady() {
	w.state.Ready, w.state.ReadyAt = true, int64(w.now())
	w.kernel.Publish()
}

func (w *Watchdog) failUnready(detail string) {
	if !w.settled() {
		w.readiness.failed, w.state.ExitCode = true, 1
		w.blame(wire.Outcome_OUTCOME_FAILED, detail)
	}
}

// ProberKilled comes before Probed, if the process that made the tries was killed. That is no fault of the script's or the command's.
func (w *Watchdog) ProberKilled() {
	w.blame(wire.Outcome_OUTCOME_NODE_FAILURE, "the process that ran its ready command was killed")
}

// Probed says that the tries of the ready command are over, and whether one has passed.
func (w *Watchdog) Probed(passed bool) {
	r := &w.readiness
	switch r.probing = false; {
	case w.settled():
	case passed:
		w.becomeReady()
		if r.exit != nil {
			r.exit()
		}
	case r.exit != nil:
		w.failUnready(jobspec.NotReadyAtExit)
	default:
		w.failUnready(jobspec.NotReady + "and could not go on running its ready command")
	}
}

// exitedUnready takes an exit with 0 that came before the ready command had passed, and reports whether it was one.
// A script may have made its piece ready as its last act, but a service is of no use once it has gone.
func (w *Watchdog) exitedUnready(code int32) bool {
	r := &w.readiness
	switch {
	case !r.probing || code != 0 || w.settled():
		return false
	case w.order.Task.Service:
		w.failUnready(jobspec.NotReadyAtServiceExit)
	default:
		exited := w.now()
		r.exit = func() {
			w.alive += w.now() - exited // The try held up no look at the script.
			w.Exited(code)
		}
		w.kernel.Probe(true)
	}
	return true
}
