package jobspec

import (
	"math"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/text/units"
)

// Slots are the times of a checked reservation. They are numbered from 0.
type Slots struct{ r *tuttiv1.Reservation }

// SlotsOf returns a reservation's.
func SlotsOf(r *tuttiv1.Reservation) Slots { return Slots{r} }

// Count returns how many there are. Those with no end stop at the year 2100.
func (s Slots) Count() int64 {
	switch {
	case s.r.Period == 0:
		return 1
	case s.r.Times == 0:
		return 1 + int64((latestBegin-s.r.Begin)/s.r.Period)
	}
	return int64(s.r.Times)
}

// Begin returns when one does.
func (s Slots) Begin(n int64) core.Time {
	var by float64
	for _, shift := range s.r.Shifts {
		if int64(shift.Slot) <= n {
			by = shift.By
		}
	}
	return core.TimeOf(s.r.Begin).Add(time.Duration(n)*core.DurationOf(s.r.Period) + core.DurationOf(by))
}

// End returns when one does.
func (s Slots) End(n int64) core.Time { return s.Begin(n).Add(core.DurationOf(s.r.Length)) }

// After returns the first that ends after a time, or Count if none does.
func (s Slots) After(t core.Time) (n int64) {
	if s.r.Period != 0 {
		n = min(max(0, int64(t.Sub(s.End(0))/core.DurationOf(s.r.Period))-1), s.Count())
	}
	for n < s.Count() && s.End(n) <= t {
		n++
	}
	return n
}

// NodeSeconds is what the reservation counts for against its account's allowance: the slots of one week. Each counts
// as an hour at least, or the period if that is less, since a row of short slots keeps out every job that is longer than its gaps.
func (s Slots) NodeSeconds() float64 {
	slots := 1.0
	if s.r.Period != 0 {
		slots = min(float64(s.Count()), math.Ceil((7*units.Day).Seconds()/s.r.Period))
	}
	return slots * NodeSeconds(&tuttiv1.JobSpec{Pieces: s.r.Pieces, Limit: max(s.r.Length, min(s.r.Period, time.Hour.Seconds()))})
}

// KeepTimeOfDay gives a reservation whose period is whole days the shifts for a zone's changes of clock. It need not have been checked.
func KeepTimeOfDay(r *tuttiv1.Reservation, zone *time.Location) {
	if checkSlots(r) != nil || math.Mod(r.Period, units.Day.Seconds()) != 0 {
		return
	}
	first, by := time.Unix(int64(r.Begin), 0).In(zone), 0.0
	_, offset := first.Zone()
	reading := first.UTC().Add(time.Duration(offset) * time.Second)
	for n := int64(1); n < SlotsOf(r).Count() && len(r.Shifts) < mostShifts; n++ {
		after := float64(n) * r.Period
		if shift := units.OnClock(reading.AddDate(0, 0, int(after/units.Day.Seconds())), zone).Sub(first).Seconds() - after; shift != by {
			r.Shifts, by = append(r.Shifts, &tuttiv1.Reservation_Shift{Slot: uint32(n), By: shift}), shift
		}
	}
}

// NodesOn counts the least nodes that some pieces ask of a cluster.
func NodesOn(pieces []*tuttiv1.Piece, cluster string) (nodes int32) {
	for _, piece := range pieces {
		if piece.Cluster == cluster {
			nodes += piece.Nodes
		}
	}
	return nodes
}
