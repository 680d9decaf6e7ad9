package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func TestASettledJobFailsIfItsResultsAreAtNeitherEnd(t *testing.T) {
	t.Parallel()
	r := startedStaged(t)
	r.cut(a)
	r.lobby.HoldAsRestored(first, "it is a test", false)
	host{r.Parent}.Settle(first, tuttiv1.State_STATE_COMPLETED, "settled")
	r.open(a)
	r.until(112)
	r.wantCopies("/a /b", map[string]*wire.CopyReport{"/b": {Trouble: `"out" does not exist`, Missing: true}})
	r.wantState(tuttiv1.State_STATE_FAILED, "not all home")
}

func TestAJobWhoseInputsFailAfterARestoreCopiesNoResults(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	spec := staged()
	for _, piece := range spec.Pieces {
		piece.Or = nil
	}
	r.submit(spec)
	r.live[first].row.Attempt++ // As a restore and a release leave it.
	r.wantCopies("/a /b", map[string]*wire.CopyReport{"/b": {Trouble: `"in" does not exist`}})
	r.until(1)
	r.wantCopies("", nil)
	r.wantState(tuttiv1.State_STATE_FAILED, "its inputs could not be copied")
}

func TestACopyIsToldThatAJobHasStoppedOnlyOnceItCanWriteNoMore(t *testing.T) {
	t.Parallel()
	r := startedStaged(t)
	stopped := func() bool { return r.running.hasStoppedOn("b", first) }
	running := stopped()
	r.endBoth(wire.Outcome_OUTCOME_COMPLETED)
	copying := stopped()
	r.wantCopies("/a /b", map[string]*wire.CopyReport{"/b": {Trouble: "the disk is full"}})
	if running || copying || !stopped() {
		t.Error(running, copying, stopped())
	}
}
