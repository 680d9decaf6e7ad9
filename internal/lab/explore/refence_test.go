package explore

import "testing"

// Its job's only node dies, and an outage then puts that node's fence past the job's limit.
func TestAJobWhoseReplacementAnOutagePutsPastItsLimitRunsAgain(t *testing.T) {
	t.Parallel()
	if err := Run(7890095440920939, nil).Err; err != nil {
		t.Error(err)
	}
}
