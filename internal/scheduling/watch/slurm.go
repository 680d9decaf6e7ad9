package watch

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/pilot"
)

// EndedBySlurm is the outcome of a script that was stopped because Slurm may be ending its job. It has its whole grace, which Slurm
// bounds. Its pilot cuts that short if it learns that a node has failed, and tells the bridge of a loss that Slurm has yet to explain.
const EndedBySlurm = wire.Outcome_OUTCOME_PREEMPTED

// shutDown is the detail of a script whose watchdog was signalled.
const shutDown = "its node was shut down, or its watchdog was told to stop"

// InSlurmJob reports whether a share is a pilot's.
func InSlurmJob(order *wire.StartShare) bool { return order.Setting.GetBatchEnv() != nil }

// Told stops the script of a watchdog that has itself been told to stop.
func (w *Watchdog) Told() {
	if InSlurmJob(w.order) {
		w.Unneeded()
		w.stop(EndedBySlurm, w.now(), shutDown)
		w.regainGrace()
	} else {
		w.hurry(shutDown)
	}
}

// regainGrace gives the whole grace to what a completed script has left. It may have exited only for Slurm's signal.
func (w *Watchdog) regainGrace() {
	if w.completedByItself() && w.now() < w.killAt {
		ended := proto.CloneOf(w.state)
		ended.Outcome = EndedBySlurm
		w.killAt = max(w.killAt, agent.KillTime(w.order, ended, w.fence.Fence, min(w.now(), core.Time(w.state.Stopped).Add(pilot.SlurmsTurn))))
	}
}

func (w *Watchdog) completedByItself() bool {
	return w.verdict == wire.Outcome_OUTCOME_COMPLETED && !w.state.Killed
}

func (w *Watchdog) endOfSlurmsTurn() core.Time {
	cutoff, _ := w.cutoff()
	return min(w.now().Add(pilot.SlurmsTurn), w.fence.due(), cutoff)
}

// blameAfterSlurmsTurn is for a script that has failed.
func (w *Watchdog) blameAfterSlurmsTurn() {
	exited := w.now()
	w.kernel.AwaitSignal(w.endOfSlurmsTurn())
	w.blame(wire.Outcome_OUTCOME_FAILED, "")
	w.state.Stopped = int64(exited)
}

// terminate leaves Slurm its turn to signal what a completed script has left.
func (w *Watchdog) terminate() {
	how := Termination{Launcher: w.spawned && (w.standsBy() || !w.state.Ran), Stopped: core.Time(max(w.state.Stopped, w.state.TerminatedAt))}
	if InSlurmJob(w.order) && w.completedByItself() {
		how.After, how.Stopped = w.endOfSlurmsTurn(), how.Stopped.Add(pilot.SlurmsTurn)
		w.killAt = max(w.killAt, agent.KillTime(w.order, w.state, w.fence.Fence, how.After))
	}
	w.kernel.Terminate(how)
}
