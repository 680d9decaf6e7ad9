package fleet

import (
	"math"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// A stage-in of formats 1 to 6 has no fence, and no row names its nodes. So it is astray until
// every node has been heard to run none, or else for its limit.

func unplacedKey(job uint64) core.Key { return core.NumberKey(stagingTable, job, math.MaxUint64) }

// PresumeStageIn is for a berth that may have such a one, from when the cluster had so many layouts. It must come before any agent is heard.
func (f *Fleet) PresumeStageIn(b *Berth, layouts int32) {
	t := f.noteUnplaced(b.run.Job, time.Duration(b.task.PrepareLimit), layouts)
	f.env.Put(unplacedKey(t.job), &rows.FleetStaging{Job: t.job, UnplacedLimit: int64(t.unplaced), Layouts: layouts})
	f.reviewTraceSoon(t)
}

func (f *Fleet) noteUnplaced(job uint64, limit time.Duration, layouts int32) *trace {
	if f.unsearched == nil {
		f.unsearched = map[int32]bool{}
		edited := int(layouts) != len(f.cluster.Layouts) // Its node may be one that has been removed since.
		for n := range f.cluster.Nodes {
			if edited || !f.cluster.Nodes[n].Removed {
				f.unsearched[int32(n)] = true
			}
		}
	}
	t := f.traceOf(job)
	t.unplaced = max(t.unplaced, limit)
	return t
}

// ruleOutUnplaced takes a node that runs no stage-in.
func (f *Fleet) ruleOutUnplaced(n int32) {
	if !f.unsearched[n] {
		return
	}
	if delete(f.unsearched, n); len(f.unsearched) == 0 {
		f.startTraces()
	}
}
