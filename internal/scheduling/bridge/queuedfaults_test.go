package bridge

import (
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

func TestAPilotThatCalledAndThenVanishedBeforeItsGateIsReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.slurm.state.Unprivileged = true
	r.until(20)
	r.quote(partOf(1000, 2))
	r.until(25)
	coretest.Call(r.Bridge, "", &wire.PilotCall{Token: r.book.find(1000, 0).pieces[0].row.Token, Incarnation: 1, Clock: int64(r.env.Time)})
	r.slurm.state.Jobs = nil
	if r.until(100); len(r.slurm.state.Jobs) != 1 {
		t.Errorf("Slurm was asked to %q", r.slurm.did)
	}
}

func TestAListOfSilentNodesThatCannotBeReadClearsNone(t *testing.T) {
	t.Parallel()
	for _, list := range []string{"n[0-", strings.Repeat("x,", 5000) + "n1"} {
		f := started(t)
		f.endScript(completed, 0)
		f.call.Swept, f.call.Findings = false, &wire.Findings{Silent: list, Lingers: int64(time.Minute)}
		f.pass(1)
		f.giveUpSecondNode()
		f.pass(2)
		f.wantFence("n[0-1]", "at first")
	}
}
