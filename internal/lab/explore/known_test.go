package explore

import (
	"strings"
	"testing"

	"tutti/internal/contract/knownbug"
)

// failureOf returns a seed's failure, which must have some words, or nil.
func failureOf(t *testing.T, seed uint64, words string) error {
	t.Helper()
	t.Parallel()
	err := Run(seed, nil).Err
	if err != nil && !strings.Contains(err.Error(), words) {
		t.Fatal(err)
	}
	return err
}

func TestABookingKeepsItsNodesWhileItsDroppedHoldsPrologEnds(t *testing.T) {
	knownbug.Expect(t, "an outage that ends in a booking's lead", failureOf(t, 1139162766842770, `"b3" was booked for 74.446, and did not start then`))
}

func TestARestoredParentChargesAGraceThatEndedAfterItsBackup(t *testing.T) {
	knownbug.Expect(t, "a restored parent forgets", failureOf(t, 19219531973991374, "j21 used from 80.3 to 80.3 node-seconds"))
}

func TestARebuiltWorkflowKeepsWaitingIfItAskedTo(t *testing.T) {
	knownbug.Expect(t, "a restored parent forgets", failureOf(t, 27373441486101421, `"j14" ended cancelled, but nobody cancelled it`))
}
