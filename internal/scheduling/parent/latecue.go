package parent

import (
	"cmp"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

// A cue is late if it takes longer than news may. Two nodes' clocks may also drift apart, by one part in cueDrift.
const (
	longestCue = 5 * time.Second
	cueDrift   = 500
)

// besideLateCue turns a timeout into a loss if the site took some of the time, by keeping a piece waiting for others that were ready.
func (w *workflow) besideLateCue(v verdict, runs []*wire.RunStatus) verdict {
	if v.outcome != wire.Outcome_OUTCOME_TIMEOUT {
		return v
	}
	for piece, run := range runs {
		due := w.cueDue(runs, piece)
		if due == core.Never || notStarted(run) || wasCancelled(run) {
			continue
		}
		waited := func(from core.Time, until int64) time.Duration {
			return min(cmp.Or(core.Time(until), jobspec.Stopped(run)), jobspec.Stopped(v.run)).Sub(from)
		}
		late := waited(due, run.BegunAt)
		if again := core.Time(run.Changes.GetWaitedFrom()); again != 0 {
			late = max(late, waited(max(due, again), run.Changes.WaitedUntil))
		}
		if late > longestCue+due.Sub(core.Time(run.Started))/cueDrift {
			detail := "it waited " + units.FormatDuration(late.Round(time.Second)) + " for word that they were ready, and the time limit ran out"
			return verdict{piece: piece, outcome: wire.Outcome_OUTCOME_KILLED_ALONE, run: &wire.RunStatus{Detail: detail}}
		}
	}
	return v
}

// cueDue returns when a piece could have begun. That is core.Never if it needs nothing, or something that was not ready.
func (w *workflow) cueDue(runs []*wire.RunStatus, piece int) core.Time {
	needs, due := jobspec.Needs(w.spec.Pieces, piece), core.Time(runs[piece].GetStarted())
	for _, other := range needs {
		if !runs[other].GetReady() {
			return core.Never
		}
		due = max(due, core.Time(runs[other].ReadyAt))
	}
	if len(needs) == 0 {
		return core.Never
	}
	return due
}
