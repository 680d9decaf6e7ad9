//go:build slurm

package e2e

import (
	"errors"
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestKnownBridgeLetsAWaitingSrunStartAfterACancel(t *testing.T) {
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
	var wrong error
	if s.exists("late") {
		wrong = errors.New("its tasks started after the cancel")
	}
	knownbug.Expect(t, "T10-2", wrong)
}
