package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestEnsembleKeepsItsThrottleAndOrderThroughKilledLeaders(t *testing.T) {
	s := newSite(t)
	// The lock fails a task that overlaps another. The first runs until it is told to end.
	ensemble := s.spec(1, time.Minute,
		"mkdir lock || exit 1; echo $SLURM_ARRAY_TASK_ID >> order; until [ -e end ]; do sleep 0.1; done; rmdir lock", "true")
	ensemble.Array = &tuttiv1.Array{Indices: "1-5:2", Throttle: 1}
	array := s.submit(ensemble).Id
	report := s.spec(1, time.Minute, "echo report >> order")
	report.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: array}}
	last := s.submit(report).Id
	s.read("order")
	s.kill(parent, trace.Leader)
	s.kill(ash, trace.Leader)
	s.touch("end")
	s.finish(last, tuttiv1.State_STATE_COMPLETED)
	if order := s.read("order"); order != "1\n3\n5\nreport" {
		t.Errorf("they ran in the order %q", order)
	}
}

func TestArraysHoldsAndDependenciesFromTheCommandLine(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", smallSite))
	submit := func(args ...string) string {
		return strings.TrimSpace(sh.run(0, append([]string{"submit", "-q", "-t", "1m"}, args...)...))
	}
	shows := func(want string, code int, args ...string) {
		t.Helper()
		if out := sh.run(code, args...); !strings.Contains(out, want) {
			t.Errorf("tutti %v: want %q in\n%s", args, want, out)
		}
	}
	array := submit("-M", "ash", "--array", "0-2%2", "--hold", "--comment", "sweep", "-o", "out-%a",
		"--command", "echo $SLURM_ARRAY_TASK_COUNT; [ $SLURM_ARRAY_TASK_ID != 1 ]")
	afterTask, afterAll := submit("-M", "birch", "--after", array+"_2", "--command", "true"), submit("-M", "birch", "--after", array)
	rescue := submit(writeFile(t, "rescue.toml", "after = 'afternotok:"+array+"'\nruntime = '0s'\n"+
		"[[piece]]\ncluster = 'ash'\nnodes = 1\n[[piece]]\ncluster = 'birch'\nnodes = 1\n"))
	shows(array+"_1 ", 0, "queue")
	shows("sweep", 0, "show", array+"_1")
	shows("priority -2", 0, "priority", "--to", "-2", array)
	shows("no task", 4, "release", array+"_3")
	shows("no such job", 2, "submit", "-M", "ash", "-t", "1m", "--after", "1000099002")
	shows("it is held", 0, "hold", rescue)
	sh.run(0, "release", array, rescue)
	shows("2 completed, 1 failed", 10, "wait", array)
	shows("it needed afterok:"+array, 12, "wait", afterAll)
	sh.run(0, "wait", afterTask, rescue)
	shows("too late", 1, "hold", rescue)
	if out := must(os.ReadFile(filepath.Join(sh.home, "out-2")))(t); string(out) != "3\n" {
		t.Errorf("task 2 wrote %q", out)
	}
}
