package child

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// Each change to any reservation lays all their slots afresh, in one batch.
func TestManyRecurringReservationsShareABoundedNumberOfSlots(t *testing.T) {
	r, m := rigOf(t, crowdedSite), &wire.Reserve{Number: 1}
	const reservations, period = 240, 24 * time.Hour
	for i := range reservations {
		begin := zero.Add(time.Hour + time.Duration(i)*time.Minute)
		m.Reservations = append(m.Reservations, &wire.Reserved{
			Name: fmt.Sprint("r", i), User: "u", Granted: true, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}},
			Length: int64(time.Hour), Begins: []int64{int64(begin)}, Beyond: int64(begin.Add(period)),
			Schedule: &tuttiv1.Reservation{Begin: begin.Seconds(), Length: time.Hour.Seconds(), Period: period.Seconds()},
		})
	}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Reserve{Reserve: m}})
	if laid := len(r.planner.SlotEnds()); laid < 32*reservations || laid > 10_000 {
		t.Errorf("%d slots are laid", laid)
	}
}
