package fleet

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A hetjob's script runs in piece 0, and may use the nodes of the others until it is gone. They hear of that
// from the parent, or on the script's own cluster from its run.

// scriptPatience is how long a stopped piece waits for that word. It covers the script's grace, and is
// short enough that a piece whose lease has run out is still released within 30 s of its start.
const scriptPatience = core.KillGrace + 2*time.Second

// ScriptEnded tells one of a hetjob's other pieces when the script was gone.
func (f *Fleet) ScriptEnded(id RunID, at core.Time) {
	if r := f.runs[id]; r != nil && r.servesHetjob() && r.Status.Ended == 0 && r.row.ScriptEnded == 0 && at != 0 {
		r.row.ScriptEnded = int64(at)
		f.save(r)
		f.reviewSoon(r)
	}
}

func (r *Run) servesHetjob() bool { return r.ID.Piece > 0 && len(r.row.Task.Limits) > 0 }

// HadItsTime reports whether one of a hetjob's other pieces has reached a limit shorter than the script's. The job goes on without it.
func (r *Run) HadItsTime() bool {
	row := r.row
	return r.servesHetjob() && row.Stop.GetOutcome() == wire.Outcome_OUTCOME_TIMEOUT && !row.Stop.Ordered && row.Task.Limit < row.Task.Limits[0]
}

// tellOtherPieces follows the end of a run's script.
func (f *Fleet) tellOtherPieces(r *Run, ended core.Time) {
	for piece := 1; r.ID.Piece == 0 && piece < len(r.row.Task.Limits); piece++ {
		f.ScriptEnded(RunID{r.ID.Job, r.ID.Attempt, int32(piece)}, ended)
	}
}

// keptForHetjob never reaches past the grace after the piece's limit, up to which the plan has counted on it.
func (r *Run) keptForHetjob() core.Time {
	row := r.row
	if !r.servesHetjob() || !r.decided() || r.Status.Started == 0 || row.ScriptEnded != 0 || r.HadItsTime() {
		return 0
	}
	limit := core.Time(max(r.Status.Started, row.ScriptStarted) + row.Task.Limit + row.Overtime)
	return min(core.Time(row.Stop.At).Add(scriptPatience), limit.Add(core.KillGrace+jobspec.Simultaneous))
}

// chargeable returns how much of a share's time counts. A step's tasks may outlast their script by a grace.
func (s *share) chargeable(lasted time.Duration) time.Duration {
	if row := s.run.row; row.ScriptEnded != 0 {
		return min(lasted, time.Duration(max(0, row.ScriptEnded-row.Start)+s.row.Grace)+core.KillGrace)
	}
	return lasted
}
