package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

func TestANewLeaderBuildsTransfersASliceAtATime(t *testing.T) {
	t.Parallel()
	const workflows = 2000
	r := newRig(t)
	for i := range uint64(workflows) {
		response[*tuttiv1.SubmitResponse](t, r.submit(staged()))
		r.env.Put(core.NumberKey(resultsTable, 1<<40+i), &rows.ParentResults{Job: 1<<40 + i})
	}
	built := func() (inputs, results int) {
		for _, copies := range r.staging.inputs {
			inputs += min(1, len(copies))
		}
		return inputs, workflows - len(r.staging.results) // Those of expired jobs are dropped once they have been read.
	}
	r.Parent = New(r.env, r.site)
	r.env.Restart(t, r.Parent)
	r.Advance()
	if inputs, results := built(); inputs+results > buildSlice {
		t.Errorf("its first batch has read %d workflows' inputs, and %d's results", inputs, results)
	}
	r.env.Settle(r.Parent)
	if inputs, results := built(); inputs != workflows || results != workflows {
		t.Errorf("in the end it has read %d and %d", inputs, results)
	}
}

func TestOneUsersTransfersAreNotBuiltBeforeAllOfAnothers(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	built, place := 0, 0
	for range 10 * buildSlice {
		r.build("ann", func() { built++ })
	}
	r.build("bob", func() { place = built })
	if r.env.Settle(r.Parent); built != 10*buildSlice || place != buildSlice+1 {
		t.Errorf("bob's came after %d of ann's %d", place, built)
	}
}
