package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func TestAScriptThatMissedASwapOnTheSameNodeWasToldAmiss(t *testing.T) {
	r, end := scriptsGoing(t, false), stopped(a, completed, 102, 0)
	end.Pieces[0].Nodes, end.Pieces[0].Swaps, end.Pieces[0].Told = "a[1-2]", 1, jobspec.DigestOfNodes("a[1-2]", nil)
	r.until(103)
	r.report(b, stopped(b, completed, 102, 0))
	r.report(a, end)
	r.wantState(tuttiv1.State_STATE_WAITING, "was told of a node that was then replaced")
}
