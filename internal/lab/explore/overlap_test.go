package explore

import "testing"

// In each seed, a pass starts or reserves a job, and then reserves a later part over a lower hold.
func TestPassesThatReserveOverLowerHolds(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{9000150, 9001100, 9001443, 9003483} {
		Many(t.Context(), seed, 1, 1, func(result Result) {
			if result.Err != nil {
				t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			}
		})
	}
}
