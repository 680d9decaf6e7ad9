package lobby

import (
	"cmp"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A job that one restore has lost may come back with the next. So its watch is shelved, and it is asked about in every session.

func (l *Lobby) shelve(id uint64, w *watch) {
	if core.GroupOf(id) != l.group {
		l.shelved[id] = w.addTo(l.shelved[id])
	}
}

// unshelve comes before such a job's end is passed on.
func (l *Lobby) unshelve(id uint64) {
	if old, w := l.shelved[id], l.watches[id]; old != nil && (w == nil || w.end == nil) {
		l.watches[id] = old.addTo(w)
		delete(l.shelved, id)
	}
}

// addTo returns another watch, or a new one for nil, with those who await this one added.
func (w *watch) addTo(other *watch) *watch {
	other = cmp.Or(other, &watch{})
	other.dependents, other.groups, other.fewest = union(other.dependents, w.dependents), union(other.groups, w.groups), 0
	return other
}

func union[T cmp.Ordered](a, b []T) []T {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// revives reports whether an end meets a dependency that had failed. An afternotok that keeps waiting
// may have failed because its job completed, which no restore undoes.
func revives(end *wire.JobNews_End, d *tuttiv1.Dependency, keepWaiting bool) bool {
	return meets(end.State, d) && (d.Lost || !keepWaiting || d.Kind != tuttiv1.Dependency_KIND_AFTER_NOT_OK)
}
