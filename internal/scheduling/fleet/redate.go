package fleet

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Setback must be called before Start, which brings the record up to date.
func (f *Fleet) Setback() core.Setback {
	return core.SetbackOf(core.Time(f.hearing.row.Watched), core.Time(f.hearing.row.Steady), f.env.Now())
}

// redate moves the saved times of ordinary jobs' runs back with the clock. No workflow starts by a clock that is out of step.
func (f *Fleet) redate() {
	if f.env.Guessing() {
		return // It may be this clock that is wrong.
	}
	setback, record := f.Setback(), f.hearing.row
	now, back, move := int64(f.env.Now()), setback.Back, setback.Move
	for _, r := range f.loaded {
		if !r.leased() && (back > 0 || r.row.Start > now+int64(core.LeastJump)) {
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
	f.redateChanges(r, move)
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
