package bridge

import (
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// queued returns a plain account's rig at 25 s, with a pilot for two nodes in the queue.
func queued(t *testing.T) *rig {
	r := newRig(t)
	r.slurm.state.Unprivileged = true
	r.until(20)
	r.quote(partOf(1000, 2))
	r.until(25)
	return r
}

func TestAQueuedPilotHasItsTurnOnlyOnNodesThatSuitItsPiece(t *testing.T) {
	t.Parallel()
	for story, nodes := range map[string][]int32{"right": {0, 1}, "in another partition": nil, "too few": {0}, "of another kind": {0, 3}} {
		f := &flown{rig: queued(t)}
		f.slurm.state.Classes = append(f.slurm.state.Classes, site.Class{}) // The partition has none of these.
		f.slurm.state.Nodes[3].Class = 1
		j := f.slurm.job(9000)
		j.State, j.Size, j.Nodes, j.First, j.Start, j.End = Running, max(2, len(nodes)), nodes, "n0", at(25), at(4000)
		f.call = &wire.PilotCall{Token: f.book.find(1000, 0).pieces[0].row.Token, Incarnation: 1, Ready: true}
		f.pass(10)
		if turn, cancelled := f.quote(partOf(1000, 2)).Turn, f.slurm.job(9000).State == Over; turn == cancelled || turn != (story == "right") {
			t.Errorf("with nodes that are %s, its turn is %v, and Slurm was asked to %q", story, turn, f.slurm.did)
		}
	}
}

func TestAQueuedPilotIsLeftWhileItsNodesBoot(t *testing.T) {
	t.Parallel()
	r := queued(t)
	r.slurm.state.LeadTime, r.slurm.did = 11*time.Minute, nil
	j := r.slurm.job(9000)
	j.State, j.Booting, j.Size, j.Nodes, j.Start, j.End = Running, true, 2, []int32{0, 1}, at(25), at(4000)
	r.until(600)
	r.wantDone("")
}

func TestAPilotThatCalledAndThenVanishedBeforeItsGateIsReplaced(t *testing.T) {
	t.Parallel()
	r := queued(t)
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
