package watchdog

import (
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// EndedBySlurm is the outcome of a script that was stopped because Slurm may be ending its job. It has its whole grace, which Slurm
// bounds. Its pilot cuts that short if it learns that a node has failed, and tells the bridge of a loss that Slurm has yet to explain.
const EndedBySlurm = wire.Outcome_OUTCOME_PREEMPTED

func (w *watchdog) inSlurmJob() bool { return w.order.Setting.GetBatchEnv() != nil }

// heedSignal stops the script of a watchdog that has been told to stop.
func (w *watchdog) heedSignal() {
	if w.inSlurmJob() {
		w.stop(EndedBySlurm, Now(), shutDown)
		w.regainGrace()
	} else {
		w.hurry(shutDown)
	}
}

// regainGrace gives the whole grace to what a completed script has left. It may have exited only for Slurm's signal.
func (w *watchdog) regainGrace() {
	if w.completedByItself() && Now() < w.killAt {
		ended := proto.CloneOf(w.state)
		ended.Outcome = EndedBySlurm
		w.killAt = max(w.killAt, agent.KillTime(w.order, ended, w.fence.Fence, min(Now(), core.Time(w.state.Stopped).Add(SlurmsTurn))))
	}
}

func (w *watchdog) completedByItself() bool {
	return w.verdict == wire.Outcome_OUTCOME_COMPLETED && !w.state.Killed
}

// SlurmsTurn is how long Slurm may take to signal a job's processes, which it does one by one.
const SlurmsTurn = 2 * time.Second

func (w *watchdog) endOfSlurmsTurn() core.Time {
	cutoff, _ := w.cutoff()
	return min(Now().Add(SlurmsTurn), w.fence.At, cutoff)
}

// awaitSignal waits for the watchdog's own, if any process is left to have a grace.
func (w *watchdog) awaitSignal(until core.Time) {
	for Now() < until && len(glimpse()) > 0 && !w.wasTold() {
		time.Sleep(killRetry / 2)
	}
}

// blameAfterSlurmsTurn is for a script that has failed.
func (w *watchdog) blameAfterSlurmsTurn() {
	exited := Now()
	w.awaitSignal(w.endOfSlurmsTurn())
	w.blame(wire.Outcome_OUTCOME_FAILED, "")
	w.state.Stopped = int64(exited)
}

// terminate begins to give the script's processes their one SIGTERM. Looking through every process is slow,
// and there is seldom one left to wait for.
func (w *watchdog) terminate() {
	if !w.inSlurmJob() {
		go w.tree.signal(syscall.SIGTERM)
		return
	}
	turnEnds, stopped := core.Time(0), core.Time(w.state.Stopped)
	if w.completedByItself() {
		turnEnds, stopped = w.endOfSlurmsTurn(), stopped.Add(SlurmsTurn)
		w.killAt = max(w.killAt, agent.KillTime(w.order, w.state, w.fence.Fence, turnEnds))
	}
	go func() {
		// If it was told, Slurm or a shutdown has signalled them all with the watchdog.
		if w.awaitSignal(turnEnds); !w.wasTold() {
			sruns := srunsWithSteps(glimpse(), stopped) // The guards take any later one for a step of the grace.
			w.shield.raise(sruns)
			w.tree.signal(syscall.SIGTERM, sruns...) // The guards signal their tasks.
		}
	}()
}
