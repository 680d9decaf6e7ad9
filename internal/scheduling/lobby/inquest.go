package lobby

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// An inquest is a question to the others from a scheduler that was restored: for which of its jobs have theirs ceased to wait?
// One that was restored too answers only once it has learned which of those have started.
// Each leader asks it, as long as it begins with a job that the restore holds.
type inquest struct {
	// silent has the groups that have yet to answer.
	silent []int
	timer  timers.Timer
	// oldest is the lowest id of the held jobs and their arrays.
	oldest uint64
	// answering has the groups for whose questions the history is being read.
	answering []int
}

func (l *Lobby) startInquest() {
	for _, id := range l.host.LiveIDs() {
		if job, _ := l.host.Live(id); job.Ticket.GetRestored() == heldAfterRestore {
			l.inquest.silent, l.inquest.oldest = l.otherLobbies(), cmp.Or(job.Ticket.GetArray(), id)
			if l.group == core.ParentGroup { // A cluster starts nothing until it knows, but workflows may use different ones.
				l.inquest.silent = append(l.inquest.silent, l.group)
			}
			return
		}
	}
}

// inquires reports whether more of the jobs that a restore holds may yet be set apart, once the others have answered.
func (l *Lobby) inquires() bool {
	return len(l.inquest.silent) > 0 || l.bygones.seen != nil || l.setback.unheld != 0
}

func (l *Lobby) inquestUnfinished() error {
	whom := "the other schedulers"
	if len(l.inquest.silent) > 0 && l.inquest.silent[0] != l.group {
		whom = l.site.GroupName(l.inquest.silent[0])
	}
	return connect.Errorf(connect.CodeUnavailable, "%s has yet to hear from %s which of its jobs have ended since the backup: try again, or release them by their ids",
		l.site.GroupName(l.group), whom)
}

// checkOnlyRestored refuses a job that has been set apart or held in another way, since it was listed as one that a restore holds.
func (l *Lobby) checkOnlyRestored(named uint64) error {
	for _, id := range l.targets(named) {
		job, _ := l.host.Live(id)
		t := revised(job.Ticket)
		if t.Hold = holdOn(t); t.Hold != 0 && t.Hold != heldAfterRestore {
			_, reason := why(t)
			return connect.Errorf(connect.CodeFailedPrecondition, "job %d is not released with the others: %s", id, reason)
		}
	}
	return nil
}

// askOfMet follows the opening of any session.
func (l *Lobby) askOfMet() {
	l.inquest.silent = slices.DeleteFunc(l.inquest.silent, func(group int) bool { return group == l.group && !l.mayYetShowMet(group) })
	for _, group := range l.inquest.silent {
		question := &wire.JobNews_Naming{From: int32(l.group), To: int32(group), Restored: true, Jobs: []uint64{l.inquest.oldest}}
		if group != l.group {
			l.host.Tell(l.toward(group), &wire.JobNews{Naming: question})
		}
		l.timers.Set(&l.inquest.timer, l.env.Now().Add(namingGap), l.askOfMet)
	}
}

// hearOfMet answers that question, or takes its answer.
func (l *Lobby) hearOfMet(m *wire.JobNews_Naming) {
	from := int(m.From)
	if l.hearBygones(m) {
		return
	} else if m.Answered {
		l.inquest.silent = slices.DeleteFunc(l.inquest.silent, func(group int) bool { return group == from })
		l.noteMet(m.Met, false)
		return
	}
	if len(m.Jobs) == 0 || slices.Contains(l.inquest.answering, from) || l.mayYetShowMet(from) {
		return // The question will be repeated.
	}
	l.inquest.answering = append(l.inquest.answering, from)
	found := &metSet{group: from, oldest: m.Jobs[0], seen: map[bygone]bool{}}
	l.addMetByLive(found)
	l.addMetByFinished(found, 0, func(err error) {
		l.inquest.answering = slices.DeleteFunc(l.inquest.answering, func(group int) bool { return group == from })
		if err == nil {
			l.host.Tell(l.toward(from), &wire.JobNews{Naming: &wire.JobNews_Naming{From: m.To, To: m.From, Restored: true, Answered: true, Met: found.met}})
		}
	})
}

// mayYetShowMet reports whether a job waits for one of a group's, and may turn out to have started since the backup.
func (l *Lobby) mayYetShowMet(group int) bool {
	if l.bygones.seen != nil || slices.ContainsFunc(l.bygones.abroad, func(d *tuttiv1.Dependency) bool { return core.GroupOf(d.Job) == group }) {
		return true
	} else if !l.host.Searches() {
		return false
	}
	for id := range l.watches { //nolint:gocritic // any will do
		if core.GroupOf(id) == group {
			return true
		}
	}
	return false
}

// A metSet collects the dependencies that have been met on one group's jobs, from the oldest that it asks about.
type metSet struct {
	group  int
	oldest uint64
	seen   map[bygone]bool
	met    []*tuttiv1.Dependency
}

func (s *metSet) add(after ...*tuttiv1.Dependency) {
	for _, d := range after {
		if gone := (bygone{id: d.Job, kind: d.Kind}); d.Job >= s.oldest && core.GroupOf(d.Job) == s.group && !s.seen[gone] {
			s.met, s.seen[gone] = append(s.met, &tuttiv1.Dependency{Job: d.Job, Kind: d.Kind}), true
		}
	}
}

// addMetByFinished reads the history from an id on, a slice at a time and off the loop. A job that has started had met all of its dependencies.
func (l *Lobby) addMetByFinished(found *metSet, from uint64, done func(error)) {
	var next uint64
	var err error
	l.env.Browse(func(archive core.Archive) {
		tasks := map[uint64][]uint32{}
		next, err = l.History.Older(archive, core.Never, from, func(s *tuttiv1.Summary, row []byte) (bool, error) {
			if s.Start == 0 {
				return true, nil
			}
			facts, err := l.records.Decode(row)
			if found.add(facts.Spec.GetAfter()...); facts.Array != 0 {
				tasks[facts.Array] = append(tasks[facts.Array], s.ArrayIndex)
			}
			return true, err
		})
		for _, array := range slices.Sorted(maps.Keys(tasks)) {
			spec := &tuttiv1.JobSpec{}
			err = cmp.Or(err, archive.Find(core.NumberKey(specTable, array), func(value []byte) error { return proto.Unmarshal(value, spec) }))
			found.add(waitedForAsAWhole(spec)...)
			counterparts := jobspec.Counterparts(spec)
			for _, index := range tasks[array] {
				found.add(counterparts(index)...)
			}
		}
	}, func() {
		if err != nil || next == 0 {
			done(err)
		} else {
			l.addMetByFinished(found, next, done)
		}
	})
}

// waitedForAsAWhole returns those of an array's dependencies that all of its tasks share.
func waitedForAsAWhole(spec *tuttiv1.JobSpec) []*tuttiv1.Dependency {
	return slices.DeleteFunc(slices.Clone(spec.After), func(d *tuttiv1.Dependency) bool { return jobspec.TaskByTask(spec, d) })
}

// addMetByLive adds those of the live jobs, tasks and arrays that wait for nothing any more.
func (l *Lobby) addMetByLive(found *metSet) {
	for _, id := range slices.Sorted(maps.Keys(l.names)) {
		if job, ok := l.changeable(id); ok && len(job.Ticket.GetAfter()) == 0 {
			found.add(l.names[id]...)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.arrays)) {
		if a := l.arrays[id]; len(a.row.After) == 0 {
			found.add(l.metBy(a)...)
		}
	}
}

// metBy does that for an array that no longer waits as a whole, and for any group.
func (l *Lobby) metBy(a *array) []*tuttiv1.Dependency {
	spec := l.outlineOf(a)
	met := waitedForAsAWhole(spec)
	if len(met) == len(spec.After) {
		return met
	}
	counterparts := jobspec.Counterparts(spec)
	for place := range int(a.row.Tasks) {
		if task, ok := l.changeable(jobspec.TaskID(a.row.Id, place)); ok && len(task.Ticket.GetAfter()) == 0 && task.Ticket.GetAsked() == nil {
			met = append(met, counterparts(task.Ticket.GetIndex())...)
		}
	}
	return met
}
