package slurm

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
)

// halfEnded is a running workflow whose piece on corvid ended after 5 s.
func halfEnded() *tuttiv1.Summary {
	job := queued(7000, "basalt:2+corvid:2", 0)
	job.State, job.Start, job.Nodes = tuttiv1.State_STATE_RUNNING, noon, []string{"n[0001-0002]", "g[9-10]"}
	job.Uses = []*tuttiv1.PieceUse{{}, {Ended: noon + 5}}
	return job
}

func TestAPieceThatHasEndedIsNotRunning(t *testing.T) {
	r := newRig(t, halfEnded())
	r.prints("squeue -h -o %i~%t", "7000+0 R")
	r.prints("squeue -h -p corvid -t R")
	r.prints("squeue -h -t CG -o %i~%T~%M~%e", "7000+1 COMPLETING 0:05 2020-03-01T12:00:05")
	r.prints("sacct -nP -s R -o JobID", "7000+0")
	r.prints("sacct -nP -j 7000+1 -o State,Elapsed,CPUTimeRAW", "COMPLETING|00:00:05|80")
	r.prints("scancel -t R")
	if len(r.cancelled) != 1 {
		t.Errorf("cancelled %v", r.cancelled)
	}
}

func TestAnUnfinishedWorkflowIsListedThoughAllItsPiecesHaveEnded(t *testing.T) {
	job := halfEnded()
	job.Uses[0].Ended = noon + 9
	newRig(t, job).prints("squeue -h -o %i~%t", "7000+0 CG", "7000+1 CG")
}

func TestEachClusterIsChargedForItsOwnPiece(t *testing.T) {
	job := halfEnded()
	job.State, job.Ended, job.NodeSeconds, job.Cpus = tuttiv1.State_STATE_FAILED, noon+100, 240, []int64{192, 16}
	job.Uses = []*tuttiv1.PieceUse{{Ended: noon + 100, NodeSeconds: 200}, {Ended: noon + 5, NodeSeconds: 40}}
	newRig(t, job).prints("sacct -nP -j 7000 -o Cluster,State,ElapsedRaw,CPUTimeRAW", "basalt|FAILED|100|19200", "corvid|FAILED|5|320")
}

func TestWhatScriptsReadFromScontrol(t *testing.T) {
	r := newRig(t, queued(2001, "basalt:3", tuttiv1.Cause_CAUSE_RESOURCES))
	r.paths = &tuttiv1.Paths{Dir: "/home/ann", File: "/home/ann/job.sh", Output: "logs/%x-%j-%N.out", Patterns: true}
	got, _, _ := r.run("scontrol show job 2001")
	for _, want := range []string{
		"\n   Command=/home/ann/job.sh\n", "\n   StdOut=/home/ann/logs/job.sh-2001-%N.out\n", " NumTasks=3 CPUs/Task=1 ",
		"\n   AllocTRES=(null)\n", "\n   TresPerNode=gres/gpu:4\n",
	} {
		if !strings.Contains(got, want) {
			t.Errorf("no %q in %s", want, got)
		}
	}
}

func TestAScriptNeverReadsThatItsOwnJobIsPending(t *testing.T) {
	r, calls := newRig(t, queued(2001, "basalt:1", 0)), 0
	t.Setenv("TUTTI_JOB_ID", "2001")
	r.refuse = func(apitest.Call) error {
		if calls++; calls == 3 {
			started := queued(2001, "basalt:1", 0)
			started.State, started.Start, started.Nodes = tuttiv1.State_STATE_RUNNING, noon, []string{"n0001"}
			r.jobs = []*tuttiv1.Summary{started}
		}
		return nil
	}
	r.prints("squeue -h -j 2001 -o %t~%N", "R n0001")
}

func TestAnEmptyHostListDoesNotStandForTheJobsOwn(t *testing.T) {
	t.Setenv("SLURM_JOB_NODELIST", "n[1-2]")
	r := newRig(t)
	r.prints("scontrol show hostnames", "n1", "n2")
	r.fails("scontrol show hostnames ~", 1, "empty")
}
