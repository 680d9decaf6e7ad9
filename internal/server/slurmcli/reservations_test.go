package slurmcli

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/core"
)

func TestReservationsAreForeseenAsSlurmMovesThem(t *testing.T) {
	// It is a Thursday, far from any change of the clocks.
	start := time.Date(2027, time.January, 7, 8, 0, 0, 0, time.Local)
	for flag, want := range map[string]string{
		"MAINT":      "Thu ",
		"TIME_FLOAT": "Thu for ever",
		"DAILY":      "Thu Fri Sat Sun Mon Tue Wed Thu (each 24h) then pauses of 14h0m0s",
		"WEEKDAY":    "Thu Fri (each 168h) Mon (each 168h) Tue (each 168h) Wed (each 168h) Thu (each 168h) then pauses of 62h0m0s",
		"WEEKEND":    "Thu Sat Sun (each 168h) Sat (each 168h) then pauses of 134h0m0s",
		"WEEKLY":     "Thu Thu (each 168h) then pauses of 158h0m0s",
	} {
		line := fmt.Sprintf("ReservationName=r StartTime=%d EndTime=%d Nodes=n1 Flags=SPEC_NODES,%s", start.Unix(), start.Add(10*time.Hour).Unix(), flag)
		var got string
		for _, r := range (&Client{}).readReservations(line, map[string]int32{"n1": 0}, false) {
			got += time.Unix(0, int64(r.From)).Format("Mon ")
			if r.Every != 0 {
				got += fmt.Sprintf("(each %vh) ", r.Every.Hours())
			}
			if r.Until == core.Never {
				got += "for ever"
			} else if r.Pause != 0 {
				got += fmt.Sprint("then pauses of ", r.Pause)
			}
		}
		if got != want {
			t.Errorf("%s gives %q, want %q", flag, got, want)
		}
	}
}

func TestAnOvernightReservationComesAgainAsItsVersionOfSlurmHasIt(t *testing.T) {
	thursday := time.Date(2027, time.January, 7, 22, 0, 0, 0, time.Local)
	line := fmt.Sprintf("ReservationName=r StartTime=%d EndTime=%d Nodes=n1 Flags=WEEKDAY", thursday.Unix(), thursday.Add(8*time.Hour).Unix())
	for version, want := range map[string]time.Weekday{"22.05.8": time.Sunday, "26.05.5": time.Sunday, "26.11.2": time.Friday, "27.05.0": time.Friday} {
		c := &Client{}
		all := c.readReservations(line, map[string]int32{"n1": 0}, parse(c, "SLURM_VERSION = "+version, usualPartition).repeatsByStart)
		if got := time.Unix(0, int64(all[1].From)).Weekday(); got != want {
			t.Errorf("on %s it next begins on %s, want %s", version, got, want)
		}
	}
}
