package explore

import "testing"

func TestExpiryBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for _, first := range []uint64{keepSeeds | gatedSeeds | 24, keepSeeds | facilitySeeds | gatedSeeds} {
		expired := 0
		Many(t.Context(), first, 8, 2, func(result Result) {
			if result.Err != nil {
				t.Errorf("seed %d: %v", result.Seed, result.Err)
				return
			}
			expired += len(result.Record.Expiries)
		})
		if expired == 0 {
			t.Error("no job expired")
		}
	}
}
