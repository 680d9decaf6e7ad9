package explore

import (
	"runtime"
	"testing"

	"tutti/internal/lab/sim"
)

func TestFixedSeedsWithRelaysKeepEveryPromise(t *testing.T) {
	t.Parallel()
	aimed := map[sim.Step]int{}
	Many(t.Context(), relaySeeds, 32, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
		for step, n := range result.Aimed {
			aimed[step] += n
		}
	})
	for _, step := range agentSteps {
		if aimed[step] == 0 {
			t.Errorf("no fault struck at %q", step)
		}
	}
}
