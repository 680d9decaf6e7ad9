package e2e

import (
	"os"
	"strings"
	"testing"
)

func TestAZoneMayBeSpeltOut(t *testing.T) {
	s := newSite(t)
	run := s.slurmShell()
	run("TZ=EST5 sbatch -p ash --begin 2040-03-01T18:00 job.sh")
	run("TZ=CET-1CEST,M3.5.0,M10.5.0/3 " + must(os.Executable())(t) + " submit -M ash --begin 2040-07-01T18:00 job.sh")
	if shown, _ := run("TZ=UTC scontrol show job | grep -o 'AccrueTime=.*' | sort"); strings.Join(strings.Fields(shown), " ") !=
		"AccrueTime=2040-03-01T23:00:00 AccrueTime=2040-07-01T16:00:00" {
		t.Errorf("the jobs begin at %q", shown)
	}
}
