//go:build slurm

package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

// flood says if Slurm has more jobs than one workflow calls for.
func (s *bridgedSite) flood() error {
	if names := strings.Fields(s.slurm(ash, "squeue", "--noheader", "--format=%j")); len(names) > 10 {
		return fmt.Errorf("the queue has %v", names)
	}
	return nil
}

func TestBridgeFloodsNoQueueWhosePluginRenamesJobs(t *testing.T) {
	s := newBridgedSite(t, true)
	s.plugIn(`job.name = "site." .. job.name`)
	job := s.await(s.submit(s.workflow("true", "true")).Id, "its end or a flood", func(job *tuttiv1.Job) bool { return job.Ended != 0 || s.flood() != nil })
	if check(t, s.flood()); !strings.Contains(job.Summary.Reason, "renames") {
		t.Errorf("it is %v", job.Summary)
	}
	s.eventually("an empty queue", func() bool { return s.slurm(ash, "squeue", "--noheader") == "" })
}

func TestBridgeRunsNoWorkflowAgainThatCompletedOnANodeWhichStaysSilent(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	s := n.bridgedSite()
	spec := s.workflow(counted+"until [ -e enough ]; do sleep 0.1; done; echo yes > done", counted)
	spec.Pieces[0].Nodes = 1
	id := s.submit(spec).Id
	s.read("runs-0")
	time.Sleep(3 * time.Second)
	n.cut("ash1")
	s.slurm(ash, "scontrol", "update", "NodeName=ash1", "State=DOWN", "Reason=test")
	s.awaitFate(id)
	s.touch("enough")
	s.read("done")
	s.eventually("its receipt", func() bool { return must(filepath.Glob(s.work+"/.tutti-*-completed-????????????????"))(t) != nil })
	dead := exec.Command(s.work+"/tutti", "dead", "ash1")
	dead.Env = []string{"TUTTI_CREDENTIAL=" + s.Folder.Credential()}
	check(t, dead.Run())
	job := s.await(id, "its end or a hold", func(job *tuttiv1.Job) bool {
		return job.Ended != 0 || job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
	})
	t.Run("runs", func(t *testing.T) {
		if job.Ended == 0 {
			t.Skip("the bridge was too slow to see the pilot fall silent, and so held the workflow")
		}
		if runs := s.read("runs-0"); job.Summary.State != tuttiv1.State_STATE_COMPLETED || runs != "ran" {
			t.Errorf("its script said %q, and it is %v", runs, job.Summary)
		}
	})
}

func TestBridgeHoldsAPieceThatFailsAfterACutAmongItsNodes(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	s := n.bridgedSite()
	id := s.submit(s.workflow(counted+"until [ -e enough ]; do sleep 0.1; done; exit 1", counted)).Id
	s.read("runs-0")
	time.Sleep(5 * time.Second)
	mend := n.cut("ash2")
	time.Sleep(8 * time.Second)
	s.touch("enough")
	check(t, mend())
	job, held := s.awaitFate(id)
	t.Run("fate", func(t *testing.T) {
		if !held && job.Attempt > 1 {
			t.Skip("the cut outlasted a lease that was slow to grow")
		}
		if !held || !strings.Contains(job.Summary.Reason, "cut off") {
			t.Errorf("it is %v", job.Summary)
		}
	})
}

func TestBridgeHoldsAPieceThatFailsForASlurmdWhichHung(t *testing.T) {
	s := newBridgedSite(t, true)
	id := s.submit(s.workflow(`echo > up; until [ -e enough ]; do sleep 0.1; done
srun true; echo $? > code; until [ -e back ]; do sleep 0.1; done; exit $(cat code)`, "true")).Id
	s.read("up")
	s.signal("ash2", syscall.SIGSTOP)
	s.touch("enough")
	if code := s.read("code"); code == "0" {
		t.Fatal("its step did not fail")
	}
	s.signal("ash2", syscall.SIGCONT)
	s.touch("back")
	var wrong error
	if job, _ := s.awaitFate(id); job.Ended != 0 {
		wrong = fmt.Errorf("it is %v", job.Summary)
	}
	knownbug.Expect(t, "G10-1", wrong)
}
