package watchdog

import (
	"strings"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

func TestAFinishedStageInIsNotRepeatedForTheSameStart(t *testing.T) {
	r := newRig(t, "true")
	r.order.Task.Script.Prepare, r.order.Task.PrepareLimit = "echo >>runs", int64(patience)
	dir, cluster := t.TempDir(), &site.Cluster{Nodes: []site.Node{{Name: "b1"}}, Classes: []site.Class{{}}}
	cluster.Epilog, _ = install(t, "#!/bin/sh")
	for i, c := range []struct {
		kind  wire.Chore_Kind
		berth uint64
		runs  int
	}{
		{wire.Chore_KIND_STAGE, 1, 1}, {wire.Chore_KIND_STAGE, 1, 1}, {wire.Chore_KIND_STAGE, 2, 2}, {wire.Chore_KIND_EPILOG, 0, 2}, {wire.Chore_KIND_STAGE, 2, 3},
	} {
		restarted := &Scripts{background: func(work, done func()) { go func() { work(); done() }() }}
		chores, err := restarted.OpenChores(dir, cluster, unlogged)
		if err != nil {
			t.Fatal(err)
		}
		ended := make(chan string)
		chores.Run(&wire.Chore{Kind: c.kind, Node: "b1", Job: r.order, Limit: int64(patience), Berth: c.berth}, func(trouble string) { ended <- trouble })
		if trouble, runs := <-ended, strings.Count(r.file("runs"), "\n"); trouble != "" || runs != c.runs {
			t.Fatalf("chore %d gave %q, and the command has run %d times", i, trouble, runs)
		}
	}
}
