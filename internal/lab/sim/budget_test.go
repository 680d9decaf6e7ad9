package sim

import (
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/parent"
)

func TestOnlyABatchOverTheBudgetFailsTheRun(t *testing.T) {
	l := &life{process: &process{sim: &full{Sim: &Sim{}}, actor: &actor{}}, rows: map[core.Key]bool{}}
	env := &observedEnv{SchedulerEnv: coretest.NewEnv(1), life: l}
	idle := parent.New(coretest.NewEnv(1), site.Harrowgate())
	for _, reads := range []int{batchBudget, batchBudget, batchBudget + 1} {
		for range reads {
			env.Get("A", nil)
		}
		observedScheduler{loggedStateMachine{idle, l}, idle}.Advance()
		if failed := l.sim.err != nil; failed != (reads > batchBudget) {
			t.Errorf("after %d reads: %v", reads, l.sim.err)
		}
	}
}
