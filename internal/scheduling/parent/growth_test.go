package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

func TestChangedDependenciesCountAgainstASmallMachinesMemory(t *testing.T) {
	const each = 16
	r, after := newRig(t), &tuttiv1.Dependencies{}
	for i := range uint64(2 * each) {
		s := spec("a", "b")
		s.Held = true
		r.submit(s)
		after.After = append(after.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: first + i*core.MaxGroups})
	}
	later := after.After[each:]
	after.After = after.After[:each]
	r.site.Policy.MachineMemory = 8 * (r.weights["ann"] + 16_000)
	change := func(i int) error { return r.call("ann", &tuttiv1.UpdateRequest{Id: later[i].Job, After: after}).Err }
	taken := 0
	for taken < 10 && change(taken) == nil {
		taken++
	}
	if r.failOver(); taken != 3 || change(taken) == nil {
		t.Fatalf("%d lists of 4.8 kB fitted into 16 kB, or a new leader took another: %v", taken, change(taken))
	}
	if r.call("ann", &tuttiv1.CancelRequest{Id: later[0].Job}); change(taken) != nil {
		t.Error("a cancel made no room")
	}
}
