//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"strings"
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
