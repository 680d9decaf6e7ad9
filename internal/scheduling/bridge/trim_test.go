package bridge

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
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

func TestAnEndThatAResumeHasBroughtForwardIsPutBack(t *testing.T) {
	f := started(t)
	h, j := f.book.find(1000, 1), f.slurm.job(f.pilot)
	j.Start = j.Start.Add(-2 * time.Minute) // It waited long at the gate.
	j.Limit = j.LimitUpTo(h.lastEnd())
	j.End = j.Start.Add(j.Limit)
	if f.pass(5); j.End < h.lastEnd() {
		t.Errorf("it ends at %v, before %v", j.End, h.lastEnd())
	}
}

// Slurm reckons a resumed job's end from its limit.
func TestKnownAPiecesLimitInSlurmFallsShortOfItsOwn(t *testing.T) {
	f := started(t)
	h, j := f.book.find(1000, 1), f.slurm.job(f.pilot)
	var wrong error
	if end := j.Start.Add(j.LimitUpTo(h.lastEnd())); end < h.start().Add(h.limit()) {
		wrong = fmt.Errorf("after a resume it would end %v early", h.start().Add(h.limit()).Sub(end))
	}
	knownbug.Expect(t, "a piece that Slurm suspends", wrong)
}
