package explore

import (
	"runtime"
	"slices"
	"testing"

	"tutti/internal/lab/record"
)

func TestFocusedSeedsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	var reruns, displaced int
	Many(t.Context(), focusedSeeds, 300, runtime.GOMAXPROCS(0), func(result Result) {
		switch {
		case result.Err != nil:
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		case len(result.Record.Faults) == 0:
			displaced += result.Audit.Appointments.Broken
		case slices.ContainsFunc(result.Record.Runs, func(run record.Run) bool { return run.Attempt > 1 }):
			reruns++
		}
	})
	if min(reruns, displaced) < 10 {
		t.Errorf("only %d seeds ran a job again, and only %d holds were displaced", reruns, displaced)
	}
}
