package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// An unfitMachine launches nothing until it has mended.
type unfitMachine struct {
	stubborn
	mended bool
}

func (m *unfitMachine) Check(_ *wire.StartShare, done func(*wire.Checked)) {
	if m.mended {
		done(&wire.Checked{})
	} else {
		done(&wire.Checked{Trouble: "its disk is full"})
	}
}

func (m *unfitMachine) Start(order *wire.StartShare) {
	m.news = append(m.news, &wire.ShareState{
		Share: order.Share, Phase: wire.ShareState_PHASE_ENDED, Outcome: wire.Outcome_OUTCOME_NOT_STARTED, Unfit: "its disk is full",
	})
}

func withUnfit(t *testing.T) (*world, *unfitMachine) {
	w, machine := newWorld(t, newCluster(2, 2, 1)), &unfitMachine{}
	first := w.hosts[0]
	w.cut(first)
	first.agent = agent.New(first.env, w.cluster, first.number, machine)
	w.connect(first)
	w.pass(time.Second)
	return w, machine
}

func (w *world) wantDrained(reasons ...string) {
	w.Helper()
	for node, want := range reasons {
		if got := w.fleet.State(node).Drained; got != want {
			w.Fatalf("node %d is drained for %q, want %q", node, got, want)
		}
	}
}

func TestAnUnfitMachineIsDrainedUntilItMends(t *testing.T) {
	const unfit = "it cannot launch jobs: its disk is full"
	w, machine := withUnfit(t)
	w.do(func(f *Fleet) { f.Drain([]int32{1}, "a fan") })
	w.launch(job1, tenSeconds, 3)
	w.pass(time.Second)
	if status := w.fleet.Run(job1).Status; status.Ended == 0 || !status.ScriptUnstarted || status.CostsTry {
		t.Fatalf("the run is %v", status)
	}
	w.failOver()
	w.connectAll()
	w.pass(3 * unfitCheck)
	w.wantDrained(unfit, "a fan", "", "")
	machine.mended = true
	w.pass(unfitCheck)
	w.wantDrained("", "a fan", "", "")
}

func TestAnUnfitDrainThatCameWithAMovedNodeEndsToo(t *testing.T) {
	const unfit = "it cannot launch jobs: its disk is full"
	w, machine := withUnfit(t)
	w.do(func(f *Fleet) { f.Drain([]int32{0}, unfit) })
	w.pass(3 * unfitCheck)
	w.wantDrained(unfit)
	machine.mended = true
	w.pass(unfitCheck)
	w.wantDrained("")
}

func TestAPieceMovesOffAnUnfitMachine(t *testing.T) {
	w, _ := withUnfit(t)
	w.do(func(f *Fleet) {
		if _, err := f.Arm(job1, tenSeconds, []int32{2}, w.now.Add(time.Second)); err != nil {
			t.Fatal(err)
		}
		f.Go(job1, nil)
	})
	w.pass(2 * time.Second)
	// The other agent runs no scripts, so the piece ends there at once.
	if status := w.fleet.Run(job1).Status; status.Nodes != "n[2-3]" || status.Outcome != wire.Outcome_OUTCOME_COMPLETED {
		t.Errorf("the run is %v", status)
	}
}

func TestChangesOfLeaderKeepNoMendedMachineOutOfService(t *testing.T) {
	w, machine := withUnfit(t)
	w.launch(job1, tenSeconds, 3)
	w.pass(time.Second)
	w.wantDrained("it cannot launch jobs: its disk is full")
	machine.mended = true
	for range 4 {
		w.pass(unfitCheck / 2)
		w.failOver()
		w.connectAll()
	}
	w.wantDrained("", "")
}
