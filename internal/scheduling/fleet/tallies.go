package fleet

import (
	"maps"
	"math"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// tallies count for whom one program has failed.
type tallies struct {
	key    core.Key
	byUser map[string]*tally
	// failedFor has the user for whom it last ran on a node, if that failed.
	failedFor map[int32]string
	saving    timers.Timer
}

// A tally has the nodes on which it has failed for one user, each with its job or array. It has none once that user is blamed.
type tally struct {
	// again says that the latest node had also failed for the user the time before. It is not saved.
	again  bool
	nodes  map[int32]uint64
	latest core.Time
	blamed bool
}

// talliesOf reads a program's from the disk when this leader first needs them.
func (f *Fleet) talliesOf(program wire.Chore_Kind) *tallies {
	all := &f.unfit.tallies[program]
	if all.byUser != nil {
		return all
	}
	all.key, all.byUser, all.failedFor = core.NumberKey(offenceTable, math.MaxUint64, uint64(program)), map[string]*tally{}, map[int32]string{}
	row := &rows.FleetTallies{}
	f.env.Get(all.key, row)
	for _, saved := range row.Tallies {
		t := &tally{nodes: map[int32]uint64{}, latest: min(core.Time(saved.Latest), f.env.Now()), blamed: saved.Blamed}
		for i, n := range saved.Nodes {
			t.nodes[n] = saved.Jobs[i]
		}
		all.byUser[saved.User] = t
	}
	for i, n := range row.Failed {
		all.failedFor[n] = row.FailedFor[i]
	}
	return all
}

// saveTallies waits the longer, the more there is to save.
func (f *Fleet) saveTallies(all *tallies) {
	if all.saving.Pending() {
		return
	}
	f.timers.Set(&all.saving, f.env.Now().Add(time.Duration(len(all.failedFor))*restPerShare), func() {
		row := &rows.FleetTallies{Failed: slices.Sorted(maps.Keys(all.failedFor))}
		for _, n := range row.Failed {
			row.FailedFor = append(row.FailedFor, all.failedFor[n])
		}
		for _, user := range slices.Sorted(maps.Keys(all.byUser)) {
			if t := f.tallyOf(all, user); t != nil {
				saved := &rows.FleetTallies_Tally{User: user, Nodes: slices.Sorted(maps.Keys(t.nodes)), Latest: int64(t.latest), Blamed: t.blamed}
				for _, n := range saved.Nodes {
					saved.Jobs = append(saved.Jobs, t.nodes[n])
				}
				row.Tallies = append(row.Tallies, saved)
			}
		}
		f.env.Put(all.key, row)
	})
}

// tallyOf returns nil for a user whose last failure is long past.
func (f *Fleet) tallyOf(all *tallies, user string) *tally {
	t, kept := all.byUser[user], goodConduct
	if t != nil && t.blamed {
		kept = blindRest
	}
	if t != nil && f.env.Now().Sub(t.latest) > kept {
		delete(all.byUser, user)
		return nil
	}
	return t
}
