//go:build slurm

package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tutti/internal/lab/slurmlocal"
)

func TestBridgeGivesALostPilotsSuccessorAnotherNumber(t *testing.T) {
	s := newBridgedSite(t, true)
	id := s.promise(s.workflow(stamp+"echo $SLURM_JOB_ID > job", stamp), 110*time.Second).Id
	state := filepath.Join(filepath.Dir(s.slurms[ash].Conf), "state", "job_state")
	saved, lost := must(os.ReadFile(state))(t), ""
	s.eventually("a pilot", func() bool {
		lost = s.slurm(ash, "squeue", "--noheader", "--states=R", "--format=%i")
		return lost != ""
	})
	s.signal(slurmlocal.Controller, syscall.SIGKILL)
	check(t, os.WriteFile(state, saved, 0o600)) // It may have just saved the pilot.
	check(t, s.slurms[ash].Revive(slurmlocal.Controller))
	if s.wantFirstStartKept(id); s.read("job") == lost {
		t.Errorf("it is job %s again, for which Slurm may drain its node", lost)
	}
}
