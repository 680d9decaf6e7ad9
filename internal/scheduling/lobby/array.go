package lobby

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// An array is one with live tasks, or a finished one that has been read back.
type array struct {
	row *rows.LobbyArray
	// spec is nil until it is needed.
	spec *tuttiv1.JobSpec
	// inside counts the tasks that have been let in.
	inside int32
	// No task before the place next could be let in.
	next   int
	refill timers.Timer
	// indices and afterOf are for the tasks that are being created, and waiters wait for the last chore.
	indices []uint32
	afterOf func(index uint32) []*tuttiv1.Dependency
	waiters []func()
	// described spares a walk of the tasks for each question. Any change drops it.
	described *tuttiv1.Job
	// underway has the tasks that it found promised or running, and waiting says that it found others unfinished.
	underway []uint64
	waiting  bool
	// taskWeight is zero until it is needed.
	taskWeight int
}

// createArray gives the array the ticket's dependencies, and each task its hold.
func (l *Lobby) createArray(id uint64, spec *tuttiv1.JobSpec, ticket *rows.Ticket) {
	indices, _ := jobspec.Indices(spec.Array.Indices) // the spec has been checked
	a := &array{spec: spec, row: &rows.LobbyArray{
		Id: id, Tasks: int32(len(indices)), Throttle: spec.Array.Throttle, Submitted: int64(l.env.Now()),
		After: ticket.After, Over: newTally(), User: spec.User, Name: new(spec.Name), Weight: int64(l.arrayWeight(spec)),
	}}
	if jobspec.Singleton(spec) {
		a.row.Throttle = 1 // Its tasks have one name.
	}
	l.arrays[id] = a
	l.countArray(a, 1)
	l.env.Put(core.NumberKey(specTable, id), l.Scripts.Stow(id, spec))
	l.publishArray(a, &tuttiv1.JobEvent{Event: jobspec.EventSubmitted, Time: l.env.Now().Seconds()})
	l.host.SkipTo(id/core.MaxGroups + uint64(len(indices)))
	l.assign(a, &rows.Chore{Kind: rows.Chore_KIND_CREATE, Change: &rows.Change{Hold: &ticket.Hold}})
}

func (l *Lobby) save(a *array) {
	a.described = nil
	l.env.Put(core.NumberKey(arrayTable, a.row.Id), a.row)
}

// Redate is called with a job's array, if any, and its submit time, when that has been put back with the clock.
// Tasks that are still to be made take it.
func (l *Lobby) Redate(array uint64, submitted core.Time) {
	if a := l.arrays[array]; a != nil && a.row.Submitted > int64(submitted) {
		a.row.Submitted = int64(submitted)
		l.save(a)
	}
}

// Changed is called with a job's ticket, which may be nil, whenever what
// [Host.Live] says of the job changes.
func (l *Lobby) Changed(t *rows.Ticket) {
	if t == nil {
		return
	}
	if a := l.arrays[t.Array]; a != nil {
		a.described = nil
	}
}

func (a *array) full() bool { return a.row.Throttle > 0 && a.inside >= a.row.Throttle }

// seat lets in a task that is not inside, if it can, and marks its new ticket to match.
func (a *array) seat(t *rows.Ticket) {
	switch {
	case a.detains(t), len(t.After) > 0:
		t.Outside = tuttiv1.Cause_CAUSE_DEPENDENCY
	case t.Hold != 0 || a.full():
		t.Outside = tuttiv1.Cause_CAUSE_THROTTLE
	default:
		t.Outside = 0
		a.inside++
	}
}

// reseat seats a task afresh. One that may be running stays inside.
func (l *Lobby) reseat(a *array, id uint64, job Job) {
	t := revised(job.Ticket)
	switch {
	case job.Begun:
	case seated(t) && t.Hold != 0 && (job.Fenced || a.row.Throttle > 0 && l.lingersInSeat(id)):
		t.Outside = heldInSeat
	default:
		if seated(t) {
			a.inside--
		}
		a.seat(t)
	}
	if t.Outside != 0 && t.Hold == 0 && len(t.After) == 0 {
		a.next = min(a.next, int((id-a.row.Id)/core.MaxGroups)-1)
	}
	l.host.SetTicket(id, t)
}

// fill lets in as many tasks as the throttle allows, lowest index first. A chore puts that off until its end.
func (l *Lobby) fill(a *array) {
	until, last := a.inside+tasksPerSlice, a.next+4*tasksPerSlice
	for ; len(a.row.Chores) == 0 && !a.full() && a.next < int(a.row.Tasks); a.next++ {
		if a.inside == until || a.next == last {
			l.timers.Set(&a.refill, l.env.Now().Add(endsPause), func() { l.fill(a) })
			return
		}
		l.letInNext(a)
	}
}

func (l *Lobby) letInNext(a *array) {
	id := jobspec.TaskID(a.row.Id, a.next)
	if job, ok := l.changeable(id); ok && job.Ticket.Outside != 0 && job.Ticket.Hold == 0 && len(job.Ticket.After) == 0 && !a.detains(job.Ticket) {
		l.reseat(a, id, job)
	}
}

// fillBefore gives the seats that have come free during a chore to the tasks before a place. The
// chore's next slice would otherwise have them.
func (l *Lobby) fillBefore(a *array, place int) {
	for ; a.row.Throttle > 0 && !a.full() && a.next < place; a.next++ {
		l.letInNext(a)
	}
}

// fillSoon waits for the end of the batch, by when the other tasks may be cancelled too.
func (l *Lobby) fillSoon(a *array) { l.timers.Set(&a.refill, l.env.Now(), func() { l.fill(a) }) }

func (l *Lobby) liveTasks(a *array) iter.Seq2[uint64, Job] {
	return func(yield func(uint64, Job) bool) {
		for place := range int(a.row.Tasks) {
			id := jobspec.TaskID(a.row.Id, place)
			if job, live := l.host.Live(id); live && !yield(id, job) {
				return
			}
		}
	}
}

func (l *Lobby) taskEnded(a *array, job Job) {
	if seated(job.Ticket) {
		a.inside--
	}
	add(a.row.Over, job)
	if finished(a.row.Over) < a.row.Tasks {
		l.save(a)
		l.fillSoon(a)
		return
	}
	l.timers.Stop(&a.refill)
	a.row.Chores = nil
	delete(l.arrays, a.row.Id)
	l.countArray(a, -1)
	l.env.Delete(core.NumberKey(arrayTable, a.row.Id))
	l.env.Put(core.NumberKey(finishedTable, a.row.Id), a.row)
	over := a.row.Over
	l.publishArray(a, &tuttiv1.JobEvent{Event: jobspec.Word(worst(over)), Time: core.Time(over.Ended).Seconds(), ExitCode: over.ExitCode, Reason: inWords(over)})
	l.tellEnd(a.row.Id, worst(over))
}

func (l *Lobby) cancelArray(a *array, reason string, forDependency bool) {
	covers := func(c *rows.Chore) bool {
		return c.Kind == rows.Chore_KIND_CANCEL && (forDependency || !c.ForDependency)
	}
	if l.arrays[a.row.Id] == a && !slices.ContainsFunc(a.row.Chores, covers) {
		l.assign(a, &rows.Chore{Kind: rows.Chore_KIND_CANCEL, Reason: reason, ForDependency: forDependency})
	}
}

// find returns an array, finished or not, or nil.
func (l *Lobby) find(id uint64) *array {
	if a := l.arrays[id]; a != nil {
		return a
	}
	if row := (&rows.LobbyArray{}); l.env.Get(core.NumberKey(finishedTable, id), row) {
		return &array{row: row}
	}
	return nil
}

func (l *Lobby) specOf(a *array) *tuttiv1.JobSpec {
	if a.spec == nil {
		a.spec = l.Scripts.Fill(a.row.Id, l.outlineOf(a))
	}
	return a.spec
}

// outlineOf is specOf, but perhaps with only stubs of the scripts, which can take a millisecond each to unpack.
func (l *Lobby) outlineOf(a *array) *tuttiv1.JobSpec {
	if a.spec != nil {
		return a.spec
	}
	spec := &tuttiv1.JobSpec{}
	l.env.Get(core.NumberKey(specTable, a.row.Id), spec)
	return spec
}

func (l *Lobby) saveSpec(a *array) {
	l.env.Put(core.NumberKey(specTable, a.row.Id), l.Scripts.Stubbed(a.row.Id, a.spec))
}

// WithScripts returns a job's spec, with its array's scripts if it is a task.
func (l *Lobby) WithScripts(spec *tuttiv1.JobSpec, array uint64) *tuttiv1.JobSpec {
	if array != 0 {
		spec = proto.CloneOf(spec)
		for i, piece := range like(l.specOf(l.find(array)), spec).Pieces {
			spec.Pieces[i].Script = piece.Script
		}
	}
	return spec
}

// like returns an array's spec, with the choice that was made for one of its tasks.
func like(array, task *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	if !jobspec.HasChoice(array.Pieces) {
		return array
	}
	return jobspec.Chosen(array, task.Pieces)
}

// Task is jobspec.Task for a live job that may belong to an array.
func (l *Lobby) Task(spec *tuttiv1.JobSpec, t *rows.Ticket, piece int) *wire.Task {
	if t.GetArray() == 0 {
		return markPreemptible(jobspec.Task(spec, piece), spec, t)
	}
	task := jobspec.Task(like(l.specOf(l.arrays[t.Array]), spec), piece)
	// A task's limit may have been changed by itself.
	limit, runtime := jobspec.Times(spec, piece)
	task.Limit, task.Runtime = int64(limit), int64(runtime)
	for i := range task.Limits {
		limit, _ := jobspec.Times(spec, i)
		task.Limits[i] = int64(limit)
	}
	task.ArrayId, task.ArrayIndex = t.Array, t.Index
	return markPreemptible(task, spec, t)
}
