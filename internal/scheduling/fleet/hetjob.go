package fleet

import (
	"cmp"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A hetjob's script runs in piece 0, and may use the nodes of the others until it is gone. They hear of that
// from the parent, or on the script's own cluster from its run.

// scriptPatience is how long a stopped piece waits for that word before it ends. It covers the script's grace.
// Its nodes are kept for longer, until the script has surely stopped.
const scriptPatience = core.KillGrace + 2*time.Second

// ScriptEnded tells one of a hetjob's other pieces when the script was gone, or surely will be.
func (f *Fleet) ScriptEnded(id RunID, at core.Time) {
	r := f.runs[id]
	if r == nil || !r.servesHetjob() || r.size() == 0 || at == 0 {
		return
	}
	if was := core.Time(r.row.ScriptEnded); was == 0 || was > f.env.Now() && was != at {
		r.row.ScriptEnded = int64(at)
		f.save(r)
		f.notify(r)
		f.reviewSoon(r)
	}
}

func (r *Run) servesHetjob() bool { return r.ID.Piece > 0 && len(r.row.Task.Limits) > 0 }

// HadItsTime reports whether one of a hetjob's other pieces has been cancelled by itself, or has reached a limit shorter
// than the script's. The job goes on without it.
func (r *Run) HadItsTime() bool {
	row := r.row
	return r.servesHetjob() && (r.Status.Dismissed != wire.Outcome_OUTCOME_UNSPECIFIED ||
		row.Stop.GetOutcome() == wire.Outcome_OUTCOME_TIMEOUT && !row.Stop.Ordered && row.Task.Limit < row.Task.Limits[0])
}

// tellOtherPieces follows the end of a run's script.
func (f *Fleet) tellOtherPieces(r *Run, ended core.Time) {
	for piece := 1; r.ID.Piece == 0 && piece < len(r.row.Task.Limits); piece++ {
		f.ScriptEnded(RunID{r.ID.Job, r.ID.Attempt, int32(piece)}, ended)
	}
}

// keptForHetjob returns when the script has surely stopped. Without word, that is by its lease, which is
// at most one step longer than this piece's. A first lease is not waited past, since the start may have been a lone one.
func (r *Run) keptForHetjob() core.Time {
	if !r.servesHetjob() || !r.decided() || r.Status.Started == 0 || r.HadItsTime() {
		return 0
	}
	lease := time.Duration(r.lease)
	if lease > core.LeaseStep {
		lease = max(lease, lease+core.LeaseStep) // A new leader's bound may be near overflow.
	}
	return min(r.lastsWith(lease), cmp.Or(core.Time(r.row.ScriptEnded), core.Never))
}

// patienceEnds returns when the run need no longer put off its end for word of its hetjob's script.
func (r *Run) patienceEnds() core.Time {
	if !r.servesHetjob() {
		return 0
	}
	return core.Time(r.row.Stop.GetAt()).Add(scriptPatience + r.extraGrace())
}

// chargeable returns how much of a share's time counts. A step's tasks may outlast their script by a grace.
func (s *share) chargeable(lasted time.Duration) time.Duration {
	if row := s.run.row; row.ScriptEnded != 0 {
		return min(lasted, time.Duration(max(0, row.ScriptEnded-row.Start)+s.row.Grace)+core.KillGrace)
	}
	return lasted
}
