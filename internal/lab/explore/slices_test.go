//go:build planted

package explore

import (
	"os/exec"
	"testing"
)

// smallestSlices are not bugs. The explorer's sites are too small to fill a batch, so these
// edits make each take one step, and put faults and questions between the steps.
var smallestSlices = []bug{
	{"one share", "scheduling/fleet/fleet.go", "slice: usualSlice", "slice: 1"},
	{"one workflow", "scheduling/parent/step.go", "stepSlice      = ", "stepSlice = 1 + 0*"},
	{"one surveyed part", "scheduling/parent/inbound.go", "surveySlice = ", "surveySlice = 1 + 0*"},
	{"one timer", "scheduling/child/child.go", "timersInBatch = ", "timersInBatch = 1 + 0*"},
	{"one hold", "scheduling/child/gate.go", "armsInBatch = ", "armsInBatch = 1 + 0*"},
	{"one entry", "scheduling/planner/planner.go", "entriesInBatch = ", "entriesInBatch = 1 + 0*"},
	{"no quick trial", "scheduling/planner/trial.go", "quickTrial = ", "quickTrial = 0*"},
	{"a frontier for every pass", "scheduling/planner/frontier.go", "> shortPass", ">= 0"},
}

func TestPromisesHoldInTheSmallestSlices(t *testing.T) {
	t.Parallel()
	if out, err := exec.Command(build(t, smallestSlices...), "explore", "--seeds", "5000").Output(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}

// Every change in these seeds then takes several slices, with its jobs aside.
func TestChangesStayWholeInTheSmallestSlices(t *testing.T) {
	t.Parallel()
	program := build(t,
		bug{"one task", "scheduling/lobby/chore.go", "tasksPerSlice = ", "tasksPerSlice = 1 + 0*"},
		bug{"two jobs aside", "scheduling/lobby/aside.go", "asidePerSlice = ", "asidePerSlice = 2 + 0*"})
	if out, err := exec.Command(program, "explore", "--first", "6291456", "--seeds", "1000").Output(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}
