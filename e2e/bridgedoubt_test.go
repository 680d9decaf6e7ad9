//go:build slurm

package e2e

import (
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/lab/trace"
)

// awaitFate returns a workflow once its first attempt is over, and whether it is held in doubt.
func (s *bridgedSite) awaitFate(id uint64) (job *tuttiv1.Job, held bool) {
	s.Helper()
	s.eventually("its end or its requeue", func() bool {
		job, _ = s.client.Peek(s.ctx, id) // It is refused while the bridge is away.
		return job.GetAttempt() > 1 || job.GetEnded() != 0
	})
	return job, job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
}

func (s *bridgedSite) wantHeld(id uint64, reason string) {
	s.Helper()
	if job, held := s.awaitFate(id); !held || !strings.Contains(job.Summary.Reason, reason) {
		s.Fatalf("it is %v, and should be held for %q", job, reason)
	}
	s.wantOneRun()
}

func TestBridgeHoldsAWorkflowWhoseEndItsOwnerMayHaveMeant(t *testing.T) {
	t.Parallel()
	for reason, script := range map[string]string{
		"died of signal 32":  "scancel --batch --signal=32 $SLURM_JOB_ID",
		"removed its record": `rm -r $(grep -ao '/tmp/\.tutti\.[[:alnum:]]*' /proc/$(($(ps -o ppid= $PPID)))/cmdline)`,
	} {
		t.Run(reason, func(t *testing.T) {
			s := newBridgedSite(t, true)
			s.wantHeld(s.submit(s.workflow(counted+"sleep 2; "+script+"; sleep 600", counted+"sleep 600")).Id, reason)
		})
	}
}

func TestBridgeRunsAgainUnaidedAPieceThatIsPreemptedAtOnce(t *testing.T) {
	t.Parallel()
	for mode, script := range map[string]string{"CANCEL": "srun sleep 600", "REQUEUE": "trap 'exit 1' TERM; srun sleep 600 & wait $!"} {
		t.Run(mode, func(t *testing.T) {
			s := newBridgedSite(t, true, "PreemptType=preempt/partition_prio", "PreemptMode="+mode)
			const first = "[ $TUTTI_ATTEMPT = 1 ] || exit 0\n"
			id := s.submit(s.workflow(first+"echo $SLURM_JOB_ID > job; "+script, first+"sleep 600")).Id
			s.preempt()
			if job, held := s.awaitFate(id); held || job.Ended != 0 {
				t.Fatalf("it is %v", job)
			}
		})
	}
}

// Such a script may be stopped before it can exit with 0, or just after.
func TestBridgeCompletesNoPieceThatHidesAPreemptionWithNoGrace(t *testing.T) {
	t.Parallel()
	for mode, script := range map[string]string{"CANCEL": "srun sleep 600; true", "REQUEUE": "trap 'exit 0' TERM; srun sleep 600 & wait"} {
		t.Run(mode, func(t *testing.T) {
			s := newBridgedSite(t, true, "PreemptType=preempt/partition_prio", "PreemptMode="+mode)
			const first = "[ $TUTTI_ATTEMPT = 1 ] || exit 0\n"
			id := s.submit(s.workflow(first+"echo $SLURM_JOB_ID > job; "+script, first+"sleep 10")).Id
			s.preempt()
			job, held := s.awaitFate(id)
			if job.Ended != 0 || held && !strings.Contains(job.Summary.Reason, "exited with 0") {
				t.Fatalf("it is %v", job)
			}
		})
	}
}

// preempt has a job of a higher partition take the nodes of the one in the file "job".
func (s *bridgedSite) preempt() {
	s.slurm(ash, "scontrol", "create", "PartitionName=urgent", "Nodes=ALL", "PriorityTier=10")
	nodes := s.slurm(ash, "squeue", "--noheader", "--jobs="+s.read("job"), "--format=%N")
	s.slurm(ash, "scontrol", "create", "reservation", "ReservationName=urgent", "Users=root", "Nodes="+nodes, "StartTime=now", "Duration=5", "Flags=OVERLAP,IGNORE_JOBS")
	s.slurm(ash, "sbatch", "--partition=urgent", "--reservation=urgent", "--nodes=2", "--time=1", "--output=/dev/null", "--wrap=true")
}

func TestBridgeGetsOverTheDeathOfAStepsDaemon(t *testing.T) {
	t.Parallel()
	for name, step := range map[string][2]string{"the script's": {"batch", "ash1"}, "the first guard's": {"0", "ash1"}, "the second guard's": {"0", "ash2"}} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true)
			id := s.submit(s.workflow(counted+"echo $$ > script; echo $SLURM_JOB_ID > job; sleep 20", counted)).Id
			words := strings.Fields(s.slurm(ash, "scontrol", "listpids", s.read("job"), step[1]))
			daemon := must(strconv.Atoi(s.read("script")))(s)
			for row := range slices.Chunk(words, 5) {
				if row[2] == step[0] && row[3] == "0" {
					daemon = must(strconv.Atoi(row[0]))(s)
				}
			}
			for !strings.HasPrefix(must(must(procfs.NewProc(daemon))(s).Comm())(s), "slurmstepd") {
				daemon = s.parentOf(daemon)
			}
			time.Sleep(2 * time.Second)
			check(t, syscall.Kill(daemon, syscall.SIGKILL))
			job := s.await(id, "its end or its requeue", func(job *tuttiv1.Job) bool { return job.Attempt > 1 || job.Ended != 0 })
			if job.Summary.State != tuttiv1.State_STATE_COMPLETED && job.Summary.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
				t.Errorf("its scripts exited with 0, and it is %v", job.Summary)
			}
		})
	}
}

func TestBridgeTakesTheWordOfAFirstNodeThatSlurmGaveUp(t *testing.T) {
	if n := newNetwork(t); n != nil {
		s, id := n.completeUnheard(5 * time.Second)
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
		s.wantOneRun()
	}
}

// The pilot is still asking Slurm as the node returns. If it hears that its job was ended first, the workflow is held.
func TestBridgeWaitsForTheWordOfAFirstNodeThatReturnsAsItsScriptEnds(t *testing.T) {
	if n := newNetwork(t); n != nil {
		s, id := n.completeUnheard(time.Second)
		s.await(id, "a hold or its completion", func(job *tuttiv1.Job) bool {
			held := job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES && strings.Contains(job.Summary.Reason, "it exited with 0")
			return held || job.Summary.State == tuttiv1.State_STATE_COMPLETED
		})
		s.wantOneRun()
	}
}

// completeUnheard has a script exit with 0 on a node that Slurm has given up, and which returns some time later.
func (n *network) completeUnheard(later time.Duration) (*bridgedSite, uint64) {
	s := n.bridgedSite()
	spec := s.workflow(counted+"until [ -e enough ]; do sleep 0.1; done; echo yes > done", counted)
	spec.Pieces[0].Nodes = 1
	id := s.submit(spec).Id
	s.read("runs-0")
	time.Sleep(3 * time.Second) // The lease comes to cover the limit.
	mend := n.cut("ash1")
	s.slurm(ash, "scontrol", "update", "NodeName=ash1", "State=DOWN", "Reason=test")
	s.awaitFate(id)
	time.Sleep(30 * time.Second) // Another attempt would have begun by now.
	s.touch("enough")
	s.read("done")
	time.Sleep(later)
	check(n, mend())
	return s, id
}

func TestBridgeNeedNotBeUpToFreeTheNodesOfAPieceWhoseFirstIsLost(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	s := n.bridgedSite()
	id := s.promise(s.workflow(counted, counted), time.Minute).Id
	s.eventually("the guards", func() bool { return strings.Contains(s.slurm(ash, "squeue", "--steps", "--format=%j"), "guard") })
	s.awaitReaper()
	time.Sleep(3 * time.Second)
	mend, revive, struck := n.cut("ash1"), s.kill(ash, trace.AllReplicas), time.Now()
	s.within("the release", struck, s.eventually("its second node to be free", func() bool {
		return s.slurm(ash, "sinfo", "--noheader", "--nodes=ash2", "--format=%t") == "idle"
	}), aloneLimit)
	check(t, mend())
	check(t, revive())
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeRunsAWorkflowAgainOnceItsFirstNodeIsDeclaredDead(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	s := n.bridgedSite()
	spec := s.workflow(counted+"[ $TUTTI_ATTEMPT != 1 ] || sleep 600", counted)
	spec.Limit = 3600
	id := s.submit(spec).Id
	s.read("runs-0")
	time.Sleep(3 * time.Second)
	n.cut("ash1")
	s.slurm(ash, "scontrol", "update", "NodeName=ash1", "State=DOWN", "Reason=test")
	s.awaitFate(id)
	dead := exec.Command(s.work+"/tutti", "dead", "ash1")
	dead.Env = []string{"TUTTI_CREDENTIAL=" + s.Folder.Credential()}
	if output, err := dead.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeHoldsAPieceThatExitsAtASignalWhichSlurmNeverExplains(t *testing.T) {
	s := newBridgedSite(t, true, "PreemptType=preempt/partition_prio", "PreemptMode=CANCEL")
	s.slurm(ash, "scontrol", "update", "PartitionName=batch", "GraceTime=120")
	id := s.submit(s.workflow(counted+onSecondNode+"; echo > told; until [ -e away ]; do sleep 0.1; done", counted)).Id
	s.preempt()
	s.read("told")
	s.signal(slurmlocal.Controller, syscall.SIGSTOP)
	s.touch("away")
	time.Sleep(30 * time.Second)
	s.signal(slurmlocal.Controller, syscall.SIGCONT)
	s.wantHeld(id, "exited with 0")
}
