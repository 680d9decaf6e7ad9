//go:build slurm

package e2e

import (
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/slurmlocal"
)

// stubbornModel is a step that ignores SIGTERM below a shell that does not. A later attempt notes whether any of it is alive.
var stubbornModel = `[ $TUTTI_ATTEMPT = 1 ] || { ` + countLiving("model-*") + ` > alive; exit 0; }
echo $SLURM_JOB_ID > job
srun sh -c 'sh -c "trap \"\" TERM; echo \$\$ > model-$SLURMD_NODENAME; exec sleep 600" >/dev/null 2>&1; echo tidy'
`

const partnerOfFirstAttempt = "[ $TUTTI_ATTEMPT != 1 ] || sleep 600"

func TestBridgeRunsNoAttemptBesideATaskOfTheLast(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(s *bridgedSite, id uint64){
		"after a requeue": func(s *bridgedSite, id uint64) { must(s.client.Requeue(s.ctx, id, false))(s) },
		"on a node that is set down": func(s *bridgedSite, _ uint64) {
			s.slurm(ash, "scontrol", "update", "NodeName=ash2", "State=DOWN", "Reason=test")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true, "KillWait=120")
			spec := s.workflow(stubbornModel, partnerOfFirstAttempt)
			spec.Grace = new(100.0)
			id := s.submit(spec).Id
			s.read("model-ash1")
			s.read("model-ash2")
			strike(s, id)
			if alive := s.read("alive"); alive != "0" {
				t.Errorf("%s of the first attempt's tasks were alive", alive)
			}
		})
	}
}

func TestBridgeLeavesNoTaskThoughSlurmKillsTheGuardsFirst(t *testing.T) {
	s := newBridgedSite(t, true, "KillWait=2")
	spec := s.workflow("trap '' TERM\n"+strings.Replace(stubbornModel, "srun", "env --default-signal srun", 1)+"sleep 600", "sleep 600")
	spec.Grace = new(100.0)
	s.submit(spec)
	models := s.pidsIn("model-ash1", "model-ash2")
	s.slurm(ash, "scancel", s.read("job"))
	s.deathOf(models)
}

func TestBridgeRunsAgainAPieceThatFailsForADeadSlurmd(t *testing.T) {
	s := newBridgedSite(t, true)
	id := s.submit(s.workflow("[ $TUTTI_ATTEMPT = 1 ] || exit 0; echo > up; until [ -e enough ]; do sleep 0.1; done; srun true", "true")).Id
	s.read("up")
	s.signal("ash2", syscall.SIGKILL)
	s.touch("enough")
	if job, held := s.awaitFate(id); held || job.Ended != 0 {
		t.Fatalf("it is %v", job)
	}
	check(t, s.slurms[ash].Revive("ash2"))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeHoldsAPieceThatFailsForADeadSlurmdWhichIsBack(t *testing.T) {
	s := newBridgedSite(t, true)
	id := s.submit(s.workflow(counted+`echo > up; until [ -e enough ]; do sleep 0.1; done
srun true; echo $? > code; until [ -e back ]; do sleep 0.1; done; exit $(cat code)`, counted)).Id
	s.read("up")
	s.signal("ash2", syscall.SIGKILL)
	s.touch("enough")
	s.read("code")
	check(t, s.slurms[ash].Revive("ash2"))
	s.eventually("its return", func() bool { return s.secondSlurmdsBoot() != "" })
	s.touch("back")
	s.wantHeld(id, "the slurmd of its node ash2 had been away")
}

func TestBridgeHeedsRetryOnAfterARestartOfSlurmd(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow("[ $TUTTI_ATTEMPT = 1 ] || exit 0; echo > up; until [ -e enough ]; do sleep 0.1; done; exit 3", "true")
	spec.RetryOn = []int32{3}
	id := s.submit(spec).Id
	s.read("up")
	s.signal("ash2", syscall.SIGKILL)
	check(t, s.slurms[ash].Revive("ash2"))
	s.eventually("its return", func() bool { return s.secondSlurmdsBoot() != "" })
	s.touch("enough")
	if job, held := s.awaitFate(id); held || job.Ended != 0 {
		t.Fatalf("it is %v", job.Summary)
	}
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

// secondSlurmdsBoot returns "" if that does not answer.
func (s *bridgedSite) secondSlurmdsBoot() string {
	show := exec.Command(slurmlocal.Commands+"/scontrol", "show", "slurmd")
	show.Env = []string{"SLURM_CONF=" + s.slurms[ash].Conf, "SLURMD_NODENAME=ash2"}
	said, _ := show.Output() // It then prints no such line.
	return regexp.MustCompile(`Boot time .*`).FindString(string(said))
}

func TestBridgeLetsAPieceFailAfterAReconfigure(t *testing.T) {
	s := newBridgedSite(t, true)
	id := s.submit(s.workflow("echo > up; until [ -e enough ]; do sleep 0.1; done; exit 3", "true")).Id
	s.read("up")
	before := s.secondSlurmdsBoot()
	s.slurm(ash, "scontrol", "reconfigure")
	s.eventually("a later version's slurmd to start afresh", func() bool {
		now := s.secondSlurmdsBoot()
		return slurmlocal.Version() < "23.11" || now != "" && now != before
	})
	s.touch("enough")
	if job, _ := s.awaitFate(id); job.Summary.State != tuttiv1.State_STATE_FAILED {
		t.Errorf("it is %v", job)
	}
}

func TestBridgeEndsTheJobThatAnSrunHasAllocatedForItself(t *testing.T) {
	t.Parallel()
	const ownJob = `env -i PATH=$PATH SLURM_CONF=$SLURM_CONF srun --job-name=own sh -c 'echo $$ > task; exec sleep 600'`
	for name, script := range map[string]string{"a script's": ownJob, "a task's": "cat > driver <<'END'\n" + ownJob + "\nEND\nsrun -N1 -n1 sh driver"} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true)
			id := s.submit(s.workflow("trap : TERM\n"+script+" &\nuntil wait; do :; done", "true")).Id
			task := s.pidsIn("task")
			must(s.client.Cancel(s.ctx, id))(t)
			s.deathOf(task)
			s.eventually("the end of its job", func() bool { return s.slurm(ash, "squeue", "--noheader", "--name=own") == "" })
		})
	}
}

func TestBridgeRunsOnceAPieceThatIsSignalledWhileItsPilotIsPaused(t *testing.T) {
	s := newBridgedSite(t, true)
	id := s.submit(s.workflow(counted+`echo $$ > script; echo $SLURM_JOB_ID > job
srun -N1 -n1 --relative=1 sh -c 'trap "" TERM; echo > up; until [ -e enough ]; do sleep 0.1; done'`, counted)).Id
	s.read("up")
	time.Sleep(15 * time.Second) // The lease comes to outlast the pause.
	pilot := s.parentOf(s.parentOf(must(strconv.Atoi(s.read("script")))(s)))
	check(t, syscall.Kill(pilot, syscall.SIGSTOP))
	s.slurm(ash, "scancel", "--signal=TERM", s.read("job"))
	time.Sleep(3 * core.KillGrace)
	check(t, syscall.Kill(pilot, syscall.SIGCONT))
	s.await(id, "word of it", inState(tuttiv1.State_STATE_RUNNING))
	s.touch("enough")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantOneRun()
}
