package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
)

// Each of the first bookings has room on a, and none on b. Two of the others fit on a, and the last does not.
func TestBookingsThatAreRefusedCostNoOtherItsStart(t *testing.T) {
	for _, full := range []bool{false, true} {
		t.Run(fmt.Sprint("replicated ", full), func(t *testing.T) {
			s := bookingStage(t, sim.Options{Full: full})
			s.send(0, job("busy", "nick", day, on("b", 8)))
			for i := range 5 {
				s.send(5, booking(fmt.Sprint("both", i), "bea", hour, 600, on("a", 8), on("b", 8)))
			}
			for i := range 3 {
				s.send(5, booking(fmt.Sprint("alone", i), "bea", hour, 600, on("a", 4)))
			}
			s.RunUntil(6)
			listed := ask[*tuttiv1.ListResponse](s, parent, &tuttiv1.ListRequest{}).Jobs
			for _, j := range listed {
				if j.State != tuttiv1.State_STATE_PROMISED {
					t.Errorf("one is still undecided: %v", j)
				}
			}
			if len(listed) != 2 {
				t.Errorf("%d were accepted, and a has room for two", len(listed))
			}
		})
	}
}
