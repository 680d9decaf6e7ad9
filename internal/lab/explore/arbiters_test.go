package explore

import "testing"

func TestASilentMachinesWorkRunsAgainSoonAndNeverBesideItself(t *testing.T) {
	t.Parallel()
	for _, first := range []uint64{arbiterSeeds, arbiterSeeds | ScriptSeeds} {
		Many(t.Context(), first, 8, 2, func(result Result) {
			if result.Err != nil {
				t.Errorf("seed %d: %v", result.Seed, result.Err)
			}
		})
	}
}
