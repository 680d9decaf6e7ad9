package explore

import (
	"runtime"
	"testing"
)

func TestSeedsWithRetriesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	seeds := func(yield func(uint64) bool) {
		for seed := range WithScripts(Mixed(InARow(1, 40)), 0.5) {
			if !yield(seed&^(focusedSeeds|restoreSeeds) | retrySeeds) {
				return
			}
		}
	}
	Each(t.Context(), seeds, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
	})
}
