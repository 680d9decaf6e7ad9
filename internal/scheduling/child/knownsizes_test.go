package child

import (
	"fmt"
	"runtime"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

// Memory stands for time, which a busy machine would blur.
func TestKnownEachUrgentHoldWorksThroughAllVictims(t *testing.T) {
	allocated := func(victims, urgent int) float64 {
		r := rigOf(t, crowdedSite)
		r.submit(spec("zed", int32(2000-victims), 9000, 9000))
		for i := range victims {
			job := spec("cy", 1, float64(3600+i), 3600)
			job.Preemptible = true
			r.submit(job)
		}
		parts := r.crowd(urgent, func(_ int, part *wire.Part) { part.Evicts, part.Priority = true, core.UrgentPriority })
		var before, after runtime.MemStats
		r.until(1000)
		quote := r.quote(parts[0])
		runtime.ReadMemStats(&before)
		if placed := r.holdTogether(parts, quote.Estimate, quote.ClearBy); placed != urgent {
			t.Fatalf("only %d holds were placed", placed)
		}
		runtime.ReadMemStats(&after)
		return float64(after.TotalAlloc - before.TotalAlloc)
	}
	each := func(victims int) float64 { return (allocated(victims, 150) - allocated(victims, 50)) / 100 }
	var wrong error
	if few, many := each(190), each(1900); many > 1.5*few {
		wrong = fmt.Errorf("one more hold takes %.0f bytes, and %.0f beside ten times the victims", few, many)
	}
	knownbug.Expect(t, "F46–F47", wrong)
}
