package lobby

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// A Registrar is the Host of singletons. They all go to the parent, so that two cannot miss each other.
type Registrar interface {
	// Register adds an array to those that Namesake knows of, or takes it off.
	Register(user, name string, id uint64, live bool)
	// Namesake returns the highest id below the given one of a user's live jobs and arrays with that name, or zero. It leaves out tasks.
	Namesake(user, name string, below uint64) uint64
}

// namesake returns the dependency of a singleton on the last of this scheduler's earlier jobs with its
// owner and name, if there is one. It looks again when that ends, so a chain costs one dependency a job.
func (l *Lobby) namesake(id uint64, user, name string) []*tuttiv1.Dependency {
	last := l.host.(Registrar).Namesake(user, name, id)
	if last == 0 {
		return nil
	}
	return []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_SINGLETON, Job: last}}
}

// nextNamesake follows the end of the one that a live job or array waited for.
func (l *Lobby) nextNamesake(id uint64) []*tuttiv1.Dependency {
	var next []*tuttiv1.Dependency
	if a := l.arrays[id]; a != nil {
		next = l.namesake(id, a.row.User, a.row.GetName())
	} else if job, _ := l.host.Summary(id); job != nil {
		next = l.namesake(id, job.User, job.Name)
	}
	l.awaitAll(id, next)
	return next
}

// A singleton awaits the clusters' jobs in blocks, since each end has all that it awaits saved again.
const namesakeBlock = 1000

// blockAfter returns the namesakes in a spec's list that follow the block of one of them, or the first block for zero.
func blockAfter(asked []*tuttiv1.Dependency, job uint64) []*tuttiv1.Dependency {
	var ids []uint64
	for _, d := range asked {
		if jobspec.OnNamesake(d) {
			ids = append(ids, d.Job)
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	if at, found := slices.BinarySearch(ids, job); found {
		ids = ids[min(len(ids), (at/namesakeBlock+1)*namesakeBlock):]
	}
	var block []*tuttiv1.Dependency
	for _, id := range ids[:min(len(ids), namesakeBlock)] {
		block = append(block, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_SINGLETON, Job: id})
	}
	return block
}

// nextBlock follows the end of the last of a block that a live job or array waited for.
func (l *Lobby) nextBlock(id, ended uint64) []*tuttiv1.Dependency {
	asked := l.names[id]
	if a := l.arrays[id]; a != nil {
		asked = l.outlineOf(a).After
	}
	next := blockAfter(asked, ended)
	l.awaitAll(id, next)
	return next
}
