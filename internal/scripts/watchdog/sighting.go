package watchdog

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// The kernel does not say when a process exited. So while a watchdog has stalled, its agent looks at the script,
// and leaves a window in sightingFile. That opens when it was last seen to run, and closes when it was first seen not to.
const sightingFile = "sighting"

// sightScript is the agent's side.
func (w *handle) sightScript() {
	w.scripts.mu.Lock()
	stalled := w.posted.GetStalled() != 0 && w.posted.Stopped == 0
	w.scripts.mu.Unlock()
	if !stalled || standsBy(w.spec.Order) {
		return
	}
	pid, seen, before := int(w.read().Script), w.folder.sighting(), Now()
	if pid == 0 || seen.Closes != 0 {
		return
	}
	if script, err := statOf(pid); err != nil {
		return // Only the watchdog reaps it, so that has woken.
	} else if script.dead() {
		seen.Closes = int64(Now())
	} else {
		seen.Opens = int64(before)
	}
	_ = w.folder.write(sightingFile, seen, false) // Without it, the script has the benefit of the doubt.
}

func (f folder) sighting() *wire.Window {
	seen := &wire.Window{}
	_ = f.read(sightingFile, seen) // The agent may have been away too.
	return seen
}

// moveFinishLine keeps that just past the limit, in case the agent is away too. Past the fence, time no longer counts.
func (w *watchdog) moveFinishLine() {
	at := core.Never
	if limit := agent.Limit(w.order, core.Time(w.state.Started), w.state, w.fence.Fence); w.state.Ran && limit < w.fence.At {
		at = limit.Add(jobspec.Simultaneous) + 1
	}
	w.finishLine.moveTo(at)
}

// judgeExit settles the verdict on a script that has exited by itself, and dates it.
func (w *watchdog) judgeExit() {
	seen, away := &wire.Window{}, Now().Sub(w.alive)
	if away > agent.StallTold {
		seen = w.folder.sighting()
		seen.Opens = max(seen.Opens, int64(w.finishLine.outlasted()))
	}
	verdict := agent.Verdict(w.state.ExitCode)
	if seen.Opens != 0 && core.Time(seen.Opens) > w.latestLimit().Add(jobspec.Simultaneous) {
		verdict = wire.Outcome_OUTCOME_TIMEOUT
	}
	if verdict == wire.Outcome_OUTCOME_FAILED && w.inSlurmJob() {
		w.blameAfterSlurmsTurn()
	}
	w.blame(verdict, "")
	if seen.Closes != 0 {
		w.state.Stopped = seen.Closes
		if len(glimpse()) == 0 {
			w.seenEmpty = core.Time(seen.Closes)
		}
	}
	if away > stalledFor {
		// It may have exited at any time in this span, and so for a loss in it.
		w.state.HeldUp = w.state.Stopped - max(w.state.Started, min(int64(w.alive), w.state.Stopped), seen.Opens)
	}
}
