package parent

import (
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// expectLateWord notes whether a cluster may yet correct an attempt that has ended. Until none may, its workflow does not expire.
func (g *registry) expectLateWord(l *link, job uint64, attempt uint32, expected bool) {
	key, row, group := core.NumberKey(lateWordTable, job), &rows.LateWord{}, int32(l.cluster.Group)
	g.env.Get(key, row)
	i := slices.IndexFunc(row.Attempts, func(a *rows.LateWord_Attempt) bool { return a.Number == attempt && a.Group == group })
	switch {
	case expected == (i >= 0):
	case expected:
		g.env.Put(key, &rows.LateWord{Attempts: append(row.Attempts, &rows.LateWord_Attempt{Number: attempt, Group: group})})
	case len(row.Attempts) > 1:
		g.env.Put(key, &rows.LateWord{Attempts: slices.Delete(row.Attempts, i, i+1)})
	default:
		g.env.Delete(key)
	}
}

// Unheard implements lobby.Host. A dying workflow may have yet to get its row of late word.
func (p host) Unheard() []uint64 {
	return append(slices.Sorted(maps.Keys(p.losses)), slices.Sorted(maps.Keys(p.running.dying))...)
}
