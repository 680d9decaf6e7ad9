package cli

import (
	"testing"

	"tutti/api/tuttiv1"
)

func TestAWorkflowIsNotRunningWhereItsPieceHasEnded(t *testing.T) {
	job := &tuttiv1.Summary{State: tuttiv1.State_STATE_RUNNING, Where: "a:1+b:1", Uses: []*tuttiv1.PieceUse{{}, {Ended: 1}}}
	running := []tuttiv1.State{job.State}
	for _, c := range []struct {
		filter
		drops bool
	}{
		{filter{clusters: []string{"a"}, states: running}, false}, {filter{clusters: []string{"b"}, states: running}, true},
		{filter{clusters: []string{"parent"}, states: running}, false}, {filter{clusters: []string{"b"}}, false},
	} {
		if c.filter.drops(job) != c.drops {
			t.Errorf("%+v is wrong", c)
		}
	}
}
