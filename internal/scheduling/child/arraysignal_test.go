package child

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
)

// The last task starts only once the first has been cancelled, which is after the signal was taken.
func TestASignalToALargeArrayGoesInSlicesAndOnceToEachTaskThatWasRunning(t *testing.T) {
	const running = 2000
	r := rigOf(t, "name = 'rig'\n[[cluster]]\nname = 'a'\nnodes_per_agent = 2000\n[[cluster.nodes]]\nnames = 'a[1-2000]'\ncpus = 8\nmemory = '8G'\n")
	array := spec("ann", 1, 600, 600)
	array.Array = &tuttiv1.Array{Indices: "0-2000"}
	id := r.submit(array)
	r.until(2)
	signalled := func(place int) uint32 {
		return r.fleet.Signals(r.jobs.get(id + uint64(place+1)*core.MaxGroups).runID()).GetCount()
	}
	request := &tuttiv1.SignalRequest{Id: id, Key: "k", Signal: &tuttiv1.Signal{Number: 10}}
	r.host.DiskStalled = true
	coretest.Call(r.Child, "admin", request)
	r.until(2.5)
	coretest.Call(r.Child, "ann", &tuttiv1.CancelRequest{Id: id + core.MaxGroups})
	if r.until(3); signalled(running-1) != 0 {
		t.Error("all were signalled before any was saved")
	}
	r.host.SaveOnce()
	r.host.DiskStalled = false
	r.lead(r.site)
	r.until(5)
	call[*tuttiv1.SignalResponse](r, request)
	for place := 1; place <= running; place++ {
		if got := signalled(place); (got == 1) != (place < running) || got > 1 {
			t.Fatalf("task %d has had %d signals", place, got)
		}
	}
}
