package bridge

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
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
	p, j := f.book.find(1000, 1).pieces[0], f.slurm.job(f.pilot)
	j.Start = j.Start.Add(-2 * time.Minute) // It waited long at the gate.
	j.Limit = j.limitUpTo(p.lastEnd())
	j.End = j.Start.Add(j.Limit)
	if f.pass(5); j.End < p.lastEnd() {
		t.Errorf("it ends at %v, before %v", j.End, p.lastEnd())
	}
}

func TestAStartIsNotReadyWhileSlurmWouldTellItsScriptOfTooMuchTime(t *testing.T) {
	f := atGate(t)
	h, j := f.book.find(1000, 1), f.slurm.job(f.pilot)
	h.row.Committed.Reservation.Until += int64(time.Minute) // It was made for a later start.
	j.End = core.Time(h.row.Committed.Reservation.Until)
	for f.report().GetPhase() < wire.Phase_PHASE_READY {
		f.pass(1)
	}
	if end := f.slurm.job(f.pilot).End; f.report().Phase != wire.Phase_PHASE_READY || end != h.pieces[0].lastEnd() {
		t.Errorf("its job ends %v late, and the report is %v", end.Sub(h.pieces[0].lastEnd()), f.report())
	}
}
