package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// stagedOnBirch returns a job that works in a folder of its own below the folder of submission, and runs its script there.
func (s *site) stagedOnBirch(dir, script string, in, out []string) *tuttiv1.JobSpec {
	spec := s.spec(1, time.Hour, script)
	piece := spec.Pieces[0]
	spec.StageDir, piece.Cluster = s.work, "birch"
	piece.Script.Dir, piece.Script.StageIn, piece.Script.StageOut = filepath.Join(s.work, dir), in, out
	return spec
}

func TestAResultReplacesOnlyWhatHomeHadWhenItsJobBegan(t *testing.T) {
	s := newSite(t)
	restart := []string{"restart"}
	check(t, os.Mkdir(s.work+"/restart", 0o755))
	for _, model := range []string{"air", "sea", "ice"} {
		check(t, os.WriteFile(s.work+"/restart/"+model, []byte("old"), 0o644))
	}
	slow := s.running(s.stagedOnBirch("a", "echo slow | tee restart/sea restart/ice; cd ..; "+untilEnd, restart, restart)).Summary.Id
	s.finish(s.submit(s.stagedOnBirch("b", "echo quick | tee restart/air restart/ice", restart, restart)).Id, tuttiv1.State_STATE_COMPLETED)
	s.touch("end")
	s.finish(slow, tuttiv1.State_STATE_FAILED)
	beside := must(filepath.Glob(s.work + "/restart/ice.tutti-*"))(t)
	if len(beside) != 1 {
		t.Fatalf("beside the file that both wrote are %v", beside)
	}
	for name, want := range map[string]string{"air": "quick", "sea": "slow", "ice": "quick", filepath.Base(beside[0]): "slow"} {
		if got := s.read("restart/" + name); got != want {
			t.Errorf("%s has %q, and not %q", name, got, want)
		}
	}
}

func TestAJobThatWasCancelledBeforeItRanHoldsNoInputsBack(t *testing.T) {
	s := newSite(t)
	settings := []string{"settings"}
	check(t, os.WriteFile(s.work+"/settings", []byte("fresh\n"), 0o644))
	blocker := s.spec(4, time.Hour, untilEnd)
	blocker.Pieces[0].Cluster = "birch"
	s.running(blocker)
	never := s.submit(s.stagedOnBirch("a", "true", settings, settings)).Id
	s.await(never, "its inputs", func(job *tuttiv1.Job) bool { return strings.Contains(fmt.Sprint(job.History), "arrived") })
	must(s.client.Cancel(s.ctx, never))(t)
	s.finish(never, tuttiv1.State_STATE_CANCELLED)
	s.touch("end")
	for range 2 {
		s.finish(s.submit(s.stagedOnBirch("a", "grep -q fresh settings && echo used > settings", settings, nil)).Id, tuttiv1.State_STATE_COMPLETED)
	}
}

func TestResultsLeaveADrainedCluster(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	id := s.running(s.stagedOnBirch("a", "echo made > result; cd ..; "+untilEnd, nil, []string{"result"})).Summary.Id
	sh.run(0, "drain", "birch[1-4]", "--reason", "it retires")
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}
