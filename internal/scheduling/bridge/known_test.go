package bridge

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

// wrongOnReceipt leaves only a receipt of the piece's job, and says how its outcome differs from the true one.
func (f *flown) wrongOnReceipt(verdict wire.Outcome, share *wire.ShareState, truth wire.Outcome) error {
	f.silent = true
	share.Phase, share.Ran = wire.ShareState_PHASE_ENDED, true
	*f.slurm.job(f.pilot) = Job{
		ID: f.pilot + 100, Label: "1000-1-1-0-end", User: "ann", PilotsVerdict: verdict, Receipt: &wire.PilotReceipt{Swept: true, Share: share},
	}
	if f.pass(3); f.report().Phase != wire.Phase_PHASE_ENDED {
		f.Fatalf("the report is %v", f.report())
	}
	if got := f.piece().Outcome; got != truth {
		return fmt.Errorf("it ended as %v, want %v", got, truth)
	}
	return nil
}

// The script fails halfway for a dead node, and its pilot waits for that node until Slurm's limit.
func TestKnownAnEarlyFailureForADeadNodeIsATimeoutOnAReceipt(t *testing.T) {
	f := started(t)
	f.pass(70)
	share := &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, ExitCode: 1, Stopped: int64(30 * time.Second), Ended: int64(time.Minute + tail)}
	knownbug.Expect(t, "an end that Slurm has forgotten", f.wrongOnReceipt(wire.Outcome_OUTCOME_TIMEOUT, share, wire.Outcome_OUTCOME_NODE_FAILURE))
}

// The pilot knows only of a SIGTERM, and no reaper was left to add Slurm's verdict.
func TestKnownAScancelThatNoReaperSawIsALostNode(t *testing.T) {
	share := &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, ExitCode: 143}
	knownbug.Expect(t, "an end that Slurm has forgotten", started(t).wrongOnReceipt(wire.Outcome_OUTCOME_UNSPECIFIED, share, wire.Outcome_OUTCOME_CANCELLED))
}
