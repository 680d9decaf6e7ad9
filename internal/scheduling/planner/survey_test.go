package planner

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestASlowSurveyDoesNotUndoALaterOne(t *testing.T) {
	r := newRig(t, twoKinds)
	r.Watch(r.partOf(1000, "ann", 16, time.Minute))
	r.report(2, []*wire.Openings{{Job: 1000, Edges: []int64{2}}}, &wire.Survey{})
	r.report(1, []*wire.Openings{{Job: 1000, Edges: []int64{1}}}, &wire.Survey{})
	if got := r.surveys[len(r.surveys)-1].Parts[0].Edges; got[0] != 2 {
		t.Errorf("the parent was left with %v", got)
	}
}
