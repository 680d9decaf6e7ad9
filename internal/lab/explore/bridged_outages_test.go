package explore

import (
	"strings"
	"testing"

	"tutti/internal/contract/knownbug"
)

// Its bridge dies while the service's lease is a step shorter than its partner's, which then exits with 0.
func TestWorkThatOutlivesItsServicesLeaseOnSlurmIsHeld(t *testing.T) {
	if err := runBridged(73014444289, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestKnownAnOutageUsesUpTheLimitOfAPieceThatWaits(t *testing.T) {
	var wrong error
	for _, seed := range []uint64{73014444239, 73014444283, 1128171945590790} {
		if err := runBridged(seed, nil).Err; err != nil {
			if wrong = err; strings.Count(err.Error(), "reached its time limit") != strings.Count(err.Error(), "\n")+1 {
				t.Fatalf("tutti explore --seed %d: %v", seed, err)
			}
		}
	}
	knownbug.Expect(t, "an outage while a piece waits", wrong)
}
