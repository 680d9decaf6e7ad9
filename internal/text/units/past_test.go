package units

import (
	"testing"
	"time"
)

func TestParsePast(t *testing.T) {
	now := time.Date(2027, 3, 10, 12, 0, 0, 0, time.UTC)
	for text, want := range map[string]string{
		"7d": "2027-03-03 12:00:00", "-90m": "2027-03-10 10:30:00", "09:00": "2027-03-10 09:00:00",
		"18:30": "2027-03-09 18:30:00", "2027-03-01": "2027-03-01 00:00:00", "2027-04-01 08:00": "2027-04-01 08:00:00",
	} {
		if got, err := ParsePast(text, now); err != nil || got.Format(time.DateTime) != want {
			t.Errorf("%q gave %v, %v; want %s", text, got, err, want)
		}
	}
	if _, err := ParsePast("lately", now); err == nil {
		t.Error("a word was taken for a time")
	}
}
