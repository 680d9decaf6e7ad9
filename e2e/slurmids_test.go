//go:build slurm

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// The owner has jobs of a real Slurm under the ids with which short ones would begin. Each script then
// reaches that Slurm's commands, in one of the ways that Tutti cannot prevent.
func TestABridgelessSitesScriptsReachNoJobOfARealSlurm(t *testing.T) {
	t.Parallel()
	bin := filepath.Dir(must(exec.LookPath("srun"))(t))
	for name, script := range map[string]string{
		"its own PATH":     "PATH=" + bin + "; srun -N1 -n1 --overlap touch ran",
		"mpirun's folder":  "mkdir bin; ln -s " + bin + "/srun bin; ln -s $(command -v mpirun.openmpi) bin/mpirun; timeout 20 $PWD/bin/mpirun --allow-run-as-root --mca oob_tcp_if_include lo -N 1 true",
		"its array's id":   bin + "/scancel $SLURM_ARRAY_JOB_ID",
		"a profile's PATH": "echo PATH=" + bin + " >.bash_profile; HOME=$PWD bash -lc 'scancel $SLURM_JOB_ID'",
	} {
		t.Run(name, func(t *testing.T) {
			s, cluster := newSiteFrom(t, smallSite), startSlurm(t, "ash", "FirstJobId=1001")
			own := strings.TrimSpace(must(cluster.Run("sbatch", "--parsable", "-N3", "--output=/dev/null", "--wrap=sleep 600"))(t))
			state := func() string { return strings.TrimSpace(must(cluster.Run("squeue", "-ho%T"))(t)) }
			s.eventually("Slurm's job to run", func() bool { return state() == "RUNNING" })
			spec := s.spec(2, time.Minute, "export SLURM_CONF="+cluster.Conf+"; "+script+"; true")
			if strings.Contains(script, "ARRAY") {
				spec.Array = &tuttiv1.Array{Indices: "1"}
			}
			s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
			if _, err := os.Stat(filepath.Join(s.work, "ran")); err == nil || state() != "RUNNING" {
				t.Fatalf("Slurm's job %s is %q, or has run the script's command", own, state())
			}
			if step := must(cluster.Run("srun", "--jobid="+own, "-N1", "-n1", "printenv", "SLURM_STEP_ID"))(t); strings.TrimSpace(step) != "0" {
				t.Errorf("Slurm's job %s has had %s steps", own, step)
			}
			must(cluster.Run("scancel", own))(t)
		})
	}
}
