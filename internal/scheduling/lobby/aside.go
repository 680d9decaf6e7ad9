package lobby

import (
	"slices"

	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// Changing a job's rows takes some fifty times as long as taking it out of the queue, or putting it in. So passes wait only for that.
// A cancel or a hold first sets its jobs aside, and then changes them. A release changes its jobs while they are aside,
// and then brings them back. A new leader sets them aside again.

// asidePerSlice is how many jobs a slice sets aside or brings back. A job that it changes counts for changeWork of those.
const (
	asidePerSlice = 2048
	changeWork    = asidePerSlice / tasksPerSlice
)

// A stage is how far a sweep in line has come. It may skip the first and the last.
type stage uint8

const (
	settingAside stage = iota
	changing
	bringingBack
)

// lineUpSweep chooses a sweep's stages. One that sets a limit or a priority moves its jobs within the queue, so it cannot be made
// aside. Nor can a hold that its user has no memory for, which may be refused.
func (l *Lobby) lineUpSweep(s *sweep) {
	r := s.Request
	s.torn = s.done > len(s.refused) || len(s.early) > 0
	s.begun = s.done > 0 || s.torn
	switch s.stage = changing; {
	case r.Limit != nil || r.Priority != nil:
	case !jobspec.Withdraws(r):
		if s.unseen = !s.torn || s.Mark != 0 && s.done < len(r.Ids); s.unseen && s.torn {
			s.stage = settingAside
		}
	case r.Cancel || l.affordsEvents(s.User, &rows.Change{Admin: s.Admin, Hold: new(holdBy(true))}) == nil:
		s.unseen, s.stage, s.looked = true, settingAside, s.done
	}
	l.sweeps.line = append(l.sweeps.line, s)
}

// tears reports whether a sweep's next slice may change what passes see.
func (s *sweep) tears() bool {
	return !s.unseen || s.stage == settingAside || s.stage == bringingBack && !jobspec.Withdraws(s.Request)
}

// looksOn reports whether its first stage has ids left. A release looks at those that an earlier leader has done.
func (s *sweep) looksOn() bool {
	return s.looked < s.done || jobspec.Withdraws(s.Request) && s.looked < len(s.Request.Ids)
}

// setSomeAside does a slice of the first stage, and reports whether it has saved anything.
func (l *Lobby) setSomeAside(s *sweep) (saved bool) {
	early := &rows.Swept{}
	for work := 0; work < asidePerSlice && s.looksOn() && len(s.busy) == 0; {
		id := s.idAt(s.looked)
		a := l.arrays[id]
		if a == nil {
			work += l.withdraw(s, id, early)
			s.looked, s.place = s.looked+1, 0 // It may be an array that has ended since the last slice.
			continue
		}
		if s.place == 0 && !l.mayGoByTasks(s, a, early) {
			work += changeWork * int(a.row.Tasks)
			continue
		}
		for ; work < asidePerSlice && s.place < int(a.row.Tasks); s.place++ {
			work += l.withdrawTask(s, jobspec.TaskID(id, int(a.row.Tasks)-1-s.place), early)
		}
		if s.place == int(a.row.Tasks) {
			s.looked, s.place = s.looked+1, 0
		}
	}
	if len(early.Early) > 0 {
		l.saveSlice(s, early)
	}
	return len(early.Early) > 0
}

// mayGoByTasks reports whether an array's tasks are to be set aside now. If not, it has dealt with the array, or has the sweep wait for it.
func (l *Lobby) mayGoByTasks(s *sweep, a *array, early *rows.Swept) bool {
	switch id := a.row.Id; {
	case !jobspec.Withdraws(s.Request):
		return true
	case len(a.row.Chores) > 0:
		s.busy = append(s.busy, a)
		return false
	case s.Request.OnlyQueued, !s.mayChange(l.outlineOf(a).User): // It will be refused.
	case l.letsOthersIn(s, id):
		l.changeEarly(s, id, early)
	default:
		return true
	}
	s.looked++
	return false
}

// withdrawTask is withdraw for an array that the sweep may change. Most tasks then need no look at their rows.
func (l *Lobby) withdrawTask(s *sweep, id uint64, early *rows.Swept) (work int) {
	if jobspec.Withdraws(s.Request) && !l.letsOthersIn(s, id) && l.setAside(s, id) {
		s.torn = true
		return 1
	}
	return l.withdraw(s, id, early)
}

// withdraw sets a job or a task aside, and returns how much work that was. It changes one at once if that affects others by more than its place.
func (l *Lobby) withdraw(s *sweep, id uint64, early *rows.Swept) (work int) {
	job, ok := l.changeable(id)
	switch {
	case !ok || !s.mayChange(job.User) || !s.Request.Cancel && job.Begun:
		return 1
	case !jobspec.Withdraws(s.Request):
		if job.Ticket.GetReleasedIn() == s.Mark {
			l.setAside(s, id)
		}
		return 1
	}
	a := l.arrays[job.Ticket.GetArray()]
	if leavesSeat := a != nil && a.row.Throttle > 0 && a.row.Id != s.idAt(s.looked); leavesSeat || l.letsOthersIn(s, id) || !l.setAside(s, id) {
		l.changeEarly(s, id, early)
		return changeWork
	}
	s.torn = s.torn || Open(job.Ticket)
	return 1
}

// letsOthersIn reports whether a sweep would end a job or an array for which others of this scheduler wait, and not end those.
func (l *Lobby) letsOthersIn(s *sweep, id uint64) bool {
	w := l.watches[id]
	return s.Request.Cancel && w != nil && slices.ContainsFunc(w.dependents, func(other uint64) bool {
		if a := l.arrays[other]; a != nil {
			return !s.names(other, l.outlineOf(a).User)
		}
		job, waits := l.changeable(other)
		return waits && !s.covers(other, job)
	})
}

func (l *Lobby) setAside(s *sweep, id uint64) bool {
	ok := l.host.SetAside(id)
	if ok {
		s.aside = append(s.aside, id)
	}
	return ok
}

// changeEarly makes a change ahead of its turn. A refusal is left for that.
func (l *Lobby) changeEarly(s *sweep, id uint64, early *rows.Swept) {
	if l.sweepOne(s, id) == nil {
		s.torn, early.Early = true, append(early.Early, id)
	}
}

// cancelledEarly reports whether a sweep has cancelled a task already. A second cancel would stop the copy of its results.
func (ss *sweeps) cancelledEarly(id uint64) bool {
	return slices.ContainsFunc(ss.line, func(s *sweep) bool { return s.Request.Cancel && s.early[id] })
}

// keepAside comes before the release of a job. If a sweep is making that aside, it returns its mark, and the job joins the queue with the rest.
func (l *Lobby) keepAside(id uint64, job Job) (mark uint64) {
	for _, s := range l.sweeps.line {
		if s.unseen && s.begun && s.stage != bringingBack && !jobspec.Withdraws(s.Request) && !Open(job.Ticket) && s.covers(id, job) {
			l.setAside(s, id)
			return s.Mark
		}
	}
	return 0
}

// bringSomeBack does a slice of the last stage. After a cancel or a hold, only a job that was refused has a place to go back to.
func (l *Lobby) bringSomeBack(s *sweep) {
	n := min(len(s.aside), asidePerSlice)
	for _, id := range s.aside[:n] {
		l.host.BringBack(id)
	}
	s.aside, s.torn = s.aside[n:], s.torn || n > 0 && s.tears()
}
