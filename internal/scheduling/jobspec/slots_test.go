package jobspec

import (
	"testing"
	"time"
	_ "time/tzdata"

	"tutti/api/tuttiv1"
)

func TestADailyReservationKeepsItsTimeOfDayWhenClocksChange(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	r := &tuttiv1.Reservation{Begin: float64(time.Date(2027, 3, 1, 22, 0, 0, 0, zone).Unix()), Length: 8 * 3600, Period: 24 * 3600}
	KeepTimeOfDay(r, zone)
	if err := checkSlots(r); err != nil {
		t.Fatal(err)
	}
	slots := SlotsOf(r)
	for n := range slots.Count() {
		if begin := time.Unix(0, int64(slots.Begin(n))).In(zone); begin.Format(time.TimeOnly) != "22:00:00" {
			t.Fatalf("slot %d begins at %v", n, begin)
		}
		if slots.After(slots.End(n)-1) != n || slots.After(slots.End(n)) != n+1 {
			t.Fatalf("slot %d is not found by its end", n)
		}
	}
}
