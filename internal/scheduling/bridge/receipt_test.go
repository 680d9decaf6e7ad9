package bridge

import (
	"testing"

	"tutti/internal/contract/wire"
)

func TestAReceiptNamesTheOutput(t *testing.T) {
	t.Parallel()
	f := started(t)
	f.silent = true
	share := &wire.ShareState{Phase: wire.ShareState_PHASE_ENDED, Ran: true, Outcome: completed, Output: "/home/ann/run.out"}
	key := f.book.find(1000, 1).pieces[0].receiptKey()
	f.slurm.state.Jobs = append(f.slurm.state.Jobs, Job{ID: 1, Label: key.label, User: key.user, Receipt: &wire.PilotReceipt{Share: share, Swept: true}})
	f.pass(3)
	if f.wantEnd(completed, "its receipt"); f.piece().Output != share.Output {
		t.Errorf("its output is %q", f.piece().Output)
	}
}
