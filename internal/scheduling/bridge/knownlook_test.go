package bridge

import (
	"errors"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// An unreadableFolder is a Machine whose look fails, which it has no way to say.
type unreadableFolder struct{ Machine }

func (unreadableFolder) FindReceipt(*wire.Receipt) *wire.ShareState { return nil }

func TestKnownALookThatFailsOnTheBridgesMachineCountsAsNoReceipt(t *testing.T) {
	t.Parallel()
	f := started(t)
	f.UseMachine(unreadableFolder{})
	f.book.find(1000, 1).row.Tasks[0].Script = &tuttiv1.Script{Text: "true"}
	f.loseFirstNode()
	f.pass(72)
	end := []*wire.RunStatus{f.piece()}
	var wrong error
	if end[0].Ended != 0 && end[0].Fence == 0 && jobspec.Decide(false, jobspec.Attempt{Outcome: end[0].Outcome, Runs: end, Work: end}).Fate == jobspec.RunsAgain {
		wrong = errors.New("nobody could tell whether it had completed, and it is to run again")
	}
	knownbug.Expect(t, "E1: a look that fails on Slurm", wrong)
}
