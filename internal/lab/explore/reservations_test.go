package explore

import (
	"runtime"
	"strings"
	"testing"
)

func TestFixedSeedsWithReservationsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	runs := 0
	Many(t.Context(), reservedSeeds|urgentSeeds, 40, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, run := range result.Record.Runs {
			if strings.HasPrefix(run.ID, "v") {
				runs++
			}
		}
	})
	if runs < 40 {
		t.Errorf("only %d runs were in reservations", runs)
	}
}

// In these a slot that a window had left short once took its nodes from a hold, or from the wrong lot.
func TestShortSlotsOnSeveralLots(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3377699720528194, 7951668092076311} {
		if err := Run(seed, nil).Err; err != nil {
			t.Errorf("tutti explore --seed %d: %v", seed, err)
		}
	}
}

func TestAPrologOnAGuessedClockTakesNoJobPastItsDeadline(t *testing.T) {
	t.Parallel()
	if err := Run(3382097767039588, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestAReservationEndsOnTimeSoonAfterTheClockWasAGuess(t *testing.T) {
	t.Parallel()
	if err := Run(3382097767039047, nil).Err; err != nil {
		t.Error(err)
	}
}
