package pilot

import (
	"testing"

	"tutti/internal/contract/wire"
)

func TestExitCodeTellsABridgeThatMissedTheEnd(t *testing.T) {
	for code := range int32(256) {
		state := &wire.ShareState{Outcome: wire.Outcome_OUTCOME_FAILED, ExitCode: code}
		if code == 0 {
			state.Outcome = wire.Outcome_OUTCOME_COMPLETED
		}
		if got, _ := OutcomeOf(exitCode(state, nil, false)); got != state.Outcome {
			t.Errorf("a script that exits with %d is taken for %v", code, got)
		}
		if got := exitCode(state, nil, true); got != code {
			t.Errorf("Slurm is shown %d for a script that exits with %d", got, code)
		}
	}
	for outcome, want := range map[wire.Outcome]wire.Outcome{
		wire.Outcome_OUTCOME_TIMEOUT:      wire.Outcome_OUTCOME_TIMEOUT,
		wire.Outcome_OUTCOME_KILLED_ALONE: wire.Outcome_OUTCOME_NODE_FAILURE,
		wire.Outcome_OUTCOME_NOT_STARTED:  wire.Outcome_OUTCOME_NODE_FAILURE,
	} {
		// A script that is killed may well exit with 0.
		if got, _ := OutcomeOf(exitCode(&wire.ShareState{Outcome: outcome}, nil, false)); got != want {
			t.Errorf("%v is taken for %v", outcome, got)
		}
	}
}
