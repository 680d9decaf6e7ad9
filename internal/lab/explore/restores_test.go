package explore

import "testing"

func TestRestoringOneSchedulerLosesNothingThatAnotherKnows(t *testing.T) {
	t.Parallel()
	Many(t.Context(), restoreSeeds, 12, 2, func(result Result) {
		if result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
		}
	})
}
