// Package units reads and writes durations and sizes as people type them.
package units

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

const (
	// Day is 24 hours.
	Day = 24 * time.Hour
	// MaxDuration is the longest duration that is read. A present time plus a
	// few of these still fits in 64 bits of nanoseconds.
	MaxDuration = 50 * 365 * Day
)

// ParseDuration reads "90m", "2h30m", "1.5 hours" or "7d", and Slurm's
// "HH:MM:SS", "D-HH", "D-HH:MM" and "D-HH:MM:SS". It refuses a bare number and
// "1:30", which different tools read differently.
func ParseDuration(text string) (time.Duration, error) {
	s := strings.ToLower(strings.TrimSpace(text))
	parse := parseWords
	switch {
	case s == "0":
		return 0, nil
	case strings.HasPrefix(s, "-"):
		return 0, fmt.Errorf("the duration %.40q is negative", text)
	case isNumber(s):
		return 0, fmt.Errorf("the duration %.40q needs a unit, such as %.40[2]ss, %.40[2]sm or %.40[2]sh", text, s)
	case strings.ContainsAny(s, ":-"):
		if a, b, _ := strings.Cut(s, ":"); isWhole(a) && isWhole(b) {
			return 0, fmt.Errorf("the duration %.40q is ambiguous: write %.20[2]sh%.20[3]sm or %.20[2]sm%.20[3]ss", text, a, b)
		}
		parse = parseClock
	}
	nanoseconds, ok := parse(s)
	if !ok {
		return 0, fmt.Errorf("%.40q is not a duration such as 90s, 45m, 2h30m, 7d or 1-12:00:00", text)
	}
	if nanoseconds > float64(MaxDuration) {
		return 0, fmt.Errorf("the duration %.40q is over 50 years", text)
	}
	return time.Duration(math.Round(nanoseconds)), nil
}

// parseWords reads numbers with units, the largest unit first.
func parseWords(s string) (nanoseconds float64, ok bool) {
	previous := time.Duration(math.MaxInt64)
	for s != "" {
		amount, word, rest, found := cutAmount(s)
		unit := timeUnit(word)
		if !found || unit == 0 || unit >= previous {
			return 0, false
		}
		nanoseconds += amount * float64(unit)
		s, previous, ok = rest, unit, true
	}
	return nanoseconds, ok
}

func timeUnit(word string) time.Duration {
	switch word {
	case "ms":
		return time.Millisecond
	case "s", "sec", "secs", "second", "seconds":
		return time.Second
	case "m", "min", "mins", "minute", "minutes":
		return time.Minute
	case "h", "hr", "hrs", "hour", "hours":
		return time.Hour
	case "d", "day", "days":
		return Day
	case "w", "week", "weeks":
		return 7 * Day
	}
	return 0
}

// parseClock reads Slurm's forms. Like Slurm, it lets a field overflow into the
// one before it, as in "00:90:00".
func parseClock(s string) (nanoseconds float64, ok bool) {
	days, clock, dashed := strings.Cut(s, "-")
	if !dashed {
		days, clock = "0", s
	}
	fields := append([]string{days}, strings.Split(clock, ":")...)
	scale := [...]time.Duration{Day, time.Hour, time.Minute, time.Second}
	if len(fields) > len(scale) || !dashed && len(fields) < len(scale) {
		return 0, false
	}
	for i, field := range fields {
		n, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return 0, false
		}
		nanoseconds += float64(n) * float64(scale[i])
	}
	return nanoseconds, true
}

// FormatDuration writes d as "1d2h30m" or "1.5s", to the millisecond.
func FormatDuration(d time.Duration) string {
	d = d.Round(time.Millisecond)
	text := make([]byte, 0, 32)
	if d < 0 {
		text, d = append(text, '-'), -d
	}
	if d == 0 {
		return "0s"
	}
	for i, unit := range [...]time.Duration{Day, time.Hour, time.Minute} {
		if d >= unit {
			text = append(strconv.AppendInt(text, int64(d/unit), 10), "dhm"[i])
			d %= unit
		}
	}
	if d > 0 {
		text = append(strconv.AppendFloat(text, float64(d.Milliseconds())/1000, 'f', -1, 64), 's')
	}
	return string(text)
}
