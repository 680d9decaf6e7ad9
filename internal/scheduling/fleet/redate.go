package fleet

import (
	"cmp"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A group that boots alone may guess a time that is far ahead, and be put right later. What it saved meanwhile then lies
// in the future. The record of hearing says how far back the clock has gone at least, and which times it concerns.
// So those come out at most a few seconds late, which is safe for a fence.

// LeastJump is more than the clocks of a group's leaders differ by without a jump.
const LeastJump = time.Second

// A Setback is what a new leader knows of such a jump.
type Setback struct {
	// Back is zero if there is no record of one. It concerns the times from steady on.
	Back        time.Duration
	steady, now core.Time
}

// Date returns what a saved time is by the present clock, at the latest.
func (s Setback) Date(t core.Time) core.Time {
	if t >= s.steady {
		t = t.Add(-s.Back)
	}
	return min(t, s.now)
}

// Move applies Date to times in a row.
func (s Setback) Move(times ...*int64) {
	for _, t := range times {
		*t = int64(s.Date(core.Time(*t)))
	}
}

// Setback must be called before Start, which brings the record up to date.
func (f *Fleet) Setback() Setback {
	now, record := f.env.Now(), f.hearing.row
	s := Setback{Back: core.Time(record.Watched).Sub(now), steady: cmp.Or(core.Time(record.Steady), now), now: now}
	if s.Back < LeastJump {
		s.Back = 0
	}
	return s
}

// redate moves the saved times of ordinary jobs' runs back with the clock. No workflow starts by a clock that is out of step.
func (f *Fleet) redate() {
	if f.env.Guessing() {
		return // It may be this clock that is wrong.
	}
	setback, record := f.Setback(), f.hearing.row
	now, back, move := int64(setback.now), setback.Back, setback.Move
	for _, r := range f.loaded {
		if !r.leased() && (back > 0 || r.row.Start > now+int64(LeastJump)) {
			f.redateRun(r, move)
		}
	}
	if back == 0 {
		return
	}
	for i := range f.agents {
		p := &f.agents[i]
		move((*int64)(&p.lostAt), (*int64)(&p.foundSilent))
		if p.state == silent {
			f.saveSilence(p)
		}
	}
	move(&record.Since, &record.Watched)
	f.saveHearing()
}

func (f *Fleet) redateRun(r *Run, move func(...*int64)) {
	row, status := r.row, r.Status
	move(&row.Start, &row.KilledAt, &row.ExpiredAt, (*int64)(&r.lastStart), (*int64)(&r.lastEnd))
	move(&status.Started, &status.Stopped, &status.Ended, &status.ScriptEnded)
	for _, end := range []*wire.End{row.Stop, row.Own, row.Losses.GetMissed(), row.Losses.GetBroke()} {
		if end != nil {
			move(&end.At)
		}
	}
	for _, s := range r.lost {
		was := s.row.GivenUp
		move(&s.row.GivenUp)
		if s.row.Fence != 0 {
			s.row.Fence -= was - s.row.GivenUp
		}
		if s.row.Presumed != nil {
			move(&s.row.Presumed.At)
		}
		f.saveShare(s)
	}
	f.save(r)
}

// Start returns when the run was launched, or a piece's T.
func (r *Run) Start() core.Time { return core.Time(r.row.Start) }
