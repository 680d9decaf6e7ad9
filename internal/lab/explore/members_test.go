package explore

import (
	"runtime"
	"testing"

	"tutti/internal/lab/trace"
)

func TestFixedSeedsWithADemotedReplicaKeepEveryPromise(t *testing.T) {
	t.Parallel()
	spoiled := 0
	Many(t.Context(), memberSeeds, 60, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, f := range result.Record.Faults {
			if f.Fault == trace.Wipe || f.Fault == trace.Rollback {
				spoiled++
			}
		}
	})
	if spoiled < 20 {
		t.Errorf("the seeds spoiled only %d survivors' disks", spoiled)
	}
}
