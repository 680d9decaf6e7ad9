package bridge

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/core"
)

func TestOnlyAnEndThatTheBridgeAskedForIsBroughtForward(t *testing.T) {
	f := started(t)
	h, j := f.book.find(1000, 1), f.slurm.job(f.pilot)
	h.row.Committed.Reservation.Until += int64(time.Minute) // It was made for a later start.
	until := core.Time(h.row.Committed.Reservation.Until)
	j.End = until.Add(time.Minute)
	f.pass(3)
	f.wantDone("")
	j.End = until
	f.pass(3)
	f.wantDone(fmt.Sprint("prolong ", f.pilot))
	if want := at(75).Add(h.limit() + core.StartWindow + core.KillGrace); j.End != want {
		t.Errorf("it ends at %v, want %v", j.End, want)
	}
}
