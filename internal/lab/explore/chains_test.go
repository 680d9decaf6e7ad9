package explore

import (
	"runtime"
	"testing"

	"tutti/internal/lab/record"
)

func TestFixedSeedsWithChainsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	var singletons, followers, changes int
	Many(t.Context(), chainSeeds+gatedSeeds-20, 40, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, s := range result.Record.Submits {
			singletons, followers = singletons+min(1, len(s.Singleton)), followers+len(s.AfterCorr)
		}
		for _, u := range result.Record.Updates {
			if u.Answer == record.OK && u.After != nil {
				changes++
			}
		}
	})
	if singletons == 0 || followers == 0 || changes == 0 {
		t.Errorf("there were only %d singletons, %d followers and %d changes", singletons, followers, changes)
	}
}
