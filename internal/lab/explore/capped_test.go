package explore

import "testing"

func TestARequeuedWorkflowCountsOnceUnderItsCapInItsGrace(t *testing.T) {
	wantPass(t, 4573968372000503)
}

func TestAReplacementLeavesAHigherJobTheNodeThatItNeedsBesideAbsentOnes(t *testing.T) {
	wantPass(t, 45047197549846455)
}
