package fleet

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestEveryNodeOfAPieceThatWaitsKeepsItsWarningForTheCue(t *testing.T) {
	t.Parallel()
	w, task := newWorld(t, newCluster(2, 1, 1)), scriptFor(time.Hour)
	actors := withActors(w)
	task.Waits, task.Script.Warning = true, &tuttiv1.Warning{Before: 60}
	w.arm(task, 2)
	w.letGo()
	w.pass(3 * time.Second)
	for i, a := range actors {
		if !a.order.GetTask().GetWaits() {
			t.Errorf("node %d would spend its warning while it has no task", i)
		}
	}
}
