package units

import (
	"fmt"
	"strings"
	"time"
)

// ParseTime reads "now", "+2h", "now+2h", "18:30" (the next time that the clock
// shows it), "2027-03-01" and "2027-03-01 18:30:00", with or without seconds and
// an offset. Times without an offset are in now's zone.
func ParseTime(text string, now time.Time) (time.Time, error) {
	s := strings.ToUpper(strings.TrimSpace(text))
	if s == "NOW" {
		return now, nil
	}
	if later, ok := strings.CutPrefix(strings.TrimSpace(strings.TrimPrefix(s, "NOW")), "+"); ok {
		d, err := ParseDuration(strings.ToLower(later))
		return now.Add(d), err
	}
	s = strings.Replace(s, " ", "T", 1)
	for _, clock := range []string{"15:04:05", "15:04"} {
		if t, err := time.Parse(clock, s); err == nil {
			day := func(ahead int) time.Time {
				return OnClock(time.Date(now.Year(), now.Month(), now.Day()+ahead, t.Hour(), t.Minute(), t.Second(), 0, time.UTC), now.Location())
			}
			if day(0).Before(now) {
				return day(1), nil
			}
			return day(0), nil
		}
	}
	for _, clock := range []string{"T15:04:05Z07:00", "T15:04Z07:00"} {
		if t, err := time.Parse(time.DateOnly+clock, s); err == nil {
			return t, nil
		}
	}
	for _, clock := range []string{"T15:04:05", "T15:04", ""} {
		if t, err := time.Parse(time.DateOnly+clock, s); err == nil {
			return OnClock(t, now.Location()), nil
		}
	}
	return time.Time{}, fmt.Errorf(`%.40q is not a time such as +2h, 18:30 or "2027-03-01 18:30"`, text)
}

// OnClock returns when a zone's clocks show what reading does in UTC. If they skip that
// time, it is as long after the skip as it would have been, and so never earlier than was meant.
func OnClock(reading time.Time, zone *time.Location) time.Time {
	t := time.Date(reading.Year(), reading.Month(), reading.Day(), reading.Hour(), reading.Minute(), reading.Second(), reading.Nanosecond(), zone)
	_, offset := t.Zone()
	return t.Add(max(0, reading.Sub(t.Add(time.Duration(offset)*time.Second))))
}
