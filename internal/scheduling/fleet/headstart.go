package fleet

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// Each share counts its limit from its own start, and a job's counts from its last node's. So a share that
// stands by is given its head start as overtime, or a late script would lose its tasks before its time.

// headStart returns by how much a share that stands by started before its job did.
func (s *share) headStart() time.Duration {
	r := s.run
	if r.script == nil || s.began == 0 || s.row.Lead && (!r.script.Hetjob || r.ID.Piece == 0) {
		return 0
	}
	started := min(core.Time(max(r.Status.Started, r.row.ScriptStarted)), r.deadline())
	return jobspec.HeadStart(s.began, started)
}

// CountFrom tells a piece of a hetjob when the one with the script started.
func (f *Fleet) CountFrom(id RunID, started core.Time) {
	r := f.runs[id]
	if r == nil || r.decided() || int64(started) <= r.row.ScriptStarted {
		return
	}
	r.row.ScriptStarted = int64(started)
	f.save(r)
	f.renewAll(r)
}
