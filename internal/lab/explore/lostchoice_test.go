package explore

import "testing"

// The loss of the parent takes a waiting piece's time, and its workflow's alternatives too.
func TestAWorkflowThatLosesItsCueAndItsAlternativesFails(t *testing.T) {
	t.Parallel()
	if err := Run(18014467228959453, nil).Err; err != nil {
		t.Error(err)
	}
}
