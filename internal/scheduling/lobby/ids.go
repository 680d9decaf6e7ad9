package lobby

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// longIDs is the state of a lobby that gives out no id which a real Slurm could have.
type longIDs struct {
	// exist has other schedulers' ids that are like Slurm's, and are known to have been given out before that was so.
	exist map[uint64]bool
}

// ShunSlurmsIDs has all further ids be unlike a real Slurm's.
func (l *Lobby) ShunSlurmsIDs() { l.long = &longIDs{map[uint64]bool{}} }

// numbersFor returns the first and last job numbers that a checked spec would take.
func (l *Lobby) numbersFor(spec *tuttiv1.JobSpec) (first, last uint64) {
	first, count := l.host.LastID()/core.MaxGroups+1, uint64(1)
	if spec.Array != nil {
		indices, _ := jobspec.Indices(spec.Array.Indices) // Check has read them.
		count += uint64(len(indices))
	}
	if l.long != nil {
		first = jobspec.UnlikeSlurms(first, count)
	}
	return first, first + count - 1
}

// numberWait returns how long it is until a checked spec's ids may be given out.
func (l *Lobby) numberWait(spec *tuttiv1.JobSpec) time.Duration {
	_, last := l.numbersFor(spec)
	return jobspec.NumberWait(last, l.env.Now())
}

// newID gives out a checked spec's id. Those of its tasks are the next.
func (l *Lobby) newID(spec *tuttiv1.JobSpec) uint64 {
	if l.long != nil {
		first, _ := l.numbersFor(spec)
		l.host.SkipTo(first - 1)
	}
	l.noteProgress()
	return l.host.NewID()
}

// maybeSkipped reports whether an id is not known to exist just because a higher one does.
func (l *Lobby) maybeSkipped(id uint64) bool {
	return l.long != nil && jobspec.LikeSlurms(id) && !l.long.exist[id]
}

// neverGave reports whether an id of this scheduler's is yet to come, or was skipped.
func (l *Lobby) neverGave(id uint64) bool {
	if id > l.host.LastID() || !l.maybeSkipped(id) {
		return id > l.host.LastID()
	}
	state, over := l.outcome(id)
	return over && state == 0
}
