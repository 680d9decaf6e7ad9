//go:build slurm

package e2e

import (
	"fmt"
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

// stubbornSteps is a script whose two tasks leave their process ids in files, and end only by SIGKILL.
// A later attempt ends at once.
const stubbornSteps = `[ $TUTTI_ATTEMPT = 1 ] || exit 0
trap '' TERM; echo $$ > script-$TUTTI_PIECE
srun sh -c 'trap "" TERM; echo $$ > task-$TUTTI_PIECE-$SLURM_PROCID; exec sleep 600' & exec sleep 600`

// stubbornPids waits for those scripts, and returns all their processes.
func (s *bridgedSite) stubbornPids() pids {
	return s.pidsIn("script-0", "script-1", "task-0-0", "task-0-1", "task-1-0", "task-1-1")
}

func (s *bridgedSite) signal(daemon string, signal syscall.Signal) {
	check(s, s.slurms[ash].Signal(daemon, signal))
}

func TestBridgeCancelKillsTasksWhileSlurmctldIsDown(t *testing.T) {
	s := newBridgedSite(t, false)
	id := s.submit(s.workflow(stubbornSteps, stubbornSteps)).Id
	all := s.stubbornPids()
	s.signal(slurmlocal.Controller, syscall.SIGKILL)
	cancelled := time.Now()
	must(s.client.Cancel(s.ctx, id))(t)
	s.within("the kill", cancelled, s.deathOf(all), aloneLimit)
	check(t, s.slurms[ash].Revive(slurmlocal.Controller))
	s.nothingLeft()
}

func TestBridgeRepairsWhatACrashOfSlurmctldLost(t *testing.T) {
	s := newBridgedSite(t, false)
	spec := s.workflow(stamp, stamp)
	spec.Begin = float64(time.Now().Add(30 * time.Second).Unix())
	id := s.submit(spec).Id
	s.reservation()
	s.signal(slurmlocal.Controller, syscall.SIGKILL)
	check(t, s.slurms[ash].Revive(slurmlocal.Controller))
	// Whether or not the crash took it, one that is lost later is made again.
	s.await(id, "a promise", inState(tuttiv1.State_STATE_PROMISED))
	s.wantJointStart(s.finish(id, tuttiv1.State_STATE_COMPLETED))
	s.nothingLeft()

	promised := s.promise(s.workflow("true", "true"), 4*time.Minute)
	name := s.reservation()
	s.slurm(ash, "scontrol", "delete", "ReservationName="+name)
	if again := s.reservation(); again != name {
		t.Errorf("%s came back as %s", name, again)
	}
	time.Sleep(6 * time.Second)
	must(s.client.Cancel(s.ctx, promised.Id))(t)
	s.nothingLeft()
	// This crash is likely to bring the reservation back.
	s.signal(slurmlocal.Controller, syscall.SIGKILL)
	check(t, s.slurms[ash].Revive(slurmlocal.Controller))
	s.within("the repair", time.Now(), s.nothingLeft(), aloneLimit)
}

func (s *bridgedSite) awaitReaper() {
	s.eventually("the reaper", func() bool {
		return strings.Contains(s.slurm(ash, "squeue", "--noheader", "--Format=admin_comment"), "watched")
	})
}

func TestBridgeHoldsGoWithEveryReplicaDead(t *testing.T) {
	s := newBridgedSite(t, false)
	s.promise(s.workflow("true", "true"), time.Hour)
	// This one's pilots are at their gates.
	near := s.promise(s.workflow(stamp, stamp), time.Minute)
	s.eventually("a pilot", func() bool { return s.slurm(ash, "squeue", "--noheader", "--states=R") != "" })
	s.awaitReaper()
	killed := time.Now()
	undos := []func() error{s.kill(ash, trace.AllReplicas), s.kill(birch, trace.AllReplicas)}
	s.within("the release", killed, s.nothingLeft(), aloneLimit)
	for _, undo := range undos {
		check(t, undo())
	}
	s.wantJointStart(s.finish(near.Id, tuttiv1.State_STATE_COMPLETED))
}

func TestBridgePiecesDieWithTheirLeases(t *testing.T) {
	s := newBridgedSite(t, false)
	spec := s.workflow(stubbornSteps, stubbornSteps)
	id := s.submit(spec).Id
	s.read("script-0")
	undo := s.kill(parent, trace.AllReplicas)
	all := s.stubbornPids()
	// With its controller down, only its guards can end ash's tasks.
	s.signal(slurmlocal.Controller, syscall.SIGSTOP)
	first := s.eventually("a script's death", func() bool { return !all[:1].alive() || !all[1:2].alive() })
	s.within("the partner's death", first, s.deathOf(all), aloneLimit)
	s.signal(slurmlocal.Controller, syscall.SIGCONT)
	check(t, undo())
	must(s.client.Cancel(s.ctx, id))(t)
	s.nothingLeft()
}

func TestBridgeLearnsFromSlurmOfAnEndThatItMissed(t *testing.T) {
	s := newBridgedSite(t, false)
	script := "echo ran >> runs-$TUTTI_PIECE; while [ ! -e enough ]; do sleep 0.1; done"
	id := s.submit(s.workflow(script, script)).Id
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	undo := s.kill(ash, trace.AllReplicas)
	s.touch("enough")
	s.eventually("the pilot to leave", func() bool { return s.slurm(ash, "squeue", "--noheader", "--states=R") == "" })
	check(t, undo())
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantOneRun()
}

// missEnd has ash's bridge away from before a workflow's end until Slurm has forgotten its piece.
// Meanwhile the partition is in the given state. In DRAIN it takes no job, and so no receipt.
func (s *bridgedSite) missEnd(ending, partition string) (id uint64) {
	script := "echo ran >> runs-$TUTTI_PIECE; while [ ! -e enough ]; do sleep 0.1; done; "
	id = s.submit(s.workflow(script+ending, script)).Id
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	pilot := s.slurm(ash, "squeue", "--noheader", "--states=R", "--format=%j")
	undo := s.kill(ash, trace.AllReplicas)
	s.slurm(ash, "scontrol", "update", "PartitionName=batch", "State="+partition)
	s.touch("enough")
	s.eventually("Slurm to forget the job", func() bool { return s.slurm(ash, "squeue", "--noheader", "--states=all", "--name="+pilot) == "" })
	s.slurm(ash, "scontrol", "update", "PartitionName=batch", "State=UP")
	check(s, undo())
	return id
}

func (s *bridgedSite) wantOneRun() {
	s.nothingLeft()
	if runs := s.read("runs-0") + " " + s.read("runs-1"); runs != "ran ran" {
		s.Errorf("the pieces said %q", runs)
	}
}

func TestBridgeLearnsOfAnEndThatSlurmHasForgotten(t *testing.T) {
	t.Parallel()
	for code, want := range map[int32]tuttiv1.State{0: tuttiv1.State_STATE_COMPLETED, 75: tuttiv1.State_STATE_FAILED} {
		t.Run(want.String(), func(t *testing.T) {
			s := newBridgedSite(t, false, "MinJobAge=2")
			if job := s.finish(s.missEnd(fmt.Sprint("exit ", code), "UP"), want); job.ExitCode != code {
				t.Errorf("the exit code is %d", job.ExitCode)
			}
			s.wantOneRun()
		})
	}
}

func TestBridgeHoldsAWorkflowWhoseEndNobodyKnows(t *testing.T) {
	s := newBridgedSite(t, false, "MinJobAge=2")
	id := s.missEnd("true", "DRAIN")
	var job *tuttiv1.Job
	s.eventually("a hold", func() bool {
		job, _ = s.client.Peek(s.ctx, id) // It is refused until the bridge is back.
		return job.GetAttempt() > 1
	})
	if job.Summary.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES || !strings.Contains(job.Summary.Reason, "may have completed") {
		t.Errorf("it is %v", job.Summary)
	}
	s.wantOneRun()
}

func TestBridgeFollowsWhatEndsAPiecesJob(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		strike func(s *bridgedSite)
		want   tuttiv1.State
	}{
		"scancel": {func(s *bridgedSite) { s.slurm(ash, "scancel", "--user="+owner) }, tuttiv1.State_STATE_CANCELLED},
		"a node is set down": {func(s *bridgedSite) {
			s.slurm(ash, "scontrol", "update", "NodeName=ash2", "State=DOWN", "Reason=test")
		}, tuttiv1.State_STATE_COMPLETED},
		"the pilot is killed": {func(s *bridgedSite) {
			// The script's parent is its watchdog, whose parent is the pilot.
			check(s, syscall.Kill(s.parentOf(s.parentOf(must(strconv.Atoi(s.read("script-0")))(s))), syscall.SIGKILL))
		}, tuttiv1.State_STATE_COMPLETED},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, false)
			id := s.submit(s.workflow(stubbornSteps, stubbornSteps)).Id
			all, struck := s.stubbornPids(), time.Now()
			test.strike(s)
			s.within("the end of both pieces", struck, s.deathOf(all), aloneLimit)
			s.finish(id, test.want)
			s.nothingLeft()
		})
	}
}

func (s *bridgedSite) parentOf(pid int) int {
	return must(must(procfs.NewProc(pid))(s).Stat())(s).PPID
}

func TestBridgeStartsNoPieceIfASlurmdIsLostBeforeTheGate(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			s := newBridgedSite(t, false)
			s.signal("ash2", signal)
			script := "echo $TUTTI_ATTEMPT $TUTTI_START >> runs-$TUTTI_PIECE"
			spec := s.workflow(script, script)
			spec.Pieces[0].Nodes = 3
			id := s.submit(spec).Id
			s.await(id, "the start to be given up", func(job *tuttiv1.Job) bool { return job.Attempt > 1 })
			if signal == syscall.SIGKILL {
				check(t, s.slurms[ash].Revive("ash2"))
			} else {
				s.signal("ash2", syscall.SIGCONT)
			}
			s.finish(id, tuttiv1.State_STATE_COMPLETED)
			if a, b := s.read("runs-0"), s.read("runs-1"); a != b || strings.Contains(a, "\n") {
				t.Errorf("the pieces ran as %q and %q", a, b)
			}
			s.nothingLeft()
		})
	}
}
