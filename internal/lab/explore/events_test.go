package explore

import "testing"

func TestReadersLoseAndRepeatNoEvent(t *testing.T) {
	t.Parallel()
	for _, first := range []uint64{eventSeeds | gatedSeeds, eventSeeds | campaignSeeds | 8, eventSeeds | keepSeeds | 24} {
		Many(t.Context(), first, 4, 2, func(result Result) {
			if result.Err != nil {
				t.Errorf("seed %d: %v", result.Seed, result.Err)
			}
		})
	}
}
