package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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
	check(t, restart())
	must(s.client.Status(s.ctx, "birch"))(t)
	if duringAgain, runs := submit("during"), s.read("runs"); beforeAgain != before || duringAgain != during || runs+"\n" != before+during {
		t.Errorf("%q and %q were repeated as %q and %q, and ran as %q", before, during, beforeAgain, duringAgain, runs)
	}
}

func TestAKeyedScriptFindsItsJobWhereTheSiteOncePutIt(t *testing.T) {
	withFeatures := func(ash, birch string) string {
		text := strings.Replace(smallSite, `"ash[1-4]"`, `"ash[1-4]"`+"\nfeatures = [\""+ash+"\"]", 1)
		return strings.Replace(text, `"birch[1-4]"`, `"birch[1-4]"`+"\nfeatures = [\""+birch+"\"]", 1)
	}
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
