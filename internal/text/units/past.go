package units

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// partOfDate matches a month or a day, as 2027-02 or 03-01, which would also pass for days and hours.
var partOfDate = regexp.MustCompile(`^(\d{4}-\d\d?|\d\d-\d\d)$`)

// ParsePast reads a time that has passed: a duration such as "7d", meaning that
// long ago, "18:30" (the last time that the clock showed it), or a date as for ParseTime.
func ParsePast(text string, now time.Time) (time.Time, error) {
	s := strings.TrimSpace(text)
	if t, err := ParseTime(s, now); err == nil {
		if timeOfDay := strings.Contains(s, ":") && !strings.ContainsAny(s, "-+"); timeOfDay && t.After(now) {
			t = t.AddDate(0, 0, -1)
		}
		return t, nil
	}
	if ago, err := ParseDuration(strings.TrimPrefix(s, "-")); err == nil && !partOfDate.MatchString(s) {
		return now.Add(-ago), nil
	}
	return time.Time{}, fmt.Errorf(`%.40q is not a time such as 7d (ago), 09:00 or "2027-03-01 18:30"`, text)
}
