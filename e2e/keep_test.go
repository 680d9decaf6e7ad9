package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/trace"
)

func TestJobsAreExportedAndExpireAndTheirBillsStay(t *testing.T) {
	s := newSiteFrom(t, smallSite+"\n[policy]\nkeep = \"1s\"\n")
	sh, dir := newShell(t), "--dir="+string(s.Folder)
	submit := []string{"submit", dir, "--key", "once", "--cluster", "ash", "--nodes", "1", "--limit", "1m", "--command", "exit 3", "--hold"}
	sh.run(0, submit...)
	plain := must(s.client.List(s.ctx, client.Filter{}))(t)[0].Id
	spec := s.spec(2, time.Minute, "echo ocean", "true")
	spec.Held, spec.Key, spec.FreshKey = true, "flow", true // A batch sends that without looking for it first.
	flow, batch := s.submit(spec).Id, []*tuttiv1.JobSpec{spec}
	// This one keeps the others until they have been exported.
	spec = s.spec(1, time.Minute, "true")
	spec.Held, spec.After = true, []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: plain}, {Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: flow}}
	keeper := s.submit(spec).Id
	sh.run(0, "release", dir, fmt.Sprint(plain), fmt.Sprint(flow))
	s.finish(plain, tuttiv1.State_STATE_FAILED)
	s.finish(flow, tuttiv1.State_STATE_COMPLETED)
	exported := sh.run(0, "export", dir)
	if sh.shows(exported, `"text":"echo ocean"`, `"exit_code":3`, `"node_hours":`); strings.Count(exported, "\n") != 2 {
		t.Errorf("the export is %s", exported)
	}
	sh.run(0, "cancel", dir, fmt.Sprint(keeper))
	bill := sh.run(0, "usage", dir, "--by", "cluster", "--json")
	s.kill(ash, trace.Leader)
	s.eventually("the jobs to expire", func() bool { return len(must(s.client.History(s.ctx, client.Search{}))(t)) == 0 })
	change := &tuttiv1.ChangeRequest{Ids: []uint64{flow, plain}, Priority: new(int32(1))}
	for _, err := range []error{s.client.SubmitBatch(s.ctx, batch)[0].Err, s.client.Change(s.ctx, time.Minute, change)[0].Err} {
		if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Expired.GetId() != flow {
			t.Errorf("%v lacks the expired job", err)
		}
	}

	check := func(dir string) {
		t.Helper()
		if again := sh.run(0, "usage", dir, "--by", "cluster", "--json"); again != bill {
			t.Errorf("the bill was %s, and is %s", bill, again)
		}
		for _, verb := range []string{"show", "wait", "cancel", "hold", "output"} {
			sh.shows(sh.run(7, verb, dir, fmt.Sprint(flow)), "has expired: it ended as completed")
		}
		sh.run(4, "show", dir, fmt.Sprint(flow+1000))
		submit[1] = dir
		sh.shows(sh.run(7, submit...), fmt.Sprint("the key belongs to job ", plain, ", which has expired"))
		sh.shows(sh.run(0, "history", dir), "have expired")
		sh.shows(sh.run(7, "export", dir, "--since", "1h"), "have expired")
		sh.shows(sh.run(7, "export", dir), "have expired")
		sh.shows(sh.run(7, "usage", dir, "--name", "x"), "have expired")
	}
	check(dir)
	sh.run(0, "slurm-links", "links")
	sacct := sh.command("-j", fmt.Sprint(plain))
	sacct.Path = filepath.Join(sh.home, "links", "sacct")
	sacct.Args[0], sacct.Env = sacct.Path, append(sacct.Env, "TUTTI_DIR="+string(s.Folder))
	sh.shows(string(must(sacct.CombinedOutput())(t)), "has expired: it ended as failed")

	sh.run(0, "backup", dir, "site.zip")
	sh.run(0, "restore", "site.zip")
	sh.shows(sh.run(5, "export", "--timeout", "1s"), "is unavailable")
	sh.shows(sh.run(0, "export", "--help"), "default 2m")
	sh.up()
	check("--dir=" + filepath.Join(sh.home, ".tutti"))
}

func TestAnExportHasArraysAndUnchosenAlternativesInFull(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	file := writeFile(t, "run.toml", "limit = '1m'\n[[piece]]\ncluster = 'ash'\nnodes = 1\ncommand = ': on-ash'\n[[piece.or]]\ncluster = 'birch'\nnodes = 1\ncommand = ': on-birch'")
	first := strings.TrimSpace(sh.run(0, "submit", "-q", "--wait", file))
	sh.shows(sh.run(0, "export"), "on-ash", "on-birch")
	sh.run(0, "submit", "--wait", "--key", "sweep", "--after", first, "--array", "1-3%2", file)
	sh.shows(sh.run(0, "export"), `"array_spec":.*"key":"sweep"`, `"throttle":2`, `"job":`+first)
	sh.run(0, "credential", "stranger")
	if seen := sh.run(0, "export", "--credential", "stranger.pem"); strings.Contains(seen, ": on-") || strings.Contains(seen, "sweep") || seen == "" {
		t.Errorf("a stranger got %s", seen)
	}
}
