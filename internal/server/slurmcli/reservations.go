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

func (c *Client) readReservations(output string, places map[string]int32) (all []bridge.Reservation) {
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
		all = append(all, r.repeats(one)...)
	}
	return all
}

// repeats returns a reservation, and each time that it comes again until a week is covered.
func (r record) repeats(first bridge.Reservation) []bridge.Reservation {
	all, pause := []bridge.Reservation{first}, time.Second
	for last := first; r.period(last.Until) != 0; {
		if last.From >= first.From.Add(lookAhead) {
			all[len(all)-1].Pause = pause
			for i := range all {
				if all[i].From > last.From.Add(-r.cycle()) {
					all[i].Every = r.cycle()
				}
			}
			break
		}
		period := r.period(last.Until)
		next := bridge.Reservation{From: last.From.Add(period), Until: last.Until.Add(period), Nodes: first.Nodes}
		all, pause, last = append(all, next), max(pause, next.From.Sub(last.Until)), next
	}
	return all
}

// cycle returns the time after which the periods of a repeating reservation begin again.
func (r record) cycle() time.Duration {
	if r.hasFlag("WEEKDAY") || r.hasFlag("WEEKEND") {
		return 7 * units.Day
	}
	return r.period(0)
}

// period returns how far Slurm moves a reservation when it ends at some time, or zero. It goes
// by the day of that end on the controller, whose time zone is taken to be the bridge's.
func (r record) period(end core.Time) time.Duration {
	day := time.Unix(0, int64(end)).Weekday()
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
