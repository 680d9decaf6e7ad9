package parent

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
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

// askForLateWord has a restored cluster report on the finished workflows that await its word. If it has lost one, it says so only when asked.
func (g *registry) askForLateWord(l *link) {
	type attempt struct {
		job    uint64
		number uint32
	}
	var awaited []attempt
	group := l.number()
	g.env.Browse(func(archive core.Archive) {
		// One that is missed is asked about in the next session.
		_ = archive.Scan(core.Key(lateWordTable), core.Key(lateWordTable+1), func(key, value []byte) bool {
			row := &rows.LateWord{}
			err := proto.Unmarshal(value, row)
			for _, a := range row.Attempts {
				if a.Group == group {
					awaited = append(awaited, attempt{core.Key(key).Number(), a.Number})
				}
			}
			return err == nil
		})
	}, func() {
		for _, a := range awaited {
			if l.open && g.live[a.job] == nil {
				g.sendRelease(l, a.job, a.number, wire.Outcome_OUTCOME_KILLED_ALONE)
			}
		}
	})
}

// Unheard implements lobby.Host. A dying workflow may have yet to get its row of late word.
func (p host) Unheard() []uint64 {
	return append(slices.Sorted(maps.Keys(p.losses)), slices.Sorted(maps.Keys(p.running.dying))...)
}
