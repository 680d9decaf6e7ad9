//go:build slurm

package e2e

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestBridgeLetsNoWaitingSrunStartAfterACancel(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(`trap : TERM
srun -N2 -n2 -c $SLURM_CPUS_ON_NODE --exclusive sh -c 'echo > up-$SLURM_PROCID; exec sleep 600' &
until [ -e up-0 ] && [ -e up-1 ]; do sleep 0.1; done
srun -N2 -n2 -c $SLURM_CPUS_ON_NODE --exclusive touch late &
late=$!; sleep 3; echo > waiting
while kill -0 $late; do wait $late; done`, "true")
	spec.Grace = new(100.0)
	id := s.submit(spec).Id
	if s.read("waiting"); s.exists("late") {
		t.Fatal("the second step did not wait")
	}
	must(s.client.Cancel(s.ctx, id))(t)
	s.nothingLeft()
	if s.exists("late") {
		t.Error("its tasks started after the cancel")
	}
}

// Slurm signals a job's processes one by one. This script's turn comes a moment before that of all the others.
// Slurm's order already lies with the nodes by then, or a slow scancel would make the exit a plain one.
func TestBridgeLeavesTasksTheirGraceThoughTheScriptExitsAtSlurmsSignal(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(savingTasks("12")+` &
sh -c 'trap "sleep 12 && echo helper >> saved; exit" TERM; while :; do sleep 0.1; done' &
trap 'trap "" TERM; (sleep 0.2; echo > exited) & exit 0' TERM
until [ -e now ]; do sleep 0.1; done; kill $$`, "true")
	spec.Grace = new(25.0)
	s.submit(spec)
	s.read("up-0")
	s.read("up-1")
	time.Sleep(15 * time.Second) // The lease comes to cover the grace.
	s.signal("ash1", syscall.SIGSTOP)
	s.signal("ash2", syscall.SIGSTOP)
	s.slurm(ash, "scancel", "--state=RUNNING", "--user="+owner)
	s.touch("now")
	s.read("exited")
	s.signal("ash1", syscall.SIGCONT)
	s.signal("ash2", syscall.SIGCONT)
	s.wantSaves(3)
}

func TestBridgeSignalsTheTasksOfAStepThatWasBeingLaunchedAtTheCancel(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(`trap 'srun --overlap -N1 -n1 sh -c "sleep 4; echo trap >> saved" &' TERM
echo > up; until [ -e now ]; do sleep 0.1; done
srun --relative=1 -N1 -n1 sh -c 'sleep 10; touch unwarned' &
sleep 1; echo > launching
until wait; do :; done`, "true")
	spec.Grace = new(30.0)
	id := s.submit(spec).Id
	s.read("up")
	time.Sleep(15 * time.Second) // The lease comes to cover the grace.
	s.signal("ash2", syscall.SIGSTOP)
	s.touch("now")
	s.read("launching")
	must(s.client.Cancel(s.ctx, id))(t)
	time.Sleep(2 * time.Second)
	s.signal("ash2", syscall.SIGCONT)
	if s.wantSaves(1); s.exists("unwarned") {
		t.Error("its task had no SIGTERM")
	}
}

// A guard on a busy node may get to its order only once the script has had its SIGTERM, and acted on it.
func TestBridgeSparesAStepOfTheGraceThoughItsGuardIsLate(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(`save='echo > saving-$SLURM_PROCID; until [ -e warned-0 -a -e warned-1 ]; do sleep 0.1; done; sleep 1; echo trap >> saved'
trap 'srun --overlap sh -c "$save" &' TERM
for node in ash1 ash2; do scontrol listpids $SLURM_JOB_ID.0 $node | awk 'NR > 1 { print $1 }'; done > guards
srun sh -c 'trap "echo > warned-$SLURM_PROCID; exit" TERM; echo > up-$SLURM_PROCID; while :; do sleep 0.1; done' &
until wait; do :; done`, "true")
	spec.Grace = new(20.0)
	id := s.submit(spec).Id
	s.read("up-0")
	s.read("up-1")
	signalGuards := func(signal syscall.Signal) {
		for _, guard := range strings.Fields(s.read("guards")) {
			check(t, syscall.Kill(must(strconv.Atoi(guard))(t), signal))
		}
	}
	signalGuards(syscall.SIGSTOP)
	must(s.client.Cancel(s.ctx, id))(t)
	s.read("saving-0")
	s.read("saving-1")
	signalGuards(syscall.SIGCONT)
	s.wantSaves(2)
}
