package lobby

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fleet"
)

// Data that has gone back is a backup that nobody meant to restore. A scheduler that learns of it begins a new epoch likewise.

// marksPatience is how long a cluster's new leader keeps its scripts back for the parent's word on that.
const marksPatience = 1500 * time.Millisecond

type setback struct {
	// unheld is its own mark's, and left has the live ids up to that, in order.
	unheld uint64
	left   []uint64
	pause  timers.Timer
	// unchecked is the last id of the earlier terms, until the parent has been heard or patience ends.
	unchecked uint64
	patience  timers.Timer
	// keptBack says that a start has waited for that.
	keptBack bool
}

// WentBack holds every job that there is now, since some of the scheduler's writes may have been lost.
func (l *Lobby) WentBack() {
	last := l.host.LastID()
	if l.group != core.ParentGroup {
		l.fence.row = &rows.RestoreFence{Last: last / core.MaxGroups, Span: int64(fleet.LongestUnheard(l.site.Policy.NodeTimeout))}
		l.startFence()
	}
	l.host.BeginEpoch()
	l.Events.BeginEpoch()
	for _, id := range slices.Sorted(maps.Keys(l.arrays)) {
		if a := l.arrays[id]; len(a.row.Chores) > 0 {
			holdChores(a.row)
			l.env.Put(core.NumberKey(arrayTable, id), a.row)
		}
	}
	l.holdUpTo(last)
}

// resumeSetback begins a term.
func (l *Lobby) resumeSetback() {
	if unheld := l.markOf(l.group).Unheld; unheld != 0 {
		l.holdUpTo(unheld)
	}
	if l.group != core.ParentGroup && !l.env.Faultless() && !l.HasFence() {
		l.setback.unchecked = l.host.LastID()
		l.timers.Set(&l.setback.patience, l.env.Now().Add(marksPatience), l.MarksCompared)
	}
}

// MarksCompared says that the parent has had its chance to tell a cluster that its data has gone back.
func (l *Lobby) MarksCompared() {
	s := &l.setback
	l.timers.Stop(&s.patience)
	if s.keptBack {
		l.host.Resume()
	}
	s.unchecked, s.keptBack = 0, false
}

// mayHaveGoneBack reports whether a job must not start, since it is about to be held or could be.
func (l *Lobby) mayHaveGoneBack(id uint64) bool {
	s := &l.setback
	if id <= s.unchecked {
		if job, _ := l.host.Live(id); l.Scripted(job) {
			s.keptBack = true
			return true
		}
	}
	return id <= s.unheld
}

func (l *Lobby) holdUpTo(last uint64) {
	s := &l.setback
	s.left = slices.DeleteFunc(l.host.LiveIDs(), func(id uint64) bool { return id > last })
	l.saveUnheld(last)
	l.timers.Set(&s.pause, l.env.Now(), l.holdSome)
}

func (l *Lobby) saveUnheld(id uint64) {
	mark := l.markOf(l.group)
	mark.Unheld, l.setback.unheld = id, id
	l.env.Put(markKey(l.group), mark)
}

func (l *Lobby) holdSome() {
	s := &l.setback
	n := max(0, len(s.left)-jobsPerBatch)
	for _, id := range slices.Backward(s.left[n:]) {
		l.HoldAsRestored(id, "its scheduler has lost data", false)
	}
	if s.left = s.left[:n]; n > 0 {
		l.saveUnheld(s.left[n-1])
		l.timers.Set(&s.pause, l.env.Now().Add(endsPause), l.holdSome)
		return
	}
	s.left = nil
	l.saveUnheld(0)
	l.startInquest()
	l.askOfMet()
	l.host.Resume()
}

// HoldAsRestored gives an unfinished job the ticket that a restore would, for some cause. It may be set apart for that.
func (l *Lobby) HoldAsRestored(id uint64, cause string, apart bool) {
	job, ok := l.changeable(id)
	if !ok || job.Ticket.GetRestored() != 0 && !job.Begun || job.Begun && Outdated(job.Ticket, job.Attempt) {
		return
	}
	t := Restoration{}.Ticket(id, job.Ticket, job.Attempt, job.Begun, job.NoRequeue)
	t.Unannounced = false
	if t.Outside = job.Ticket.GetOutside(); apart { // Its seat is counted as it is given up.
		SetApart(t, cause)
	}
	l.host.Note(id, "held as after a restore, since "+cause)
	l.saveTries(id, t)
}
