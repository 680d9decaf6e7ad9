package lobby

import (
	"maps"
	"slices"

	"tutti/api/tuttiv1"
)

// growth is what changes of their dependencies have added to the weights of jobs and arrays. Each change counts until the
// job ends or a new leader loads it, since the watches keep a trace of every one.
type growth struct {
	byJob  map[uint64]grown
	byUser map[string]int
	whole  int
}

type grown struct {
	user   string
	weight int
}

// afterWeight counts a list, which may be nil, as it was asked for and as what is unmet.
func afterWeight(list *tuttiv1.Dependencies) int { return 2 * len(list.GetAfter()) * dependencyWeight }

func (g *growth) add(id uint64, user string, weight int) {
	if weight == 0 {
		return
	} else if g.byJob == nil {
		g.byJob, g.byUser = map[uint64]grown{}, map[string]int{}
	}
	g.byJob[id] = grown{user, g.byJob[id].weight + weight}
	g.byUser[user] += weight
	g.whole += weight
}

func (g *growth) drop(id uint64) {
	if was, ok := g.byJob[id]; ok {
		g.byUser[was.user] -= was.weight
		g.whole -= was.weight
		delete(g.byJob, id)
	}
}

// countGrowth gives what has been loaded to its owners.
func (l *Lobby) countGrowth() {
	loaded := l.growth.byJob
	l.growth = growth{}
	for _, id := range slices.Sorted(maps.Keys(loaded)) {
		l.growth.add(id, l.ownerOf(id), loaded[id].weight)
	}
}
