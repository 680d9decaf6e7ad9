package e2e

import (
	"context"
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
	"tutti/internal/contract/knownbug"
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
	check(t, restart())
	must(s.client.Status(s.ctx, "birch"))(t)
	if duringAgain, runs := submit("during"), s.read("runs"); beforeAgain != before || duringAgain != during || runs+"\n" != before+during {
		t.Errorf("%q and %q were repeated as %q and %q, and ran as %q", before, during, beforeAgain, duringAgain, runs)
	}
}

func withFeatures(ash, birch string) string {
	text := strings.Replace(smallSite, `"ash[1-4]"`, `"ash[1-4]"`+"\nfeatures = [\""+ash+"\"]", 1)
	return strings.Replace(text, `"birch[1-4]"`, `"birch[1-4]"`+"\nfeatures = [\""+birch+"\"]", 1)
}

func TestAKeyedScriptFindsItsJobWhereTheSiteOncePutIt(t *testing.T) {
	sh, s := newOperatedSite(t, withFeatures("old", "fast"))
	script := writeFile(t, "job.sh", "#!/bin/sh\n#SBATCH -C fast --hold\ntrue\n")
	sh.shows(sh.run(0, "submit", "--key", "k", script), "Job 1002")
	for _, edited := range []string{withFeatures("fast", "fast"), withFeatures("old", "old")} {
		sh.run(0, "restart", "--site", writeFile(t, "site.toml", edited))
		sh.shows(sh.run(0, "submit", "--key", "k", script), "Job 1002")
	}
	sh.run(2, "submit", "--key", "other", script)
	if jobs := must(s.client.Jobs(s.ctx, client.Search{}))(t); len(jobs) != 1 || jobs[0].State == tuttiv1.State_STATE_RUNNING {
		t.Errorf("jobs = %v", jobs)
	}
}

func TestAKeyIsFoundOnASilentClusterThatOnceAloneHadRoom(t *testing.T) {
	sh, s := newOperatedSite(t, withFeatures("old", "fast"))
	script := writeFile(t, "job.sh", "#!/bin/sh\n#SBATCH -M ash,birch -C fast --hold\ntrue\n")
	sh.shows(sh.run(0, "submit", "--key", "k", script), "Job 1002")
	sh.run(0, "restart", "--site", writeFile(t, "site.toml", withFeatures("fast", "fast")))
	s.signalBirch(syscall.SIGSTOP)
	defer s.signalBirch(syscall.SIGCONT)
	sh.shows(sh.run(5, "submit", "--key", "k", "--timeout", "6s", script), "may have gone there")
	sh.shows(sh.run(0, "submit", "--key", "new", script), "Job 1000")
	s.signalBirch(syscall.SIGCONT)
	sh.shows(sh.run(0, "submit", "--key", "k", script), "Job 1002")
	if jobs := must(s.client.List(s.ctx, client.Filter{}))(t); len(jobs) != 2 {
		t.Errorf("two keys made %v", jobs)
	}
}

func (s *site) signalBirch(signal syscall.Signal) {
	for name, pid := range s.pids() {
		if strings.HasPrefix(name, "birch-replica") && pid != 0 {
			check(s, syscall.Kill(pid, signal))
		}
	}
}

// The last release sent the job to the one cluster that had room, and told no other.
func TestAKeyOfTheLastReleasesClientIsFoundOnASilentCluster(t *testing.T) {
	sh, s := newOperatedSite(t, withFeatures("old", "fast"))
	script := writeFile(t, "job.sh", "#!/bin/sh\n#SBATCH -M ash,birch -C fast --hold\ntrue\n")
	sh.shows(sh.run(0, "submit", script), "Job 1002")
	older := must(s.client.Get(s.ctx, 1002))(t).Spec
	older.Key = "k"
	first := s.submit(older).Id
	sh.run(0, "restart", "--site", writeFile(t, "site.toml", withFeatures("fast", "fast")))
	s.signalBirch(syscall.SIGSTOP)
	defer s.signalBirch(syscall.SIGCONT)
	out, _ := sh.command("submit", "--key", older.Key, script).CombinedOutput()
	var wrong error
	if strings.Contains(string(out), "Job 1000") {
		wrong = fmt.Errorf("the key made job %d, and then: %s", first, out)
	}
	knownbug.Expect(t, "a key of the last release's client", wrong)
}

// The last release read a list of a cluster and other partitions as that cluster alone, and sent no origin.
func TestAKeyedListOfPartitionsMakesOneJobAcrossTheReleases(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	script := writeFile(t, "job.sh", "#!/bin/sh\n#SBATCH -p debug,birch -t 5 --hold\ntrue\n")
	sh.shows(sh.run(0, "submit", writeFile(t, "job.sh", "#!/bin/sh\n#SBATCH -p birch -t 5 --hold\n")), "Job 1002")
	older := must(s.client.Get(s.ctx, 1002))(t).Spec
	older.Pieces[0].Script.Text = string(must(os.ReadFile(script))(t))
	older.Key = "old first"
	first := s.submit(older).Id
	sh.shows(sh.run(0, "submit", "--key", older.Key, script), fmt.Sprint("Job ", first))

	older.Key = "new first"
	sh.shows(sh.run(0, "submit", "--key", older.Key, script), "Job 1000")
	brief, cancel := context.WithTimeout(s.ctx, 3*time.Second)
	defer cancel()
	if job, err := s.client.Submit(brief, older); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("the older client's repeat got %v and %v", job, err)
	}
	older.Pieces[0].Script.Text += "another job\n"
	s.submit(older)
}
