//go:build slurm

package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestABridgedMachinesOwnSrunTakesNoJobOfTuttisForSlurms(t *testing.T) {
	s := newSite(t)
	cluster := startSlurm(t, "other", "FirstJobId=1")
	own := strings.TrimSpace(must(cluster.Run("sbatch", "--parsable", "--output=/dev/null", "--wrap=sleep 600"))(t))
	s.eventually("Slurm's job to run", func() bool { return strings.Contains(must(cluster.Run("squeue", "-ho%T"))(t), "RUNNING") })
	setUp := "export SLURM_CONF=" + cluster.Conf + "; PATH=" + filepath.Dir(must(exec.LookPath("srun"))(t)) + ":/bin; "
	s.wantPrinted("-p ash -N1", map[string]string{
		// The two systems have given out the same number.
		setUp + `SLURM_JOB_ID=` + own + ` SLURM_JOBID=` + own + ` srun -n1 echo ran 2>&1 | grep -o 'ran$\|srun of Tutti'`: "srun of Tutti",
	})
	must(cluster.Run("scancel", own))(t)
}

func TestABridgedPieceThatFindsTuttisCommandsStillActsOnItsOwnSlurmJob(t *testing.T) {
	s := newBridgedSite(t, true)
	script := s.work + `/tutti slurm-links links; PATH=$PWD/links:$PATH # as a profile may
		srun -n1 echo ran >said; scancel $SLURM_JOB_ID; sleep 60`
	s.finish(s.submit(s.workflow(script, "sleep 60")).Id, tuttiv1.State_STATE_CANCELLED)
	if said := s.read("said"); said != "ran" {
		t.Errorf("its step said %q", said)
	}
}
