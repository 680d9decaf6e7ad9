package bridge

import (
	"slices"
	"testing"

	"tutti/internal/contract/wire"
)

// owing returns a pilot whose script has completed, and whose tunnels still have bytes for the pieces 1 and 2.
func owing(t *testing.T) *flown {
	f := started(t)
	f.endScript(wire.Outcome_OUTCOME_COMPLETED, 0)
	f.call.Delivering, f.call.Share.Undelivered = true, []int32{1, 2}
	if f.pass(5); f.piece().Ended != 0 {
		t.Fatalf("the report is %v", f.report())
	}
	return f
}

func TestAPieceSaysWhatItsPilotStillHadWhenSlurmEndedIt(t *testing.T) {
	f := owing(t)
	f.call.Share.Undelivered = []int32{2}
	f.pass(1)
	j := f.slurm.job(f.pilot)
	j.State, j.Verdict, j.End, f.silent = Over, wire.Outcome_OUTCOME_TIMEOUT, f.env.Time, true
	f.changeLeader()
	f.pass(60)
	if f.wantEnd(wire.Outcome_OUTCOME_COMPLETED, "its limit"); !slices.Equal(f.piece().Undelivered, []int32{2}) {
		t.Errorf("the report is %v", f.report())
	}
}

func TestAPilotThatMayLeaveItsLastBytesIsDismissed(t *testing.T) {
	f := owing(t)
	f.say(&wire.ToChild{Body: &wire.ToChild_Cues{Cues: &wire.Cues{Job: 1000, Attempt: 1, Leave: []int32{f.piece().Piece}}}})
	f.pass(5)
	if f.wantEnd(wire.Outcome_OUTCOME_COMPLETED, "the cue"); !f.dismissed || len(f.piece().Undelivered) != 2 {
		t.Errorf("the report is %v", f.report())
	}
}
