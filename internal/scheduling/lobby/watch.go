package lobby

import (
	"cmp"
	"maps"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A watch lists who awaits one job's end. Any of them may have lost interest.
type watch struct {
	// dependents are jobs and arrays of this scheduler.
	dependents []uint64
	// No dependent has fewer unmet dependencies than fewest.
	fewest int
	// groups are neighbours.
	groups []int
	// end is set once the job has ended. The watch goes when all have been told.
	end *wire.JobNews_End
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
	if _, live := l.host.Live(id); live || l.arrays[id] != nil || core.GroupOf(id) != l.group || l.isUnborn(id) || l.host.Seeks(id) || l.fencesEnd(id) {
		return 0, false
	}
	if job := l.host.Archived(id); job != nil && jobspec.IsLost(job) {
		return 0, true
	} else if job != nil {
		return job.State, true
	}
	if a := l.find(id); a != nil {
		return worst(a.row.Over), true
	}
	if job := l.History.Expired(id); job != nil {
		return job.State, true
	}
	l.confirmLeadership(id)
	return 0, true
}

// unmet leaves out the dependencies that this scheduler knows to be met.
func (l *Lobby) unmet(after []*tuttiv1.Dependency) []*tuttiv1.Dependency {
	return slices.DeleteFunc(slices.Clone(after), func(d *tuttiv1.Dependency) bool {
		if end, told := l.told[d.Job]; told {
			return meets(end.GetState(), d)
		}
		state, over := l.outcome(d.Job)
		return over && meets(state, d)
	})
}

func (l *Lobby) awaitAll(dependent uint64, after []*tuttiv1.Dependency) {
	for _, d := range after {
		w := l.watchFor(d.Job)
		w.dependents, w.fewest = append(w.dependents, dependent), min(cmp.Or(w.fewest, len(after)), len(after))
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
		l.host.Tell(l.toward(owner), &wire.JobNews{Awaits: []uint64{id}})
	} else if state, over := l.outcome(id); over {
		l.ended(id, state)
	}
	return w
}

// Connected asks a neighbour again about every job that is awaited from its side.
func (l *Lobby) Connected(neighbour int) {
	all := union(slices.Collect(maps.Keys(l.watches)), slices.Collect(maps.Keys(l.shelved)))
	awaits := slices.DeleteFunc(all, func(id uint64) bool {
		return core.GroupOf(id) == l.group || l.toward(core.GroupOf(id)) != neighbour
	})
	if len(awaits) > 0 {
		l.host.Tell(neighbour, &wire.JobNews{Awaits: awaits})
	}
	l.askOfMet()
	if l.group == core.ParentGroup { // A child's go with its inventory.
		l.compareMarks(neighbour)
	}
}

// Receive takes a neighbour's news.
func (l *Lobby) Receive(neighbour int, news *wire.JobNews) {
	l.hearMarks(neighbour, news)
	for _, id := range news.Awaits {
		if w := l.watchFor(id); !slices.Contains(w.groups, neighbour) {
			w.groups = append(w.groups, neighbour)
		}
	}
	if end := news.End; end != nil {
		l.passOn(end)
	}
	if news.Midway != nil {
		l.heedParent(*news.Midway)
	}
	if news.Probe != nil {
		l.probed(news.Probe)
	}
	if news.Cancel != nil {
		l.hearOfCancel(news.Cancel)
	}
	if news.Naming != nil {
		l.hearNaming(news.Naming)
	}
}
