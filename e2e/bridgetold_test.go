//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	sitefile "tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/server/slurmcli"
)

func TestBridgeHoldsAWorkflowWhoseBatchScriptIsKilled(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{"by itself": "sleep 600", "with a step": "srun sleep 600; true"} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true)
			id := s.submit(s.workflow(counted+"[ $TUTTI_ATTEMPT = 1 ] || exit 0\necho $$ > script; echo $SLURM_JOB_ID > job\n"+script, counted)).Id
			job, struck := s.read("job"), time.Now()
			s.slurm(ash, "scancel", "--batch", job)
			s.within("the script's end", struck, s.deathOf(s.pidsIn("script")), aloneLimit)
			s.wantHeld(id, "died of signal 9")
		})
	}
}

func TestBridgeLearnsOfAKilledBatchScriptThatSlurmHasForgotten(t *testing.T) {
	s := newBridgedSite(t, true, "MinJobAge=40")
	id := s.submit(s.workflow(counted+"[ $TUTTI_ATTEMPT = 1 ] || exit 0\necho $SLURM_JOB_ID > job; sleep 600", counted+"[ $TUTTI_ATTEMPT != 1 ] || sleep 600")).Id
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.awaitReaper()
	undo := s.kill(ash, trace.AllReplicas)
	s.slurm(ash, "scancel", "--batch", s.read("job"))
	s.reviveOnceForgotten(undo)
	s.wantHeld(id, "died of signal 9")
}

func TestBridgePassesOnSignalsThatWouldKillAShell(t *testing.T) {
	s := newBridgedSite(t, true)
	script := counted + `[ $TUTTI_ATTEMPT = 1 ] || exit 0
for name in 6 11 13 34 40; do trap "echo $name > $name" $name; done
echo $SLURM_JOB_ID > job; until [ -e enough ]; do sleep 0.1; done`
	id := s.submit(s.workflow(script, counted)).Id
	for _, sent := range [][2]string{{"--batch", "40"}, {"--batch", "13"}, {"--full", "34"}, {"--full", "6"}, {"--full", "11"}} {
		s.slurm(ash, "scancel", sent[0], "--signal="+sent[1], s.read("job"))
		s.read(sent[1])
	}
	s.touch("enough")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantOneRun()
}

func TestBridgeTellsSlurmAndTheScriptWhenAPieceEnds(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(`echo $SLURM_JOB_ID ${TUTTI_START%.*} $SLURM_JOB_END_TIME > told; until [ -e enough ]; do sleep 0.1; done`, "true")
	spec.Limit = 130 // Slurm is asked for 3 minutes.
	id := s.submit(spec).Id
	var job, start, end, slurms int64
	must(fmt.Sscan(s.read("told"), &job, &start, &end))(s)
	if end != start+130 {
		t.Errorf("it runs from %d, and is told of an end at %d", start, end)
	}
	s.eventually("Slurm's end to follow the piece's", func() bool {
		slurms = s.slurmsEnd(fmt.Sprint(job))
		return slurms <= end+11
	})
	if slurms < end+10 {
		t.Errorf("Slurm would end it %d s after its limit", slurms-end)
	}
	s.touch("enough")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeLeavesNoLimitThatReachesPastAnEarlierEnd(t *testing.T) {
	t.Parallel()
	cluster, program := startSlurm(t, "ash"), openFolder(t)+"/pilot"
	check(t, os.WriteFile(program, []byte("#!/bin/sh\n[ $2 = clean ] || sleep 600\n"), 0o755))
	s := &subject{
		T: t, Slurm: slurmcli.New(sitefile.Slurm{Conf: cluster.Conf, Commands: slurmlocal.Commands, Program: program}, &wire.PilotTicket{}),
		now: func() core.Time { return core.Time(time.Now().UnixNano()) }, pass: time.Sleep,
	}
	check(t, s.Reserve(bridge.Reservation{Label: "p", Names: "ash3", From: s.in(1), Until: s.in(3600)}, owner))
	check(t, s.Submit(bridge.Submission{Label: "p-0", User: owner, Size: 1, Limit: 10 * time.Minute, Ticket: &wire.PilotTicket{}, Reservation: "p", Names: "ash3"}))
	job := s.await("p-0", 1, is(bridge.Running))
	for _, seconds := range [][2]int{{680, 620}, {690, 617}, {749, 659}, {1000, 600}, {631, 601}, {750, 645}} {
		for _, length := range seconds {
			check(t, s.Prolong(&job, job.Start.Add(time.Duration(length)*time.Second)))
			job = s.await("p-0", 1, is(bridge.Running))
		}
		if job.End.Sub(job.Start) != time.Duration(seconds[1])*time.Second || job.Limit != 10*time.Minute {
			t.Errorf("after %d it lasts %v, with a limit of %v", seconds, job.End.Sub(job.Start), job.Limit)
		}
	}
}

func TestBridgeGivesTasksTuttisVariablesWhateverWasExported(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(`srun --nodes=1 --ntasks=1 /bin/sh -c 'echo piece $TUTTI_PIECE > said'`, "true")
	spec.Pieces[0].Script.Env = append(spec.Pieces[0].Script.Env, "SLURM_EXPORT_ENV=NONE")
	s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	if said := s.read("said"); said != "piece 0" {
		t.Errorf("the task said %q", said)
	}
}

func TestBridgeLeavesASuspendedPieceItsLimitThoughItIsDown(t *testing.T) {
	t.Parallel()
	for name, seen := range map[string]bool{"at the resume": true, "throughout": false} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true)
			spec := s.workflow(counted+`echo $SLURM_JOB_END_TIME > end; echo $SLURM_JOB_ID > job
until [ $(date +%s) -gt $((SLURM_JOB_END_TIME - 4)) ]; do sleep 0.2; done; echo yes > whole`, counted)
			spec.Limit = 95 // With the wait at the gate, Slurm's is then a minute.
			id := s.submit(spec).Id
			job := s.read("job")
			time.Sleep(10 * time.Second) // The lease comes to cover the limit.
			suspend := func() {
				s.slurm(ash, "scontrol", "suspend", job)
				time.Sleep(4 * time.Second) // A resume that came at once could overtake it, and Slurm would leave the script stopped.
			}
			if seen {
				suspend()
			}
			undo := s.kill(ash, trace.AllReplicas)
			if !seen {
				suspend()
			}
			s.slurm(ash, "scontrol", "resume", job)
			for end := must(strconv.ParseInt(s.read("end"), 10, 64))(s); time.Now().Unix() < end-6; time.Sleep(time.Second / 2) {
				if slurms := s.slurmsEnd(job); slurms <= time.Now().Unix() {
					t.Fatalf("Slurm may kill its job, %d s within its limit", end-slurms)
				}
			}
			s.read("whole")
			check(t, undo())
			s.finish(id, tuttiv1.State_STATE_COMPLETED)
			s.wantOneRun()
		})
	}
}

func (s *bridgedSite) slurmsEnd(job string) int64 {
	said := s.slurm(ash, "squeue", "--noheader", "--jobs="+job, "--format=%e")
	return must(time.ParseInLocation("2006-01-02T15:04:05", said, time.Local))(s).Unix()
}

func TestBridgeChargesForNoNodeThatWasGivenBack(t *testing.T) {
	s := newBridgedSite(t, true)
	id := s.submit(s.workflow("scontrol update JobId=$SLURM_JOB_ID NumNodes=1; echo yes > shrunk; sleep 15; until [ -e enough ]; do sleep 0.1; done", "true")).Id
	s.read("shrunk")
	s.slurm(ash, "sbatch", "--nodes=2", "--time=1", "--output=/dev/null", "--wrap=touch "+s.work+"/enough")
	run := s.finish(id, tuttiv1.State_STATE_COMPLETED).Runs[0]
	if lasted := run.Ended - run.Started; run.GetNodeSeconds() < lasted || run.GetNodeSeconds() > lasted+5 || run.Cpus != 2 {
		t.Errorf("its run is %v", run)
	}
}

func TestBridgeLeavesAJobCompletedWhoseBatchScriptWasStopped(t *testing.T) {
	s := newBridgedSite(t, true)
	s.finish(s.submit(s.workflow("echo $SLURM_JOB_ID > job; scancel --batch --signal=TSTP $SLURM_JOB_ID; sleep 2", "true")).Id, tuttiv1.State_STATE_COMPLETED)
	s.nothingLeft()
	if state := s.slurm(ash, "squeue", "--noheader", "--states=all", "--jobs="+s.read("job"), "--format=%T"); state != "COMPLETED" {
		t.Errorf("Slurm has it as %s", state)
	}
}
