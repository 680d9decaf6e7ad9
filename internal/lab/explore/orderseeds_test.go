package explore

import "testing"

func TestARequeuedWorkflowCountsOnceUnderItsCapInItsGrace(t *testing.T) {
	wantPass(t, 4573968372000503)
}

func TestAReplacementLeavesAHigherJobTheNodeThatItNeedsBesideAbsentOnes(t *testing.T) {
	wantPass(t, 45047197549846455)
}

// Only some timings have the urgent workflow agreed while the prolog runs.
func TestABookingKeepsItsNodesWhileItsDroppedHoldsPrologEnds(t *testing.T) {
	t.Parallel()
	for timing := range uint64(150) {
		r := newRun(1139162766842770)
		r.timing = timing
		if err := r.result(nil).Err; err != nil {
			t.Errorf("with timing %d, %v", timing, err)
		}
	}
}
