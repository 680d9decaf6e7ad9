package daemon

import (
	"os"
	"runtime"
	"runtime/debug"

	"tutti/internal/contract/core"
)

// heapFloor is never touched, so it takes no memory. The collector counts it as
// live, and so does not run hundreds of times a second while the heap is small.
var heapFloor []byte //nolint:unused // It only has to exist.

// heapGrowth is the garbage, as a percentage of the live heap, that starts a collection.
const heapGrowth = 40

// Tune fits the Go runtime to a process that may share its machine with hundreds
// of others, whose idle threads would spin against each other. It leaves alone
// what GOMAXPROCS and GOGC set.
func Tune(addr core.Addr) {
	threads, floor := 8, 24<<20
	if addr.Agent != 0 {
		threads, floor = 2, 8<<20
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(threads, runtime.GOMAXPROCS(0)))
	}
	// Reading the file of a large site leaves more garbage than an agent will ever need.
	debug.FreeOSMemory()
	if os.Getenv("GOGC") == "" {
		heapFloor = make([]byte, floor)
		debug.SetGCPercent(heapGrowth)
		if addr.Group == core.ParentGroup {
			go paceCollector()
		}
	}
}
