package explore

import (
	"runtime"
	"testing"
)

func TestSeedsWithStagingKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for _, bits := range []uint64{stagingSeeds, stagingSeeds | facilitySeeds} {
		Many(t.Context(), bits, 30, runtime.GOMAXPROCS(0), func(result Result) {
			if result.Err != nil {
				t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			}
		})
	}
}
