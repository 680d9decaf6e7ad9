package planner

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
)

// Both bookings have lost their holds. The first is late, so that for a moment it reaches into the second.
func TestABookingThatIsShortForAMomentKeepsTheRestOfItsTime(t *testing.T) {
	const limit = 100 * time.Second
	r, length := newRig(t, twoKinds), int64(core.HoldLength(limit))
	for i := range int64(2) {
		spec := r.partOf(uint64(1000*(i+1)), "bea", 16, limit)
		spec.Booked, spec.FixedStart, spec.Priority, spec.Begin = true, true, core.KeptPriority, at(100)+i*length
		r.Watch(spec)
	}
	r.until(101)
	if q, end := r.quote(r.partOf(3000, "ann", 16, time.Minute)), at(100)+2*length; q.Estimate < end {
		t.Errorf("another workflow was offered a start %v before the second booking's end", time.Duration(end-q.Estimate))
	}
}

// A hold could otherwise move onto its spares, which the booking needs once it is whole again.
func TestSparesGiveWayToAnAcceptedBookingThatIsShort(t *testing.T) {
	r := newRig(t, twoKinds)
	other := r.partOf(1000, "bo", 8, time.Minute)
	other.Booked, other.FixedStart, other.Begin = true, true, at(20)
	h := r.hold(other, 20)
	if len(h.spare) == 0 {
		t.Fatal("the hold has no spares to give")
	}
	short := r.partOf(2000, "bea", 9, time.Minute)
	short.Booked, short.FixedStart, short.Priority, short.Begin = true, true, core.KeptPriority, at(20)
	r.Watch(short)
	r.until(5)
	if len(r.holds.placed) != 1 || len(h.spare) > 0 {
		t.Errorf("%d holds are left, with the spares %v; want one with none", len(r.holds.placed), h.spare)
	}
}
