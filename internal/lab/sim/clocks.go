package sim

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
)

// A siteReading is how far a group's site time was ahead of the true clock, from some moment on.
type siteReading struct {
	at    core.Time
	ahead time.Duration
}

// noteSiteTime takes the time that a group's scheduler has just read.
func (f *full) noteSiteTime(group int, now core.Time) {
	const worthNoting = 10 * time.Millisecond
	readings, ahead := f.readings[group], now.Sub(f.now)
	if len(readings) == 0 || (readings[len(readings)-1].ahead-ahead).Abs() > worthNoting {
		f.readings[group] = append(readings, siteReading{f.now, ahead})
	}
}

// SiteAhead returns how far a group's site time was ahead of the true clock at some time, in full mode.
func (s *Sim) SiteAhead(group int, at float64) (seconds float64) {
	for _, reading := range s.full.readings[group] {
		if reading.at <= s.time(at) {
			seconds = reading.ahead.Seconds()
		}
	}
	return seconds
}

// Faults returns the process faults that have begun, until Heal, with their planned lengths.
func (s *Sim) Faults() (all []record.Fault) {
	for _, f := range s.faults {
		l := f.line
		all = append(all, record.Fault{At: f.from.Sub(s.zero).Seconds(), For: l.For, Fault: l.Fault, Target: l.Target, Who: l.Who, By: l.By})
	}
	return all
}
