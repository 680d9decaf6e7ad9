package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/trace"
)

func TestAKeyedListOfClustersMakesOneJobWhicheverAnswer(t *testing.T) {
	s := newSite(t)
	run := s.slurmShell()
	check(t, os.WriteFile(filepath.Join(s.work, "list.sh"), []byte("#!/bin/sh\n#SBATCH -M ash,birch -t 5\necho $SLURM_JOB_ID >>runs\n"), 0o600))
	submit := func(key string) string {
		id, _ := run(must(os.Executable())(t) + " submit -q --wait list.sh --key " + key)
		return id
	}
	before := submit("before")
	restart := s.kill(birch, trace.AllReplicas)
	during, beforeAgain := submit("during"), submit("before")
	unkeyed, _ := run("sbatch --parsable --wait list.sh | cut -d';' -f1")
	check(t, restart())
	must(s.client.Status(s.ctx, "birch"))(t)
	if after, runs := submit("during"), s.read("runs"); beforeAgain != before || during != "" || runs+"\n" != before+unkeyed+after || strings.Count(runs, "\n") != 2 {
		t.Errorf("%q and %q were repeated as %q and %q, and ran with %q as %q", before, during, beforeAgain, after, unkeyed, runs)
	}
}

func withFeatures(ash, birch string) string {
	text := strings.Replace(smallSite, `"ash[1-4]"`, `"ash[1-4]"`+"\nfeatures = [\""+ash+"\"]", 1)
	return strings.Replace(text, `"birch[1-4]"`, `"birch[1-4]"`+"\nfeatures = [\""+birch+"\"]", 1)
}

func TestAKeyedScriptFindsItsJobWhereTheSiteOncePutIt(t *testing.T) {
	sh, s := newOperatedSite(t, withFeatures("old", "fast"))
	script := writeFile(t, "job.sh", "#!/bin/sh\n#SBATCH -C fast --hold\ntrue\n")
	sh.shows(sh.run(0, "submit", "--key", "k", script), "Job 1000001002")
	for _, edited := range []string{withFeatures("fast", "fast"), withFeatures("old", "old")} {
		sh.run(0, "restart", "--site", writeFile(t, "site.toml", edited))
		sh.shows(sh.run(0, "submit", "--key", "k", script), "Job 1000001002")
	}
	sh.run(2, "submit", "--key", "other", script)
	if jobs := must(s.client.Jobs(s.ctx, client.Search{}))(t); len(jobs) != 1 || jobs[0].State == tuttiv1.State_STATE_RUNNING {
		t.Errorf("jobs = %v", jobs)
	}
}

func (s *site) signalBirch(signal syscall.Signal) {
	for name, pid := range s.pids() {
		if strings.HasPrefix(name, "birch-replica") && pid != 0 {
			check(s, syscall.Kill(pid, signal))
		}
	}
}

// The first try goes straight to the one cluster that has room, and no other scheduler hears of it.
func TestAKeyMakesNoSecondJobWhileItsClusterIsSilent(t *testing.T) {
	sh, s := newOperatedSite(t, withFeatures("old", "fast"))
	script := writeFile(t, "job.sh", "#!/bin/sh\n#SBATCH -M ash,birch -C fast --hold\ntrue\n")
	sh.shows(sh.run(0, "submit", script), "Job 1000001002")
	spec := must(s.client.Get(s.ctx, 1000001002))(t).Spec
	spec.Key = "k"
	first := s.submit(spec).Id
	sh.run(0, "restart", "--site", writeFile(t, "site.toml", withFeatures("fast", "fast")))
	s.signalBirch(syscall.SIGSTOP)
	defer s.signalBirch(syscall.SIGCONT)
	sh.shows(sh.run(5, "submit", "--key", "k", "--timeout", "6s", script), "may have gone there")
	s.signalBirch(syscall.SIGCONT)
	sh.shows(sh.run(2, "submit", "--key", "k", script), fmt.Sprint("belongs to job ", first))
	if jobs := must(s.client.List(s.ctx, client.Filter{}))(t); len(jobs) != 2 {
		t.Errorf("two keys made %v", jobs)
	}
}

func TestAKeyThatWasRefusedMakesItsJobOnceThereIsRoom(t *testing.T) {
	s := newSiteFrom(t, smallSite+"[policy]\nmax_jobs = 1\n")
	spec := s.spec(1, time.Hour, "true")
	spec.Held = true
	blocker := s.submit(spec)
	for key, submit := range map[string]func() (*tuttiv1.Summary, error){
		"alone": func() (*tuttiv1.Summary, error) { return s.client.Submit(s.ctx, spec) },
		"in a batch": func() (*tuttiv1.Summary, error) {
			result := s.client.SubmitBatch(s.ctx, []*tuttiv1.JobSpec{spec})[0]
			return result.Job, result.Err
		},
	} {
		spec.Key = key
		for range 3 {
			if _, err := submit(); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "max_jobs") {
				t.Fatalf("%s, over the limit, it got %v", key, err)
			}
		}
		must(s.client.Cancel(s.ctx, blocker.Id))(t)
		blocker = must(submit())(t)
	}
}

func TestALoopOfSbatchWhoseReaderWasCutOffEndsWithOneJob(t *testing.T) {
	const line = "sbatch --parsable -p ash job.sh"
	got, _ := newSite(t).slurmShell()("{ until [ -e gone ]; do sleep 0.05; done; " + line + "; } | { exec <&-; touch gone; }\n" +
		line + " || " + line + "; squeue -h -o %i")
	if got != "1000001001\n1000001001\n" {
		t.Errorf("the tries, and then the queue, gave %q", got)
	}
}
