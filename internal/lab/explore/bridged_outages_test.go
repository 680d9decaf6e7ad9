package explore

import "testing"

// Its bridge dies while the service's lease is a step shorter than its partner's, which then exits with 0.
func TestWorkThatOutlivesItsServicesLeaseOnSlurmIsHeld(t *testing.T) {
	t.Parallel()
	if err := runBridged(73014444289, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestAWorkflowWhoseTimeAnOutageTookFromAWaitingPieceRunsAgain(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{73014444239, 73014444283, 1128171945590790} {
		if err := runBridged(seed, nil).Err; err != nil {
			t.Errorf("tutti explore --seed %d: %v", seed, err)
		}
	}
}
