package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
)

func TestARetryRunsAFailedJobFromWhatTheSiteHasKept(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	retry := func(code int, args ...string) string {
		t.Helper()
		return sh.run(code, append([]string{"retry", "--dir", string(s.Folder)}, args...)...)
	}
	retried := func(args ...string) uint64 {
		t.Helper()
		var jobs []struct{ ID uint64 }
		check(t, json.Unmarshal([]byte(retry(0, append(args, "--json")...)), &jobs))
		return jobs[0].ID
	}
	word := func(id uint64) string { return strconv.FormatUint(id, 10) }

	// It fails until it has been mended. The first piece has an alternative, whose limit the retry must not take for the job's.
	const script = `test -e mended && cat $TUTTI_INPUTS/case >> cases`
	spec := s.spec(1, time.Minute, script, "true")
	spec.Pieces[0].Script.Inputs = []*tuttiv1.Script_File{{Name: "case", Data: []byte("seven\n")}}
	spec.Pieces[0].Limit, spec.Pieces[1].Limit = 100, 100
	spec.Pieces[1].Or = []*tuttiv1.Piece{{Cluster: "ash", Nodes: 1}}
	workflow := s.submit(spec).Id

	tasks := s.spec(1, time.Minute, `echo $TUTTI_ARRAY_INDEX/$SLURM_ARRAY_TASK_COUNT >> tasks; test -e mended || test $((TUTTI_ARRAY_INDEX % 2)) = 0`)
	tasks.Array = &tuttiv1.Array{Indices: "2-5"}
	array := s.submit(tasks).Id

	follower := s.spec(1, time.Minute, "touch followed")
	follower.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: workflow}}
	dependent := s.submit(follower).Id

	s.finish(workflow, tuttiv1.State_STATE_FAILED)
	s.finish(array, tuttiv1.State_STATE_FAILED)
	s.finish(dependent, tuttiv1.State_STATE_CANCELLED)
	second := retried(word(workflow))
	s.finish(second, tuttiv1.State_STATE_FAILED)
	if said := retry(1, word(workflow)); !strings.Contains(said, "tutti retry "+word(second)) {
		t.Errorf("a second retry of one job said %q", said)
	}

	s.touch("mended")
	third := s.finish(retried(word(second)), tuttiv1.State_STATE_COMPLETED)
	if s.read("cases") != "seven" || len(third.Asked[1].Or) != 1 || third.AskedLimit != 60 {
		t.Errorf("the retry wrote %q, and was %v", s.read("cases"), third)
	}
	rest := retried(word(array), "--limit", "2m")
	if job := s.finish(rest, tuttiv1.State_STATE_COMPLETED); job.Spec.Limit != 120 || retried(word(array), "--limit", "2m") != rest {
		t.Errorf("the array's retry is %v", job)
	}
	if said := retry(1, word(array)+"_5"); !strings.Contains(said, "retry its array") {
		t.Errorf("the retry of one task said %q", said)
	}
	if ran := slices.Sorted(slices.Values(strings.Fields(s.read("tasks")))); strings.Join(ran, " ") != "2/4 3/4 3/4 4/4 5/4 5/4" {
		t.Errorf("the tasks that ran are %v", ran)
	}

	s.finish(must(s.client.Retry(s.ctx, dependent, 0))(t).Id, tuttiv1.State_STATE_CANCELLED)
	if _, err := os.Stat(filepath.Join(s.work, "followed")); err == nil {
		t.Error("a retry ran without its dependency")
	}
	if said := retry(1, word(rest)); !strings.Contains(said, "nothing to retry") {
		t.Errorf("the retry of a completed array said %q", said)
	}
	stranger := filepath.Join(t.TempDir(), "bob.pem")
	sh.run(0, "credential", "bob", "--out", stranger, "--dir", string(s.Folder))
	if _, err := s.open(stranger).Retry(s.ctx, workflow, 0); !errors.Is(err, client.ErrRefused) {
		t.Errorf("another user's retry got %v", err)
	}
}

func TestARetryKeepsWhatWasChangedOrIsRefused(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	run := func(code int, args ...string) string {
		t.Helper()
		return strings.TrimSpace(sh.run(code, append(args, "--dir", string(s.Folder))...))
	}
	submit := func(flags ...string) string {
		return run(0, append([]string{"submit", "--quiet", "-M", "ash", "--limit", "1m", "--hold", "--command", "true"}, flags...)...)
	}
	needed, longer, dependent, singleton := submit(), submit("--array", "0-1"), submit("--array", "0-1"), submit("--name", "one", "--after", "singleton")
	following := submit("--array", "0-1", "--after", "afterany:"+needed)
	run(0, "limit", "--to", "5m", longer+"_1")
	run(0, "after", dependent+"_1", "--to", "afterok:"+needed)
	run(0, "cancel", needed, longer, dependent, singleton, following)
	if said := run(0, "retry", "--json", longer); !strings.Contains(said, `"limit":300`) {
		t.Errorf("the retry of an array with a longer limit is %s", said)
	}
	run(0, "retry", following)
	for id, why := range map[string]string{dependent: "dependencies of its own", singleton: "is a singleton"} {
		if said := run(1, "retry", id); !strings.Contains(said, why) {
			t.Errorf("the retry of %s said %q", id, said)
		}
	}
}

func TestAnInteractiveJobHasNoRetry(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	s.says(7, "srun", "-p", "ash", "-t", "1", "sh", "-c", "exit 7")
	id := s.finish(s.lastJob().Id, tuttiv1.State_STATE_FAILED).Summary.Id
	sh.shows(sh.run(1, "retry", "--dir", string(s.Folder), strconv.FormatUint(id, 10)), "was interactive")
}
