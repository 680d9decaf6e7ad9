package explore

import (
	"strings"
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestABookingKeepsItsNodesWhileItsDroppedHoldsPrologEnds(t *testing.T) {
	t.Parallel()
	err := Run(1139162766842770, nil).Err
	if err != nil && !strings.Contains(err.Error(), `"b3" was booked for 74.446, and did not start then`) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "an outage that ends in a booking's lead", err)
}
