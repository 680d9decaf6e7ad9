//go:build slurm

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/lab/trace"
	"tutti/internal/server/slurmcli"
)

// counted is a script's first line, for wantOneRun.
const counted = "echo ran >> runs-$TUTTI_PIECE\n"

// Each of these does something to its own Slurm job that is no failure of the site's.
func TestBridgeRunsOnceWhateverAScriptDoesToItsJob(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"a new name":               "scontrol update JobId=$SLURM_JOB_ID JobName=' stage 2, of 3 ' && sleep 10",
		"giving a node back":       "scontrol update JobId=$SLURM_JOB_ID NumNodes=1 && sleep 10",
		"a SIGTERM for all of it":  "trap 'sleep 7; exit 0' TERM; scancel --full --signal=TERM $SLURM_JOB_ID; sleep 60 & wait; exit 1",
		"a SIGTERM for its script": "trap 'exit 0' TERM; scancel --batch --signal=TERM $SLURM_JOB_ID; sleep 60 & wait; exit 1",
		// The guards are step 0. The lease that they had ends within the sleep.
		"scancel of the first step": "scancel $SLURM_JOB_ID.0; sleep 100",
		"a SIGTERM for the steps":   "srun sh -c 'trap : TERM; touch up; sleep 5; sleep 10' & while [ ! -e up ]; do sleep 0.1; done; sleep 1; scancel --signal=TERM $SLURM_JOB_ID; wait $!",
	} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true)
			s.finish(s.submit(s.workflow(counted+script, counted)).Id, tuttiv1.State_STATE_COMPLETED)
			s.wantOneRun()
		})
	}
}

func TestBridgeFreesAPiecesNodesBeforeItsSiblingEnds(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow("echo $SLURM_JOB_NODELIST > first", "true")
	last := proto.CloneOf(spec.Pieces[0])
	last.Nodes, last.Script.Text = 1, "while [ ! -e enough ]; do sleep 0.1; done; srun true"
	spec.Pieces = append(spec.Pieces, last)
	id := s.submit(spec).Id
	s.slurm(ash, "sbatch", "--nodelist="+s.read("first"), "--time=1", "--output=/dev/null", "--wrap=touch "+s.work+"/enough")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.nothingLeft()
}

// cancelPiece has the owner cancel the Slurm job of a workflow's piece, once that runs.
func (s *bridgedSite) cancelPiece(before func()) (id uint64) {
	id = s.submit(s.workflow(counted+"echo $SLURM_JOB_ID > job; sleep 600", counted+"sleep 600")).Id
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	before()
	s.slurm(ash, "scancel", s.read("job"))
	return id
}

func TestBridgeWaitsOutAnEpilogForSlurmsVerdict(t *testing.T) {
	epilog := openFolder(t) + "/epilog"
	check(t, os.WriteFile(epilog, []byte("#!/bin/sh\nsleep 8\n"), 0o755))
	s := newBridgedSite(t, true, "Epilog="+epilog)
	s.finish(s.cancelPiece(func() {}), tuttiv1.State_STATE_CANCELLED)
	s.wantOneRun()
}

func TestBridgeLearnsOfAScancelIfItGoesDownDuringTheEpilog(t *testing.T) {
	epilog := openFolder(t) + "/epilog"
	check(t, os.WriteFile(epilog, []byte("#!/bin/sh\nsleep 15\n"), 0o755))
	s := newBridgedSite(t, true, "Epilog="+epilog, "MinJobAge=40")
	id := s.cancelPiece(s.awaitReaper)
	time.Sleep(4 * time.Second) // The pilot has told of its end, and been dismissed.
	s.wantCancelledOnceForgotten(id, s.kill(ash, trace.AllReplicas))
}

func TestBridgeLearnsOfAScancelThatSlurmHasForgotten(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{"under its own name": "Comment=ocean", "renamed": "JobName=ocean"} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true, "MinJobAge=40")
			var undo func() error
			id := s.cancelPiece(func() {
				s.slurm(ash, "scontrol", "update", "JobId="+s.read("job"), change)
				s.awaitReaper()
				undo = s.kill(ash, trace.AllReplicas)
			})
			s.wantCancelledOnceForgotten(id, undo)
		})
	}
}

func TestBridgeLearnsOfAScancelAfterItsReaperHasDied(t *testing.T) {
	s := newBridgedSite(t, true, "MinJobAge=40")
	var undo func() error
	id := s.cancelPiece(func() {
		s.awaitReaper()
		time.Sleep(20 * time.Second) // The lease then far outlasts the pulse.
		undo = s.kill(ash, trace.AllReplicas)
		s.eventually("the reaper to sweep", func() bool { return !strings.Contains(s.slurm(ash, "squeue", "--format=%j"), "pulse") })
		// A service manager does this when it restarts the controller.
		for _, p := range must(procfs.AllProcs())(s) {
			if words, _ := p.CmdLine(); len(words) > 2 && words[1] == slurmcli.ReaperWord && words[2] == s.slurms[ash].Conf {
				check(t, syscall.Kill(p.PID, syscall.SIGKILL))
			}
		}
	})
	s.wantCancelledOnceForgotten(id, undo)
}

// reviveOnceForgotten revives the bridge when Slurm no longer lists the job of cancelPiece.
func (s *bridgedSite) reviveOnceForgotten(revive func() error) {
	for job := s.read("job"); slices.Contains(strings.Fields(s.slurm(ash, "squeue", "--noheader", "--states=all", "--format=%i")), job); {
		check(s, s.ctx.Err())
		time.Sleep(time.Second)
	}
	check(s, revive())
}

func (s *bridgedSite) wantCancelledOnceForgotten(id uint64, revive func() error) {
	s.reviveOnceForgotten(revive)
	s.finish(id, tuttiv1.State_STATE_CANCELLED)
	s.wantOneRun()
}

// onSecondNode begins a script whose first attempt works on its second node until that is lost.
// A later one leaves its count of restarts, and ends.
const onSecondNode = `[ $TUTTI_ATTEMPT = 1 ] || { echo $SLURM_RESTART_COUNT > restarts; exit 0; }
srun --nodes=1 --ntasks=1 --relative=1 sh -c 'echo $SLURM_JOB_ID > job; exec sleep 600'`

// shutDownSecondNode sends SIGTERM to the job's processes there.
func (s *bridgedSite) shutDownSecondNode() {
	for line := range strings.Lines(s.slurm(ash, "scontrol", "listpids", s.read("job"), "ash2")) {
		if pid, err := strconv.Atoi(strings.Fields(line)[0]); err == nil && pid > 1 {
			_ = syscall.Kill(pid, syscall.SIGTERM) // It may have ended.
		}
	}
}

func TestBridgeRunsAgainWhateverAScriptMakesOfALostNode(t *testing.T) {
	t.Parallel()
	const unfinished = "[ $TUTTI_ATTEMPT != 1 ] || sleep 600"
	for name, test := range map[string]struct {
		then, partner string
		strike        func(*bridgedSite)
	}{
		"a shutdown":           {"", "true", (*bridgedSite).shutDownSecondNode},
		"a shutdown, and exit": {"; true", unfinished, (*bridgedSite).shutDownSecondNode},
		"down, while the first node's slurmd is away": {"; true", unfinished, func(s *bridgedSite) {
			s.signal("ash1", syscall.SIGSTOP)
			s.slurm(ash, "scontrol", "update", "NodeName=ash2", "State=DOWN", "Reason=test")
			time.Sleep(5 * time.Second)
			s.signal("ash1", syscall.SIGCONT)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true)
			id := s.submit(s.workflow(onSecondNode+test.then, test.partner)).Id
			s.read("job")
			test.strike(s)
			if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt < 2 {
				t.Fatalf("it ran once: %v", job)
			}
			if restarts := s.read("restarts"); restarts != "1" {
				t.Errorf("SLURM_RESTART_COUNT is %q", restarts)
			}
		})
	}
}

func TestBridgeRunsAPreemptedPieceAgainUnlessItExitsWithZero(t *testing.T) {
	t.Parallel()
	const untilPreempted = "echo $SLURM_JOB_ID > job; until squeue --noheader --jobs=$SLURM_JOB_ID --Format=PreemptTime | grep -q '[0-9]'; do sleep 0.2; done"
	for name, test := range map[string]struct {
		script string
		held   bool
	}{
		"its step is killed":        {onSecondNode, false},
		"and the script goes on":    {onSecondNode + "; true", true},
		"after a step has failed":   {"srun false\n" + onSecondNode + "; true", true},
		"after it has ended a step": {"srun -N1 -n1 sh -c 'kill $$'; " + untilPreempted, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true, "PreemptType=preempt/partition_prio", "PreemptMode=CANCEL")
			s.slurm(ash, "scontrol", "update", "PartitionName=batch", "GraceTime=120")
			id := s.submit(s.workflow(test.script, "until [ -e enough ]; do sleep 0.1; done; echo yes > whole")).Id
			s.preempt()
			s.eventually("the piece's end", func() bool {
				return s.slurm(ash, "squeue", "--noheader", "--states=R,CG", "--jobs="+s.read("job")) == ""
			})
			time.Sleep(2 * time.Second)
			s.touch("enough")
			if job, held := s.awaitFate(id); held != test.held || job.Ended != 0 {
				t.Fatalf("it is %v", job.Summary)
			} else if held {
				s.read("whole")
				must(s.client.Settle(s.ctx, id, true))(t)
				s.finish(id, tuttiv1.State_STATE_COMPLETED)
			}
		})
	}
}

func TestBridgeAsksAgainWhetherANodeWasGivenBack(t *testing.T) {
	s := newBridgedSite(t, true)
	id := s.submit(s.workflow(counted+"scontrol update JobId=$SLURM_JOB_ID NumNodes=1; echo yes > shrunk; until [ -e enough ]; do sleep 0.1; done", counted)).Id
	s.read("shrunk")
	s.signal(slurmlocal.Controller, syscall.SIGSTOP)
	time.Sleep(7 * time.Second)
	s.signal(slurmlocal.Controller, syscall.SIGCONT)
	s.touch("enough")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantOneRun()
}

func TestBridgePassesOnEachSignalForTheBatchScriptOnce(t *testing.T) {
	s := newBridgedSite(t, true)
	script := counted + `for name in USR1 USR2 INT ALRM; do trap "echo $name >> got; echo > $name" $name; done
(sleep 600 &); echo $SLURM_JOB_ID > job; until [ -e enough ]; do sleep 0.1; done`
	id := s.submit(s.workflow(script, counted)).Id
	for _, sent := range [][2]string{{"--batch", "USR1"}, {"--full", "USR2"}, {"--batch", "INT"}, {"--batch", "ALRM"}} {
		s.slurm(ash, "scancel", sent[0], "--signal="+sent[1], s.read("job"))
		s.read(sent[1])
	}
	s.touch("enough")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantOneRun()
	if got := strings.Fields(s.read("got")); len(got) != 4 {
		t.Errorf("the script had %v", got)
	}
}

func TestBridgeStopsAScriptWhoseGuardHasLostItsLease(t *testing.T) {
	s := newBridgedSite(t, true)
	// The lease cannot grow while a guard is paused, which it is from the script's first line.
	pause := `[ $TUTTI_ATTEMPT != 1 ] || scontrol listpids $SLURM_JOB_ID.0 ash2 | awk 'NR > 1 { print $1 }' | tee guard | xargs kill -STOP` + "\n"
	id := s.submit(s.workflow(pause+"trap 'echo > stopped' TERM\n"+onSecondNode+" & wait", "true")).Id
	guard := must(strconv.Atoi(strings.Fields(s.read("guard"))[0]))(s)
	s.await(id, "a silence", inState(tuttiv1.State_STATE_UNKNOWN))
	s.read("stopped")
	_ = syscall.Kill(guard, syscall.SIGCONT) // Slurm may have ended it.
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeGivesTasksTheirGraceAndTheOwnersTMPDIR(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(`srun sh -c 'trap "sleep 1; echo $TMPDIR > saved-$SLURM_PROCID; exit" TERM; echo > up-$SLURM_PROCID; while :; do sleep 0.1; done'`, "true")
	tmp := s.work + "/tmp"
	spec.Pieces[0].Script.Env = append(spec.Pieces[0].Script.Env, "TMPDIR="+tmp)
	id := s.submit(spec).Id
	s.read("up-0")
	s.read("up-1")
	must(s.client.Cancel(s.ctx, id))(t)
	s.nothingLeft()
	for _, name := range []string{"saved-0", "saved-1"} {
		if saved, err := os.ReadFile(s.work + "/" + name); err != nil || string(saved) != tmp+"\n" {
			t.Errorf("%s has %q: %v", name, saved, err)
		}
	}
}

func TestBridgeSaysWhyTuttiRunIsRefused(t *testing.T) {
	s := newBridgedSite(t, true)
	s.finish(s.submit(s.workflow("/proc/$PPID/exe run true 2>&1 | head -n 1 > said", "true")).Id, tuttiv1.State_STATE_COMPLETED)
	if said := s.read("said"); !strings.Contains(said, "use srun") {
		t.Errorf("it said %q", said)
	}
}

func TestBridgeRunsOnceAScriptThatRemovesTheTMPDIRThatItsSiteGaveIt(t *testing.T) {
	prolog := filepath.Join(must(os.MkdirTemp("", "prolog"))(t), "prolog") //nolint:usetesting // The job's owner must reach it.
	t.Cleanup(func() { _ = os.RemoveAll(filepath.Dir(prolog)) })
	check(t, os.Chmod(filepath.Dir(prolog), 0o777))
	check(t, os.WriteFile(prolog, []byte("#!/bin/sh\nmkdir -p $0-$SLURM_JOB_ID\necho export TMPDIR=$0-$SLURM_JOB_ID\n"), 0o755))
	s := newBridgedSite(t, true, "TaskProlog="+prolog)
	s.finish(s.submit(s.workflow(counted+"[ $TUTTI_ATTEMPT != 1 ] || { rm -r "+prolog+"-$SLURM_JOB_ID && sleep 3; }", counted)).Id, tuttiv1.State_STATE_COMPLETED)
	s.wantOneRun()
}
