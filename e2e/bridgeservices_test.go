//go:build slurm

package e2e

import (
	"testing"

	"tutti/internal/lab/trace"
)

func TestBridgeRunsServicesAndNeedsThroughItsRestarts(t *testing.T) {
	s := newBridgedSite(t, true)
	s.playThreeTiers(func() { check(s, s.kill(ash, trace.Leader)()) })
	s.nothingLeft()
}

func TestBridgeSignalsAndCancelsOnePiece(t *testing.T) {
	s := newBridgedSite(t, false)
	s.playSinglePieces(3)
	s.nothingLeft()
}

func TestBridgeSaysWhichPieceWasNotReady(t *testing.T) {
	s := newBridgedSite(t, true)
	s.wantUnready(`command = "sleep 600" | ready = "echo no answer; false" | ready_limit = "1s"`, "was not ready within 1s", "last said: no answer")
	s.wantTyped(`printf 'limit="1m"\n[[piece]]\ncluster="%s"\nnodes=1\nworld=true\ncommand="srun a"\n' ash >w.toml
		printf '[[piece]]\ncluster="birch"\nnodes=1\nworld=true\ncommand="srun b"\n' >>w.toml; tutti submit w.toml`, "ash keeps its own Slurm, whose srun cannot")
}

func TestBridgePassesASignalOnInTheGrace(t *testing.T) {
	s := newBridgedSite(t, false)
	s.signalInGrace(s.workflow(stubbornInGrace, stubbornInGrace), "tutti requeue %d", "0", "1")
	s.nothingLeft()
}
