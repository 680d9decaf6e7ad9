package explore

import "testing"

func TestSickNodesBreakNoPromise(t *testing.T) {
	t.Parallel()
	misfires := 0
	Many(t.Context(), sickSeeds, 16, 2, func(result Result) {
		if result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
			return
		}
		misfires += len(result.Record.Misfires)
	})
	if misfires < 16 {
		t.Errorf("only %d launches failed", misfires)
	}
}
