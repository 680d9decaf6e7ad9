package fleet

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAScriptShunsAFewMachinesAndKeepsANode(t *testing.T) {
	for name, c := range map[string]struct {
		failing             int
		user, exclude, want string
		drained             []int32
	}{
		"one":                   {failing: 1, want: "n1"},
		"another's fares well":  {failing: 1, user: "ann", want: "n1"},
		"two":                   {failing: 2, want: "n[1-2]"},
		"too many":              {failing: 3},
		"beside its own":        {failing: 1, exclude: "n3", want: "n3,n1"},
		"the rest are excluded": {failing: 1, exclude: "n[0,2-3]", want: "n[0,2-3]"},
		"the last is drained":   {failing: 2, exclude: "n3", drained: []int32{0}, want: "n3"},
	} {
		w := newWorld(t, newCluster(4, 1, 1))
		actors, id := withActors(w), job1
		w.launch(id, scriptFor(time.Hour), 1)
		w.pass(time.Second)
		for i := range c.failing * streakLength {
			node, task := 1+i/streakLength, scriptFor(time.Hour)
			id.Job, task.User, task.Exclude = id.Job+1, c.user, fmt.Sprintf("n[0-%d]", node-1)
			w.launch(id, task, 1)
			w.pass(time.Second)
			actors[node].stop(failed, "", false)
			w.pass(time.Second)
		}
		w.do(func(f *Fleet) { f.Drain(c.drained, "a fan") })
		task := scriptFor(time.Hour)
		task.User, task.Exclude = c.user, c.exclude
		if got := w.fleet.Avoided(task, &tuttiv1.Piece{Nodes: 1}); got != c.want {
			t.Errorf("%s: it avoids %q, want %q", name, got, c.want)
		}
	}
}
