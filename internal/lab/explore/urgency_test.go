package explore

import (
	"runtime"
	"testing"

	"tutti/internal/lab/record"
)

func TestFixedSeedsWithUrgentJobsKeepEveryPromise(t *testing.T) {
	preempted := 0
	Many(t.Context(), urgentSeeds, 30, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, run := range result.Record.Runs {
			if run.Outcome == record.Preempted {
				preempted++
			}
		}
	})
	if preempted < 30 {
		t.Errorf("only %d runs were preempted", preempted)
	}
}
