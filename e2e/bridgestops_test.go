//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/slurmlocal"
)

// savingTasks is a step whose tasks take some seconds to save their work. A second SIGTERM would spoil that.
func savingTasks(seconds string) string {
	return `srun sh -c 'trap "sleep ` + seconds + ` && echo task >> saved; exit" TERM; echo > up-$SLURM_PROCID; while :; do sleep 0.1; done'`
}

func (s *bridgedSite) wantSaves(want int) {
	s.Helper()
	s.nothingLeft()
	if saved, err := os.ReadFile(s.work + "/saved"); len(strings.Fields(string(saved))) != want {
		s.Errorf("of %d, these have saved their work: %q, %v", want, saved, err)
		outputs, _ := filepath.Glob(s.work + "/*.out")
		for _, name := range outputs {
			s.Logf("%s:\n%s", name, must(os.ReadFile(name))(s))
		}
	}
}

func TestBridgeLeavesTasksTheirGraceThoughTheScriptPassesSIGTERMOn(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"by a trap":  "trap 'kill -TERM $!; wait $!' TERM\n" + savingTasks("2") + " &\nwait",
		"by timeout": "timeout 1h " + savingTasks("2"),
	} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true)
			spec := s.workflow(script, "true")
			spec.Grace = new(20.0)
			id := s.submit(spec).Id
			s.read("up-0")
			s.read("up-1")
			must(s.client.Cancel(s.ctx, id))(t)
			s.wantSaves(2)
		})
	}
}

func TestBridgeMakesOfAScancelOneSIGTERMAGraceAndACancel(t *testing.T) {
	s := newBridgedSite(t, true)
	const untilTold = counted + "trap 'told=yes' TERM; until [ $told ]; do sleep 0.1; done; echo > told-$TUTTI_PIECE\n"
	const save = "sleep 9 && echo script >> saved; $TUTTI requeue; wait"
	spec := s.workflow(savingTasks("8")+" &\n"+untilTold+"sleep 1; until [ -e told-1 ]; do sleep 0.1; done; "+save, untilTold+save)
	spec.Grace = new(25.0)
	id := s.submit(spec).Id
	s.read("up-0")
	s.read("up-1")
	time.Sleep(15 * time.Second) // The lease comes to cover the grace.
	s.slurm(ash, "scancel", "--state=RUNNING", "--user="+owner)
	s.finish(id, tuttiv1.State_STATE_CANCELLED)
	s.wantSaves(4)
	s.wantOneRun()
}

// No kernel lets a user trace a program that they cannot read, so such an srun stands for a node that allows no tracing.
func TestBridgeLeavesTasksTheirGraceThoughSrunCannotBeTraced(t *testing.T) {
	s := newBridgedSite(t, true)
	check(t, os.WriteFile(s.work+"/srun", must(os.ReadFile(slurmlocal.Commands+"/srun"))(t), 0o711))
	spec := s.workflow("timeout 1h ./"+savingTasks("5"), "true")
	spec.Grace = new(20.0)
	id := s.submit(spec).Id
	s.read("up-0")
	s.read("up-1")
	must(s.client.Cancel(s.ctx, id))(t)
	s.nothingLeft()
	var wrong error
	if saved, _ := os.ReadFile(s.work + "/saved"); string(saved) != "task\ntask\n" {
		wrong = fmt.Errorf("of two tasks, these have saved their work: %q", saved)
	}
	knownbug.Expect(t, "a SIGTERM that is passed on to an srun which cannot be traced kills its tasks", wrong)
}

func TestBridgeGivesTheWholeGraceThoughAScancelReachesTheFirstNodeLate(t *testing.T) {
	s := newBridgedSite(t, true)
	const save = `trap 'trap "" TERM; echo > told; sleep 8; echo script >> saved' TERM` + "\n"
	spec := s.workflow(save+savingTasks("8")+" &\nuntil wait; do :; done", "true")
	spec.Grace = new(25.0)
	s.submit(spec)
	s.read("up-0")
	s.read("up-1")
	s.signal("ash1", syscall.SIGSTOP)
	s.slurm(ash, "scancel", "--state=RUNNING", "--user="+owner)
	s.read("told")
	s.signal("ash1", syscall.SIGCONT)
	s.wantSaves(3)
}

func TestBridgeSignalsTheTasksOfANodeWhoseSlurmdIsDeadAtAScancel(t *testing.T) {
	t.Parallel()
	for _, node := range []string{"ash1", "ash2"} {
		t.Run(node, func(t *testing.T) {
			s := newBridgedSite(t, true)
			spec := s.workflow("trap : TERM\n"+savingTasks("8")+" &\nuntil wait; do :; done", "true")
			spec.Grace = new(25.0)
			s.submit(spec)
			s.read("up-0")
			s.read("up-1")
			time.Sleep(15 * time.Second) // The lease comes to cover the grace.
			s.signal(node, syscall.SIGKILL)
			s.slurm(ash, "scancel", "--state=RUNNING", "--user="+owner)
			s.eventually("both tasks to save their work", func() bool {
				saved, _ := os.ReadFile(s.work + "/saved") // It is made by the first.
				return string(saved) == "task\ntask\n"
			})
		})
	}
}

func TestBridgeEmptiesANodeThatIsSetDownOnceItsSlurmdHasDied(t *testing.T) {
	t.Parallel()
	for _, node := range []string{"ash1", "ash2"} {
		t.Run(node, func(t *testing.T) {
			s := newBridgedSite(t, true)
			s.submit(s.workflow(`[ $TUTTI_ATTEMPT != 1 ] || srun sh -c 'echo $$ > task-$SLURMD_NODENAME; exec sleep 600'`, "sleep 600"))
			tasks := s.pidsIn("task-ash1", "task-ash2")
			time.Sleep(15 * time.Second) // The lease comes to outlast the test.
			s.signal(node, syscall.SIGKILL)
			s.slurm(ash, "scontrol", "update", "NodeName="+node, "State=DOWN", "Reason=test")
			s.within("the kill", time.Now(), s.deathOf(tasks), aloneLimit)
		})
	}
}

func TestBridgeLeavesNoLongGraceOnANodeThatIsSetDown(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(`[ $TUTTI_ATTEMPT != 1 ] || srun sh -c 'trap "" TERM; echo $$ > task-$SLURMD_NODENAME; exec sleep 600'`, "sleep 600")
	spec.Grace = new(100.0)
	s.submit(spec)
	task := s.pidsIn("task-ash1")
	time.Sleep(15 * time.Second) // The lease comes to outlast the test.
	s.slurm(ash, "scontrol", "update", "NodeName=ash1", "State=DOWN", "Reason=test")
	s.within("the kill", time.Now(), s.deathOf(task), 20*time.Second)
}

func TestBridgeLeavesTheirGraceToTheTasksOfANestedSrun(t *testing.T) {
	s := newBridgedSite(t, true)
	s.cancelNestedTasks("trap : TERM\n", "3")
	s.wantSaves(2)
}

func TestBridgeLeavesTheirGraceToTheTasksOfANestedSrunThatIsPassedSIGTERM(t *testing.T) {
	s := newBridgedSite(t, true)
	s.cancelNestedTasks("trap 'kill -TERM $!' TERM\n", "20")
	s.nothingLeft()
	var wrong error
	if saved, _ := os.ReadFile(s.work + "/saved"); string(saved) != "task\ntask\n" {
		wrong = fmt.Errorf("of two tasks, these have saved their work: %q", saved)
	}
	knownbug.Expect(t, "a SIGTERM that a task passes on to an srun of its own kills that one's tasks", wrong)
}

// cancelNestedTasks cancels a piece whose one task has set a trap, and runs a step of two.
func (s *bridgedSite) cancelNestedTasks(trap, seconds string) {
	step := strings.Replace(savingTasks(seconds), "srun", "srun --overlap -N2 -n2", 1)
	check(s, os.WriteFile(s.work+"/driver", []byte(trap+step+" &\nuntil wait; do :; done"), 0o644))
	spec := s.workflow("srun --overlap -N1 -n1 sh driver", "true")
	spec.Grace = new(25.0)
	id := s.submit(spec).Id
	s.read("up-0")
	s.read("up-1")
	time.Sleep(15 * time.Second) // The lease comes to cover the grace.
	must(s.client.Cancel(s.ctx, id))(s)
}
