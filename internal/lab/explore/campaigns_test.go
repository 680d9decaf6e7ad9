package explore

import (
	"runtime"
	"testing"

	"tutti/internal/lab/record"
)

func TestAWorkflowInItsGraceForARequeueCountsInFullOnlyOnce(t *testing.T) {
	t.Parallel()
	if err := Run(70437463658499, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestFixedSeedsWithCampaignsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	var requeues, limits int
	Many(t.Context(), campaignSeeds, 40, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, u := range result.Record.Updates {
			if u.Answer == record.OK && u.Requeue {
				requeues++
			} else if u.Answer == record.OK && u.Limit != 0 {
				limits++
			}
		}
	})
	if requeues == 0 || limits == 0 {
		t.Errorf("only %d requeues and %d limits were granted", requeues, limits)
	}
}

func TestAPartialStartIsChargedForItsGraceUpToAPowerCut(t *testing.T) {
	t.Parallel()
	if err := Run(4573968372542849, nil).Err; err != nil {
		t.Error(err)
	}
}
