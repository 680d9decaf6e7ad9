package watchdog

import (
	"syscall"
	"time"

	"tutti/internal/contract/wire"
)

// EndedBySlurm is the outcome of a script that was stopped because Slurm may be ending its job. It has its whole grace, which Slurm
// bounds. Its pilot cuts that short if it learns that a node has failed, and tells the bridge of a loss that Slurm has yet to explain.
const EndedBySlurm = wire.Outcome_OUTCOME_PREEMPTED

func (w *watchdog) inSlurmJob() bool { return w.order.Setting.GetBatchEnv() != nil }

// heedSignal stops the script of a watchdog that has been told to stop.
func (w *watchdog) heedSignal() {
	if w.inSlurmJob() {
		w.stop(EndedBySlurm, Now(), shutDown)
	} else {
		w.hurry(shutDown)
	}
}

// blameAfterSlurmsTurn is for a script that has failed. Slurm signals a job's processes one by one, so if
// some are left to have a grace, the watchdog first waits a moment for its own signal.
func (w *watchdog) blameAfterSlurmsTurn() {
	const turn, pause = 2 * time.Second, 10 * time.Millisecond
	exited := Now()
	cutoff, _ := w.cutoff()
	for Now() < min(exited.Add(turn), w.fence.At, cutoff) && len(glimpse()) > 0 && !w.wasTold() {
		time.Sleep(pause)
	}
	w.blame(wire.Outcome_OUTCOME_FAILED, "")
	w.state.Stopped = int64(exited)
}

// terminate gives the script's processes their one SIGTERM.
func (w *watchdog) terminate() {
	switch {
	case !w.inSlurmJob():
		w.tree.signal(syscall.SIGTERM)
	case !w.wasTold(): // Otherwise Slurm, or a shutdown, has signalled them all with the watchdog.
		w.shield.raise()
		w.tree.signal(syscall.SIGTERM, slurmsSrun) // The guards signal its tasks.
	}
}
