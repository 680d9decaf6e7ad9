package jobspec

import (
	"testing"

	"tutti/api/tuttiv1"
)

func TestDependenciesCarryNothingThatIsNotCounted(t *testing.T) {
	padded := []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: 1001, Indices: "1-9"}}
	for what, err := range map[string]error{
		"indices at submission":      checkCounterparts(&tuttiv1.JobSpec{After: padded}),
		"indices in a change":        CheckNewAfter(&tuttiv1.UpdateRequest{Id: 2001, After: &tuttiv1.Dependencies{After: padded}}),
		"a namesake of the parent's": checkAfter([]*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_SINGLETON, Job: 1000}}),
	} {
		if err == nil {
			t.Errorf("%s: not refused", what)
		}
	}
}
