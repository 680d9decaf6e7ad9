package jobspec

import (
	"testing"
	"time"
	_ "time/tzdata"

	"tutti/api/tuttiv1"
)

func TestASlotInTheHourThatTheClocksSkipBeginsAfterIt(t *testing.T) {
	zone, err := time.LoadLocation("America/New_York")
	if err != nil {
		t.Fatal(err)
	}
	r := &tuttiv1.Reservation{Begin: float64(time.Date(2027, 3, 13, 2, 30, 0, 0, zone).Unix()), Length: 3600, Period: 86400, Times: 3}
	if KeepTimeOfDay(r, zone); len(r.Shifts) != 1 || r.Shifts[0].Slot != 2 || r.Shifts[0].By != -3600 {
		t.Errorf("the shifts are %v", r.Shifts)
	}
}
