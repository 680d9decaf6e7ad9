package slurmcli

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/text/units"
)

// lookAhead is how far Slurm looks for the repeats of a reservation.
const lookAhead = 7 * units.Day

func (c *Client) readReservations(output string, places map[string]int32, byStart bool) (all []bridge.Reservation) {
	for line := range strings.Lines(output) {
		r := pairs(line)
		one := bridge.Reservation{
			Label: c.labelOf(r["ReservationName"]), From: r.time("StartTime"), Until: r.time("EndTime"), Nodes: r.nodes("Nodes", places),
		}
		if one.Label == "" && one.Nodes == nil {
			continue
		}
		if r.hasFlag("TIME_FLOAT") {
			// It moves with the clock, so it would come to overlap any hold behind it.
			one.Until = core.Never
		}
		// Slurm does not tell its time zone, which is taken to be the bridge's.
		all = append(all, r.repeats(one, time.Local, byStart)...)
	}
	return all
}

// repeats returns a reservation, and each time that it comes again until a week is covered.
func (r record) repeats(first bridge.Reservation, zone *time.Location, byStart bool) []bridge.Reservation {
	first.Zone = zone
	all, pause := []bridge.Reservation{first}, time.Second
	if r.cycle() == 0 {
		return all
	}
	offsets := []time.Duration{0}
	var by time.Duration
	for last := first; by < lookAhead; {
		day := last.Until
		if byStart {
			day = last.From
		}
		by += r.period(time.Unix(0, int64(day)).In(zone).Weekday())
		next := bridge.Reservation{Nodes: first.Nodes, Zone: zone}
		next.From, next.Until = first.Later(by)
		all, offsets, pause, last = append(all, next), append(offsets, by), max(pause, next.From.Sub(last.Until)), next
	}
	all[len(all)-1].Pause = pause
	for i, offset := range offsets {
		if offset > by-r.cycle() {
			all[i].Every = r.cycle()
		}
	}
	return all
}

// cycle returns the time after which the periods of a repeating reservation begin again.
func (r record) cycle() time.Duration {
	if r.hasFlag("WEEKDAY") || r.hasFlag("WEEKEND") {
		return 7 * units.Day
	}
	return r.period(time.Monday)
}

// period returns how far Slurm moves a reservation on from some day, or zero.
func (r record) period(day time.Weekday) time.Duration {
	switch {
	case r.hasFlag("HOURLY"):
		return time.Hour
	case r.hasFlag("WEEKLY"):
		return 7 * units.Day
	case r.hasFlag("WEEKDAY") && day >= time.Friday:
		return time.Duration(8-day) * units.Day
	case r.hasFlag("WEEKEND") && day != time.Saturday:
		return time.Duration(time.Saturday-day) * units.Day
	case r.hasFlag("DAILY"), r.hasFlag("WEEKDAY"), r.hasFlag("WEEKEND"):
		return units.Day
	}
	return 0
}

func closedReservations(output string) map[string]bool {
	closed := map[string]bool{}
	for line := range strings.Lines(output) {
		if r := pairs(line); r.text("Nodes") != "" && !r.hasFlag("FLEX") && !r.hasFlag("ANY_NODES") {
			closed[r["ReservationName"]] = true
		}
	}
	return closed
}

func (r record) hasFlag(flag string) bool {
	return slices.Contains(strings.Split(r["Flags"], ","), flag)
}
