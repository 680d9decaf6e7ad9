package lobby

import (
	"slices"
	"time"
)

// MidwayLife is how long a child heeds the parent's word that it is midway. That outlasts a change
// of leader, and a parent that is gone stops the cluster's own jobs for no longer.
const MidwayLife = 1500 * time.Millisecond

// Midway reports whether the queue shows only some of a change: of a sweep, of what an
// end lets in, or of one at the parent.
func (l *Lobby) Midway() bool {
	ss := &l.sweeps
	return ss.slicing || slices.ContainsFunc(ss.line, (*sweep).isTorn) || ss.parent.Pending() || l.lettingIn() || l.deadlines.behind
}

// Stays reports whether a sweep that is not complete names a job or its array, or it is behind a restore's
// fence. The job keeps its place and any promise, and must get no new start.
func (l *Lobby) Stays(id uint64) bool {
	if l.BehindFence(id) != "" || l.mayHaveGoneBack(id) || l.awaitsRevocation(id) {
		return true
	}
	if len(l.sweeps.all) == 0 {
		return false
	}
	job, _ := l.host.Live(id)
	return slices.ContainsFunc(l.sweeps.all, func(s *sweep) bool { return !s.lapsed() && s.covers(id, job) })
}

// LacksMemory is the reason of a workflow whose hold a cluster has refused for its weight.
const LacksMemory = "its scheduler has no memory left for the workflow's scripts, until some other jobs are over"

// AwaitingCancel is the reason of a job for which AwaitsCancel is true.
const AwaitingCancel = "a cancel names it, and is waiting for the schedulers of the other jobs that it names: cancel this one alone, or wait for those"

// AwaitsCancel reports whether a queued job stays for a cancel that has had only its first round.
func (l *Lobby) AwaitsCancel(id uint64) bool {
	return slices.ContainsFunc(l.sweeps.all, func(s *sweep) bool {
		if !s.Request.Cancel || !s.prepared() {
			return false
		}
		job, _ := l.host.Live(id)
		return s.covers(id, job)
	})
}

// NamedByCancels returns, among others, the queued jobs for which AwaitsCancel is true.
func (l *Lobby) NamedByCancels() (ids []uint64) {
	for _, s := range l.sweeps.all {
		if s.Request.Cancel && s.prepared() {
			for _, id := range s.Request.Ids {
				ids = append(append(ids, id), l.Underway(id)...)
			}
		}
	}
	return ids
}

// names reports whether a sweep has an id, and the right to change that owner's jobs.
func (s *sweep) names(id uint64, owner string) bool {
	if !s.mayChange(owner) {
		return false
	}
	_, found := slices.BinarySearch(s.Request.Ids, id)
	return found
}

// covers reports whether a sweep names a job or its array.
func (s *sweep) covers(id uint64, job Job) bool {
	array := job.Ticket.GetArray()
	return s.names(id, job.User) || array != 0 && s.names(array, job.User)
}

func (s *sweep) mayChange(owner string) bool { return s.Admin || s.User == owner }

func (l *Lobby) heedParent(midway bool) {
	if midway {
		l.timers.Set(&l.sweeps.parent, l.env.Now().Add(MidwayLife), func() {})
	} else {
		l.timers.Stop(&l.sweeps.parent)
	}
}
