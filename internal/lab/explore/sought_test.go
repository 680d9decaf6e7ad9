package explore

import "testing"

func TestARestoredParentGrantsNoLimitToAWorkflowThatItMayYetFindRunning(t *testing.T) {
	t.Parallel()
	if err := newRun(4670600051071371423).result(nil).Err; err != nil {
		t.Fatal(err)
	}
}
