package units

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestATimeThatTheClocksSkipIsNotEarlier(t *testing.T) {
	for name, day := range map[string]string{"America/New_York": "2027-03-14", "Europe/Berlin": "2027-03-28"} {
		zone, _ := time.LoadLocation(name)
		midnight, _ := time.ParseInLocation(time.DateOnly, day, zone)
		for _, text := range []string{"02:30", day + " 02:30"} {
			if got, err := ParseTime(text, midnight); err != nil || got.Format("15:04") != "03:30" {
				t.Errorf("in %s, %s gives %v, %v", name, text, got, err)
			}
		}
	}
}

func TestPartOfADateIsNoDuration(t *testing.T) {
	for text, ok := range map[string]bool{"2027-02": false, "2027-2": false, "03-01": false, "2-12": true, "30-0": true} {
		if got, err := ParsePast(text, time.Now()); (err == nil) != ok {
			t.Errorf("%s gives %v, %v", text, got, err)
		}
	}
}
