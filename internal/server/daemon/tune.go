package daemon

import (
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

// heapFloor is never touched, so it takes no memory. The collector counts it as
// live, and so does not run hundreds of times a second while the heap is small.
var heapFloor []byte //nolint:unused // It only has to exist.

// heapGrowth is the garbage, as a percentage of the live heap, that starts a collection.
const heapGrowth = 40

// parentThreads leaves the parent's loop a thread at its highest rate, when HTTP/2 and the collector take eight.
const parentThreads = 16

// Tune fits the Go runtime to a process that may share its machine with hundreds
// of others, whose idle threads would spin against each other. It leaves alone
// what GOMAXPROCS and GOGC set. It comes before the site file is read, while the
// heap has pages that were never touched.
func Tune(agent bool) {
	threads, floor := 8, 24<<20
	if agent {
		threads, floor = 2, 8<<20
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(threads, runtime.GOMAXPROCS(0)))
	}
	if os.Getenv("GOGC") == "" {
		heapFloor = make([]byte, floor)
		debug.SetGCPercent(heapGrowth)
	}
}

// Pace follows Tune, once it is known what the process is. It also tells the site how much memory there is.
func Pace(s *site.Site, addr core.Addr) {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // It fails only for a bad pointer.
	s.Policy.MachineMemory = int(min(int64(machine.Totalram)*int64(machine.Unit), debug.SetMemoryLimit(-1)))
	cluster := s.Group(addr.Group)
	if os.Getenv("GOMAXPROCS") == "" && cluster == nil {
		runtime.SetDefaultGOMAXPROCS()
		runtime.GOMAXPROCS(min(parentThreads, runtime.GOMAXPROCS(0)))
	}
	if addr.Agent != 0 && cluster.Relayed() {
		heapFloor = nil // Its garbage comes slowly, and the node's memory is its jobs'.
	}
	if os.Getenv("GOGC") == "" && addr.Agent == 0 {
		share := uint64(smallShare)
		if cluster == nil || cluster.Relayed() {
			share = 1
		}
		go paceCollector(share)
	}
}
