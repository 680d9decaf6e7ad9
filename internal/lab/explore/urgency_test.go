package explore

import (
	"runtime"
	"testing"

	"tutti/internal/lab/record"
)

func TestFixedSeedsWithUrgentJobsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	wantPreemptions(t, urgentSeeds, 30)
	wantPreemptions(t, evictionSeeds, 8)
}

func wantPreemptions(t *testing.T, first, seeds uint64) {
	preempted := 0
	Many(t.Context(), first, seeds, runtime.GOMAXPROCS(0), func(result Result) {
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

func TestAVictimWhoseOnlyNodeIsDownUntilItsLimitIsRequeued(t *testing.T) {
	t.Parallel()
	if err := Run(16897294699855880, nil).Err; err != nil {
		t.Error(err)
	}
}
