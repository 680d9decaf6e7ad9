package bridge

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

func TestRestoreChargesARunningPieceUpToTheBackup(t *testing.T) {
	f := started(t)
	h := f.book.find(1000, 1)
	saved, err := proto.Marshal(h.row)
	if err != nil {
		t.Fatal(err)
	}
	if _, keep, err := Restore(h.key(), saved, at(85), nil, nil); keep || err != nil {
		t.Errorf("the hold of a workflow that is not underway is kept: %v", err)
	}
	value, keep, err := Restore(h.key(), saved, at(85), nil, map[uint64]bool{1000: true})
	row := &rows.BridgeHold{}
	if !keep || err != nil || proto.Unmarshal(value, row) != nil {
		t.Fatalf("the hold is lost: %v", err)
	}
	want := 2 * at(85).Sub(core.Time(f.piece().Started)).Seconds()
	if status := row.Pieces[0].Status; row.Phase != ended || status.GetNodeSeconds() != want || status.Outcome != wire.Outcome_OUTCOME_NODE_FAILURE {
		t.Errorf("the hold is %v", row)
	}
}

// restored returns a rig that has the rows of a backup of f, and a Slurm with some jobs.
func (f *flown) restored(jobs ...Job) *rig {
	r := newRig(f.T)
	r.slurm.state.Jobs = jobs
	r.Bridge = New(r.env, r.site, 1, r.slurm)
	h := f.book.find(1000, 1)
	hold, _ := proto.Marshal(h.row)
	for key, saved := range map[core.Key][]byte{StateKey: nil, h.key(): hold} { //nolint:gocritic // in any order
		value, keep, err := Restore(key, saved, at(85), &rows.BridgeState{Era: 5000, Fenced: true}, map[uint64]bool{1000: true})
		if err != nil || keep && r.Load(key, value) != nil {
			f.Fatalf("the row %q is not restored: %v", key, err)
		}
	}
	r.Start()
	r.Connected(parent)
	r.until(0)
	return r
}

func TestRestoredBridgeTakesNoOldReceiptForANewPilots(t *testing.T) {
	receipt := &wire.PilotReceipt{Swept: true, Share: &wire.ShareState{Phase: wire.ShareState_PHASE_ENDED, Ran: true, Outcome: wire.Outcome_OUTCOME_COMPLETED}}
	r := started(t).restored(Job{ID: 7, Label: "2000-1-1-0-end", User: "ann", State: Over, Receipt: receipt})
	r.commit(partOf(2000, 2), 75)
	p := r.book.standing[2000].pieces[0]
	if p.readReceipt(); p.row.Ending != nil {
		t.Errorf("a piece that has yet to start has ended: %v", p.row.Ending)
	}
}

func TestRestoredBridgeKnowsNoPilotByItsNumber(t *testing.T) {
	f := started(t)
	if len(f.book.knownJobs()) != 1 {
		t.Fatal("the first bridge does not know its pilot")
	}
	if known := f.restored().book.knownJobs(); len(known) != 0 {
		t.Errorf("it would cancel %v, whichever site that works for", known)
	}
}

func TestARestoredBridgeIsFencedUntilNoOldPilotCanBeRunning(t *testing.T) {
	pilot := Job{ID: 7, Label: "1000-1-1-0", User: "ann", State: Running, End: at(9000), Nodes: []int32{0}}
	for name, test := range map[string]struct {
		// At 100 s Slurm gives the job up, and then is done with it.
		then func(*rig)
		want float64
	}{
		"it leaves":               {func(*rig) {}, 108},
		"its node is given up":    {func(r *rig) { r.slurm.state.Nodes[0].Down = true }, 670},
		"its node comes back":     {func(r *rig) { r.slurm.state.Nodes[0].Down = true; r.until(300); r.slurm.state.Nodes[0].Down = false }, 308},
		"Slurm loses the cancel":  {func(r *rig) { r.slurm.away = true; r.until(1000); r.slurm.away, r.slurm.job(7).State = false, Running }, 1670},
		"a user copies its label": {func(r *rig) { r.slurm.job(7).State, r.slurm.job(7).Submitted = Running, at(99) }, 108},
	} {
		r := started(t).restored(pilot)
		r.slurm.lingers, r.slurm.job(7).State = true, Completing
		r.say(&wire.ToChild{Body: &wire.ToChild_JobNews{JobNews: &wire.JobNews{Fenced: new(true)}}})
		r.until(100)
		r.slurm.job(7).State = Over
		test.then(r)
		for _, when := range []float64{test.want - 1, test.want + 25} {
			r.until(when)
			if news := last(r, (*wire.ToParent).GetJobNews); proto.Equal(news, &wire.JobNews{Fenced: new(false)}) != (when > test.want) {
				t.Errorf("if %s, by %g s the parent has heard %v", name, when, news)
			}
		}
		r.heard = nil
		if r.say(&wire.ToChild{Body: &wire.ToChild_JobNews{JobNews: &wire.JobNews{Fenced: new(true)}}}); last(r, (*wire.ToParent).GetJobNews) == nil {
			t.Errorf("if %s, a parent that asks later has no answer", name)
		}
	}
}

func TestARestoredBridgesInventoryTellsOfItsFence(t *testing.T) {
	r := started(t).restored()
	r.slurm.state.Nodes[3].Down = true
	for _, when := range []float64{650, 700} {
		r.until(when)
		r.say(&wire.ToChild{Body: &wire.ToChild_Recount{Recount: &wire.Recount{Id: 1}}})
		if inventory := last(r, (*wire.ToParent).GetInventory); inventory.Fenced != (when == 650) {
			t.Errorf("at %g s it is %v", when, inventory)
		}
	}
}

func TestRestoredBridgeLeavesAnOldPilotItsWholeGrace(t *testing.T) {
	old := started(t)
	for _, token := range []string{old.call.Token, "one that the backup lacks"} {
		f := &flown{rig: old.restored(Job{ID: 7, Label: "1000-1-1-0", User: "ann", State: Running, Nodes: []int32{0, 1}, End: at(1000)}), call: proto.CloneOf(old.call)}
		f.call.Token = token
		if f.pass(25); f.lastOrders().GetKill() != wire.Outcome_OUTCOME_REQUEUED || f.dismissed {
			t.Errorf("the pilot is told %v", f.lastOrders())
		}
		f.wantDone("")
		f.silent = true
		f.pass(8)
		f.wantDone("cancel 7")
	}
}
