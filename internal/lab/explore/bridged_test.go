package explore

import (
	"runtime"
	"testing"

	"tutti/internal/lab/sim"
)

func TestFixedSeedsWithSlurmKeepEveryPromise(t *testing.T) {
	aimed := map[sim.Step]int{}
	Many(t.Context(), BridgedSeeds, 40, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
		for step, n := range result.Aimed {
			aimed[step] += n
		}
	})
	for _, step := range linkSteps {
		if aimed[step] == 0 {
			t.Errorf("no fault struck at %q", step)
		}
	}
}

func TestSeedsWithSlurmThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{2026, 2057, 2764, 10002, 10033, 20005, 20214, 30775, 911041, 7000547, 7001057, 7002376, 7002408, 7006593, 7007066} {
		if err := Run(BridgedSeeds|seed, nil).Err; err != nil {
			t.Errorf("tutti explore --slurm --seed %d: %v", seed, err)
		}
	}
}
