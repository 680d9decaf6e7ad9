package explore

import (
	"runtime"
	"testing"
)

func TestFixedSeedsWithCapsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	Many(t.Context(), cappedSeeds|gatedSeeds|choiceSeeds, 30, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
	})
}
