package explore

import "testing"

func TestBothSitesChargeAGuestAlike(t *testing.T) {
	t.Parallel()
	for trouble, seed := range map[string]uint64{"a machine that is lost for good": 2199023256198, "a late report of a stage-in": 15393162788884} {
		if err := Run(seed, nil).Err; err != nil {
			t.Errorf("with %s: %v", trouble, err)
		}
	}
}
