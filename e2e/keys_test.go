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

func TestAKeyIsRefusedForAnyEditOfItsJob(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	array := strings.TrimSpace(sh.run(0, "submit", "-q", "-M", "ash", "-t", "1m", "--hold", "--array", "1-2"))
	edits := [][2]string{
		{"-M ash", "-M birch"}, {"-M ash", "-M ash -N 1-2"}, {"--piece ash:1 --piece birch:1", "-M ash"},
		{"-M ash --deadline 2090-01-01", "-M ash --deadline 2091-01-01"}, {"-M ash --env TMPDIR=/a", "-M ash --env TMPDIR=/b"},
		{"-M ash -a 1-2 --after aftercorr:" + array, "-M ash -a 1-2 --after afterok:" + array},
	}
	for key, edit := range edits {
		usual := fmt.Sprint("submit -t 1m --hold --command true --key ", key, " ")
		sh.run(0, strings.Fields(usual+edit[0])...)
		sh.shows(sh.run(2, strings.Fields(usual+edit[1])...), "a different job")
	}
	sh.run(0, strings.Fields("submit -t 1m --hold --key silent -M birch")...)
	s.signalBirch(syscall.SIGSTOP)
	defer s.signalBirch(syscall.SIGCONT)
	sh.shows(sh.run(5, strings.Fields("submit -t 1m --hold --key silent -M ash --timeout 8s")...), "may have gone there")
	sh.run(0, strings.Fields("submit -t 1m --hold --key new -M ash")...)
}

func TestAKeyIsRefusedForEditedInputs(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	input := writeFile(t, "settings", "steps = 10")
	file := writeFile(t, "run.toml", fmt.Sprintf("key = 'k'\nlimit = '1m'\n[[piece]]\ncluster = 'ash'\nnodes = 1\ncommand = 'true'\ninputs = [%q]", input))
	if first, again := sh.run(0, "submit", "-q", file), sh.run(0, "submit", "-q", file); first != again {
		t.Errorf("one key made %s and %s", first, again)
	}
	check(t, os.WriteFile(input, []byte("steps = 20"), 0o600))
	sh.shows(sh.run(2, "submit", file), "a different job")
}

func TestARepeatFromAnotherLoginNodeFindsItsJob(t *testing.T) {
	got, _ := newSite(t).slurmShell()("{ until [ -e gone ]; do sleep 0.05; done; HOST=$(uname -n) sbatch --parsable -p ash job.sh; } | { exec <&-; touch gone; }\n" +
		"ulimit -St 5000; sbatch --repeat --parsable -p ash job.sh; squeue -h -o %i")
	if got != "1000001001\n1000001001\n" {
		t.Errorf("the repeat, and then the queue, gave %q", got)
	}
}

func TestAKeyIsRefusedForAUsersOwnVariableThatAShellMightSet(t *testing.T) {
	run := newSite(t).slurmShell()
	for _, name := range []string{"CPU", "HOST", "VENDOR"} {
		line := must(os.Executable())(t) + " submit --hold job.sh --key " + name
		if _, code := run(fmt.Sprintf("%s=8 %s && %[1]s=16 %s", name, line)); code != 2 {
			t.Errorf("with another %s, it exited with %d", name, code)
		}
	}
}
