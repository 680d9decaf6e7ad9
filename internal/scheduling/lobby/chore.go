package lobby

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// A chore is something to do to every task of an array. A request of a few bytes can stand
// for 20,000 jobs, so a large array's chores are done a slice in each batch. They are saved with
// the array, and the next leader goes on with them, so each still happens whole or not at all.
const (
	tasksPerSlice = 256
	// At most slicesUnsaved wait for the disk, since a go that comes next waits behind them.
	slicesUnsaved = 4
)

// chores is the line of arrays that have some.
type chores struct {
	line []*array
	// called is set while a call of work is on its way.
	called  bool
	unsaved int
	// sweptLast is set if the last slice was a sweep's.
	sweptLast bool
}

// assign gives an array a chore, after any that it has.
func (l *Lobby) assign(a *array, chore *rows.Chore) {
	a.row.Chores = append(a.row.Chores, chore)
	l.save(a)
	switch {
	case len(a.row.Chores) > 1:
	case a.row.Tasks <= tasksPerSlice:
		l.doSlice(a)
	default:
		l.lineUp(a)
	}
}

func (l *Lobby) lineUp(a *array) {
	l.chores.line = append(l.chores.line, a)
	l.workSoon()
}

func (l *Lobby) workSoon() {
	if c := &l.chores; (len(c.line) > 0 || l.sweeps.next() != nil) && c.unsaved < slicesUnsaved && !c.called {
		c.called = true
		l.env.Background(func() {}, l.work)
	}
}

// work does one slice. Whatever passes wait for goes first. Otherwise sweeps and chores take turns, and so do users.
func (l *Lobby) work() {
	c, s := &l.chores, l.sweeps.next()
	c.called = false
	switch i := slices.IndexFunc(c.line, func(a *array) bool { return a.has(rows.Chore_KIND_RESEAT) }); {
	case i >= 0:
		l.workOn(c.line[i])
	case s != nil && (s.torn || !c.sweptLast || len(c.line) == 0):
		c.sweptLast = true
		l.sweepOn(s)
	case len(c.line) > 0:
		c.sweptLast = false
		a := c.line[0]
		c.line = toTheBack(c.line, a.row.User, func(a *array) string { return a.row.User })
		l.workOn(a)
	}
	l.workSoon()
}

// countSlice follows one that has changed a row.
func (l *Lobby) countSlice() {
	l.chores.unsaved++
	l.env.WhenSaved(func() {
		l.chores.unsaved--
		l.workSoon()
	})
}

// workOn does a slice for an array in the line.
func (l *Lobby) workOn(a *array) {
	if len(a.row.Chores) > 0 {
		l.doSlice(a)
		l.countSlice()
	}
	if len(a.row.Chores) == 0 {
		l.chores.line = slices.DeleteFunc(l.chores.line, func(other *array) bool { return other == a })
		waiters := a.waiters
		a.waiters, a.indices, a.afterOf = nil, nil, nil
		for _, done := range waiters {
			done()
		}
	}
}

// doSlice goes on with an array's first chore. The array's end drops all its chores.
func (l *Lobby) doSlice(a *array) {
	chore := a.row.Chores[0]
	l.save(a)
	if chore.Kind != rows.Chore_KIND_CANCEL {
		l.fillBefore(a, int(chore.Done))
	}
	do := l.doer(a, chore)
	for end := min(chore.Done+tasksPerSlice, a.row.Tasks); chore.Done < end; chore.Done++ {
		do(int(chore.Done))
	}
	if chore.Done == a.row.Tasks && len(a.row.Chores) > 0 {
		a.row.Chores = a.row.Chores[1:]
		l.fill(a)
	}
}

// doer returns what does a chore's nth step.
func (l *Lobby) doer(a *array, chore *rows.Chore) func(n int) {
	if chore.Kind == rows.Chore_KIND_CREATE {
		return l.creator(a, chore)
	}
	return func(place int) {
		if chore.Kind == rows.Chore_KIND_CANCEL {
			// The last go first, so that none starts on the nodes of an earlier one.
			place = int(a.row.Tasks) - 1 - place
		}
		id := jobspec.TaskID(a.row.Id, place)
		switch job, ok := l.changeable(id); {
		case job.AwaitsResults && chore.Kind == rows.Chore_KIND_CANCEL && !chore.ForDependency && !l.sweeps.cancelledEarly(id):
			l.CancelFinished(id, chore.Reason)
		case !ok, chore.ForDependency && job.Ticket.Detached:
		case chore.Kind == rows.Chore_KIND_CANCEL:
			l.host.Cancel(id, chore.Reason)
		case chore.Kind == rows.Chore_KIND_SIGNAL:
			l.signalTask(id, job, chore.Signalling)
		case chore.Kind == rows.Chore_KIND_RESEAT:
			if job.Ticket.Outside != 0 {
				l.reseat(a, id, job)
			}
		default:
			l.change(id, chore.Change)
		}
	}
}

func (l *Lobby) creator(a *array, chore *rows.Chore) func(place int) {
	if a.indices == nil {
		a.indices, _ = jobspec.Indices(l.specOf(a).Array.Indices) // the spec has been checked
		a.afterOf = l.counterparts(l.specOf(a))
	}
	task := jobspec.TaskSpec(l.specOf(a))
	return func(place int) {
		t := &rows.Ticket{Array: a.row.Id, Index: a.indices[place], Hold: chore.Change.GetHold(), KeepWaiting: task.KeepWaiting}
		t.After = a.afterOf(t.Index)
		if a.has(rows.Chore_KIND_RESEAT) {
			// It must not pass the earlier tasks, which are still outside.
			t.Outside = tuttiv1.Cause_CAUSE_DEPENDENCY
		} else {
			a.seat(t)
		}
		l.host.Create(jobspec.TaskID(a.row.Id, place), task, t, core.Time(a.row.Submitted))
		l.awaitAll(jobspec.TaskID(a.row.Id, place), t.After)
	}
}

// Busy reports whether an id is that of an array with chores. If so, again is called once it has none.
func (l *Lobby) Busy(id uint64, again func()) bool {
	a := l.arrays[id]
	if a == nil || len(a.row.Chores) == 0 {
		return false
	}
	a.waiters = append(a.waiters, again)
	return true
}

func (a *array) has(kind rows.Chore_Kind) bool {
	return slices.ContainsFunc(a.row.Chores, func(c *rows.Chore) bool { return c.Kind == kind })
}

// unborn counts the tasks that have ids, and have yet to be created.
func (a *array) unborn() int {
	if !a.has(rows.Chore_KIND_CREATE) {
		return 0
	}
	return int(a.row.Tasks - a.row.Chores[0].Done)
}

// isUnborn reports whether one of this scheduler's ids is that of such a task.
func (l *Lobby) isUnborn(id uint64) bool {
	return slices.ContainsFunc(l.chores.line, func(a *array) bool {
		tasks := int(a.row.Tasks)
		return jobspec.TaskID(a.row.Id, tasks-a.unborn()) <= id && id < jobspec.TaskID(a.row.Id, tasks)
	})
}

// unfinished counts a user's jobs for the site's limit.
func (l *Lobby) unfinished(user string) int {
	count := l.host.Unfinished(user)
	for _, a := range l.chores.line {
		if l.specOf(a).User == user {
			count += a.unborn()
		}
	}
	return count
}
