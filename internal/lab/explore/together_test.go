package explore

import (
	"runtime"
	"testing"
)

func TestAChangeToManyJobsIsSeenWholeThroughALeadersLoss(t *testing.T) {
	t.Parallel()
	Many(t.Context(), togetherSeeds, 60, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
	})
}
