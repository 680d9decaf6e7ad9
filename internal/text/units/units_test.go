package units

import (
	"strings"
	"testing"
	"time"
)

func TestDurations(t *testing.T) {
	for text, want := range map[string]string{
		"0": "0s", "90m": "1h30m", "2h30m": "2h30m", " 2H 30M ": "2h30m", "1.5 hours": "1h30m", "7d": "7d", "2w": "14d",
		"1500ms": "1.5s", "01:30:00": "1h30m", "00:90:00": "1h30m", "2-12": "2d12h", "2-12:30": "2d12h30m", "1-00:00:05": "1d5s",
	} {
		d, err := ParseDuration(text)
		if got := FormatDuration(d); err != nil || got != want {
			t.Errorf("%q reads as %s, %v; want %s", text, got, err, want)
		}
	}
	for text, want := range map[string]string{
		"90": "90s, 90m or 90h", "1.5": "needs a unit", "1:30": "1h30m or 1m30s", "-5m": "negative",
		"": "not a duration", "2h30": "not a duration", "30m2h": "not a duration", "1h1h": "not a duration",
		"1,5h": "not a duration", "1e3s": "not a duration", "nan": "not a duration", "1-": "not a duration",
		"1:2:3:4": "not a duration", "99999999999999999999d": "over 50 years",
	} {
		if d, err := ParseDuration(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, %v; want %q", text, d, err, want)
		}
	}
}

func TestSizes(t *testing.T) {
	for text, want := range map[string]string{
		"0": "0", "512G": "512G", "512 gb": "512G", "1.5T": "1536G", "1024MiB": "1G", "100B": "100B", "1024P": "1024P",
	} {
		n, err := ParseSize(text)
		if got := FormatSize(n); err != nil || got != want {
			t.Errorf("%q reads as %s, %v; want %s", text, got, err, want)
		}
	}
	for text, want := range map[string]string{
		"512": "needs a unit", "": "not a size", "-1G": "not a size", "1,5T": "not a size", "1G1M": "not a size", "9999999P": "over",
	} {
		if n, err := ParseSize(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, %v; want %q", text, n, err, want)
		}
	}
}

func TestTimes(t *testing.T) {
	now := time.Date(2027, 3, 1, 12, 0, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]string{
		"now": "03-01 11:00:00", "+2h": "03-01 13:00:00", "now + 90m": "03-01 12:30:00",
		"18:30": "03-01 17:30:00", "9:00": "03-02 08:00:00", "2027-04-01": "03-31 23:00:00",
		"2027-04-01 18:30": "04-01 17:30:00", "2027-04-01T18:30:05Z": "04-01 18:30:05",
	} {
		at, err := ParseTime(text, now)
		if got := at.UTC().Format("01-02 15:04:05"); err != nil || got != want {
			t.Errorf("%q reads as %s, %v; want %s", text, got, err, want)
		}
	}
	for _, text := range []string{"", "01/02/2027", "2h", "+5", "25:00", "2027-02-30"} {
		if at, err := ParseTime(text, now); err == nil {
			t.Errorf("%q reads as %v", text, at)
		}
	}
}
