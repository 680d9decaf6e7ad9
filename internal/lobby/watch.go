package lobby

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/core"
	"tutti/internal/jobspec"
	"tutti/internal/wire"
)

// A batch passes on about endsPerBatch ends, so that the fall of a long chain does
// not keep the scheduler from its other work. The rest follow after endsPause.
const (
	endsPerBatch = 1000
	endsPause    = time.Millisecond
)

// A watch lists who awaits one job's end. Any of them may have lost interest.
type watch struct {
	// dependents are jobs and arrays of this scheduler.
	dependents []uint64
	// groups are neighbours.
	groups []int
}

// toward returns the neighbour that leads to another group.
func (l *Lobby) toward(group int) int {
	if l.group == core.ParentGroup {
		return group
	}
	return core.ParentGroup
}

// outcome returns the state of a job or array, if it is this scheduler's and has
// ended for good. An id that was never given out has ended in no state.
func (l *Lobby) outcome(id uint64) (state tuttiv1.State, over bool) {
	if _, live := l.host.Live(id); live || l.arrays[id] != nil || core.GroupOf(id) != l.group {
		return 0, false
	}
	if job := l.host.Archived(id); job != nil {
		return job.State, true
	}
	if a := l.find(id); a != nil {
		return worst(a.row.Over), true
	}
	l.confirmLead(id)
	return 0, true
}

// unmet leaves out the dependencies that this scheduler knows to be met.
func (l *Lobby) unmet(after []*tuttiv1.Dependency) []*tuttiv1.Dependency {
	return slices.DeleteFunc(slices.Clone(after), func(d *tuttiv1.Dependency) bool {
		state, over := l.outcome(d.Job)
		return over && meets(state, d)
	})
}

func (l *Lobby) awaitAll(dependent uint64, after []*tuttiv1.Dependency) {
	for _, d := range after {
		w := l.watchFor(d.Job)
		w.dependents = append(w.dependents, dependent)
	}
}

// watchFor returns a job's watch. If that is new, it sees to it that the end is heard of.
func (l *Lobby) watchFor(id uint64) *watch {
	if w := l.watches[id]; w != nil {
		return w
	}
	w := &watch{}
	l.watches[id] = w
	if owner := core.GroupOf(id); owner != l.group {
		l.host.Tell(l.toward(owner), &wire.Word{Awaits: []uint64{id}})
	} else if state, over := l.outcome(id); over {
		l.ended(id, state)
	}
	return w
}

// Connected asks a neighbour again about every job that is awaited from its side.
func (l *Lobby) Connected(neighbour int) {
	awaits := slices.DeleteFunc(slices.Sorted(maps.Keys(l.watches)), func(id uint64) bool {
		return core.GroupOf(id) == l.group || l.toward(core.GroupOf(id)) != neighbour
	})
	if len(awaits) > 0 {
		l.host.Tell(neighbour, &wire.Word{Awaits: awaits})
	}
}

// Receive takes a neighbour's word.
func (l *Lobby) Receive(neighbour int, word *wire.Word) {
	for _, id := range word.Awaits {
		if w := l.watchFor(id); !slices.Contains(w.groups, neighbour) {
			w.groups = append(w.groups, neighbour)
		}
	}
	if end := word.End; end != nil {
		l.ended(end.Job, end.State)
	}
	if word.Probe != nil {
		l.probed(word.Probe)
	}
}

// ended has an end passed on, if anyone awaits it.
func (l *Lobby) ended(id uint64, state tuttiv1.State) {
	if l.watches[id] == nil {
		return
	}
	if l.ends = append(l.ends, &wire.Word_End{Job: id, State: state}); len(l.ends) == 1 {
		l.timers.Set(&l.drain, l.env.Now(), l.passOnEnds)
	}
}

// passOnEnds may stop early, because a new leader finds the same ends in the archives.
func (l *Lobby) passOnEnds() {
	for done := 0; len(l.ends) > 0 && done < endsPerBatch; l.ends = l.ends[1:] {
		end := l.ends[0]
		w := l.watches[end.Job]
		if w == nil {
			continue
		}
		delete(l.watches, end.Job)
		for _, group := range w.groups {
			l.host.Tell(group, &wire.Word{End: end})
		}
		for _, id := range w.dependents {
			l.settle(id, end)
		}
		done += len(w.groups) + len(w.dependents)
	}
	if len(l.ends) > 0 {
		l.timers.Set(&l.drain, l.env.Now().Add(endsPause), l.passOnEnds)
	}
}

// settle applies an end to a job or array that may depend on it.
func (l *Lobby) settle(id uint64, end *wire.Word_End) {
	if a := l.arrays[id]; a != nil {
		l.settleArray(a, end)
		return
	}
	job, _ := l.host.Live(id)
	switch rest, failure := cross(job.Ticket.GetAfter(), end); {
	case failure != "":
		l.host.Cancel(id, failure)
	case len(rest) < len(job.Ticket.GetAfter()):
		t := revised(job.Ticket)
		t.After = rest
		l.host.SetTicket(id, t)
	}
}

func (l *Lobby) settleArray(a *array, end *wire.Word_End) {
	switch rest, failure := cross(a.row.After, end); {
	case failure != "":
		l.cancelArray(a, failure)
	case len(rest) < len(a.row.After):
		a.row.After = rest
		if l.save(a); len(rest) == 0 {
			for id, job := range l.liveTasks(a) {
				l.reseat(a, id, job)
			}
		}
	}
}

// cross returns the dependencies that an end leaves unmet, or says why one never can be.
func cross(after []*tuttiv1.Dependency, end *wire.Word_End) (rest []*tuttiv1.Dependency, failure string) {
	for _, d := range after {
		switch {
		case d.Job != end.Job:
			rest = append(rest, d)
		case !meets(end.State, d):
			return nil, whyCancelled(d, end.State)
		}
	}
	return rest, ""
}

// meets is false for an id that was never given out, such as one that a restore skipped.
func meets(state tuttiv1.State, d *tuttiv1.Dependency) bool {
	return state != 0 && jobspec.Meets(state, d.Kind)
}

// whyCancelled explains an end that does not meet a dependency.
func whyCancelled(d *tuttiv1.Dependency, state tuttiv1.State) string {
	if state == 0 {
		return fmt.Sprintf("cancelled: it needed %s, and there is no such job", jobspec.FormatAfter(d))
	}
	return fmt.Sprintf("cancelled: it needed %s, and that job ended as %s", jobspec.FormatAfter(d), jobspec.Word(state))
}
