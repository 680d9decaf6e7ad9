package units

import (
	"testing"
	"time"
)

// FuzzParse checks that what is read is in range, and is written so that it reads the same.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{"1.5 hours 2s", "1-12:00:00", "1.5GiB", "now+2h", "2027-03-01 18:30+01:00"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if d, err := ParseDuration(text); err == nil {
			if again, err := ParseDuration(FormatDuration(d)); d < 0 || d > MaxDuration || err != nil || (again-d).Abs() > time.Millisecond {
				t.Errorf("the duration %v comes back as %v, %v", d, again, err)
			}
		}
		if size, err := ParseSize(text); err == nil {
			if again, err := ParseSize(FormatSize(size)); size < 0 || again != size || err != nil {
				t.Errorf("the size %d comes back as %d, %v", size, again, err)
			}
		}
		now := time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)
		if at, err := ParseTime(text, now); err == nil {
			if again, err := ParseTime(at.UTC().Format(time.RFC3339Nano), now); at.Year() > 1 && at.Year() < 9999 && (err != nil || !again.Equal(at)) {
				t.Errorf("the time %v comes back as %v, %v", at, again, err)
			}
		}
	})
}
