package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// collectionGap is the least time between collections that a busy replica aims for.
	collectionGap = 2 * time.Second
	// mostGarbage bounds the memory that it spends on that.
	mostGarbage = 512 << 20
	// A flood makes half of that in each gap, and has ebbed once it makes under calmGarbage.
	calmGarbage = mostGarbage / 32
)

// smallShare divides both how often a small cluster's replicas look and what they spend, since a machine may have hundreds.
const smallShare = 4

// paceCollector lets garbage build up further while it is made fast. Each collection visits
// every waiting workflow, so at a fixed heapGrowth a flood of submissions spends a third of
// its time on them. A process at rest would keep a flood's garbage for minutes, so that is
// given back once it has ebbed. It never returns.
func paceCollector(share uint64) {
	period, most := time.Duration(share)*100*time.Millisecond, mostGarbage/share
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var before, perPeriod uint64
	percent, flooded := heapGrowth, false
	for range time.Tick(period) {
		metrics.Read(samples)
		allocated, live := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if before != 0 {
			perPeriod = (3*perPeriod + allocated - before) / 4
		}
		before = allocated
		garbage := min(perPeriod*uint64(collectionGap/period), most)
		// A change stops the world, so small ones are not made.
		if want := max(heapGrowth, int(100*garbage/max(live, 1))); want > percent*3/2 || want < percent*2/3 || want == heapGrowth && percent != want {
			percent = want
			debug.SetGCPercent(percent)
		}
		if flooded = flooded || garbage > most/2; flooded && garbage < calmGarbage {
			flooded = false
			runtime.GC() // Pools keep their buffers through one collection.
			debug.FreeOSMemory()
		}
	}
}
