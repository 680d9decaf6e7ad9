package child

import (
	"strconv"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

func (r *rig) wantOnlyANewerTryToMakeTheJob(t *testing.T) {
	if late := r.sendSpec(keyedSpec()); jobspec.StaleTryIn(late.err).GetRefusals() != 1 {
		t.Fatalf("the late try got %v", late)
	}
	newer := keyedSpec()
	newer.Refusals = 1
	if made, repeat := r.sendSpec(newer), r.sendSpec(keyedSpec()); made.id == 0 || repeat.id != made.id {
		t.Errorf("a newer try got %v, and then an older one %v", made, repeat)
	}
}

func TestATryThatArrivesAfterItsRepeatWasRefusedMakesNoJob(t *testing.T) {
	r := rigOf(t, rigSite+"[policy]\nmax_jobs = 1\n")
	blocker := r.submit(spec("ann", 1, 60, 60))
	if repeat := r.sendSpec(keyedSpec()); repeat.err == nil {
		t.Fatalf("the repeat got %v", repeat)
	}
	call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: blocker})
	r.until(30)
	r.wantOnlyANewerTryToMakeTheJob(t)
}

func TestATryThatArrivesAfterItsRepeatWentElsewhereMakesNoJob(t *testing.T) {
	r := newRig(t)
	r.send(&core.Call{}, &tuttiv1.SubmitRequest{Spec: keyedSpec(), Recall: true, BoundFor: "parent"})
	r.wantOnlyANewerTryToMakeTheJob(t)
}

func (r *rig) sendToAFullDisk(spec *tuttiv1.JobSpec) connect.Code {
	full := connect.NewError(connect.CodeResourceExhausted, "the disk is nearly full")
	return connect.CodeOf(r.send(&core.Call{NoRoom: full}, &tuttiv1.SubmitRequest{Spec: spec}).err)
}

func TestATryThatArrivesAfterItsRepeatMetAFullDiskMakesNoJob(t *testing.T) {
	r := newRig(t)
	if code := r.sendToAFullDisk(keyedSpec()); code != connect.CodeResourceExhausted {
		t.Fatalf("the repeat got %v", code)
	}
	r.wantOnlyANewerTryToMakeTheJob(t)
}

func TestAFloodOfRefusedKeysCannotFillTheDisk(t *testing.T) {
	r, keys := newRig(t), 0
	want := func(fresh bool, code connect.Code, saved bool) {
		t.Helper()
		keys++
		spec := keyedSpec()
		spec.Key, spec.FreshKey = strconv.Itoa(keys), fresh
		got := r.sendToAFullDisk(spec)
		if has := r.host.Get(core.TextKey('K', "ann", spec.Key), &rows.UsedKey{}); got != code || has != saved {
			t.Fatalf("key %d got %v, and is saved: %t", keys, got, has)
		}
	}
	for range lobby.MaxBarred {
		want(false, connect.CodeResourceExhausted, true)
	}
	want(false, connect.CodeUnavailable, false)
	want(true, connect.CodeResourceExhausted, false)
	r.submit(spec("ann", 1, 60, 60))
	want(false, connect.CodeResourceExhausted, true)
	want(false, connect.CodeUnavailable, false)
}

func TestKeysThatAreBoundElsewhereAreNotCountedAsRefused(t *testing.T) {
	r := newRig(t)
	for key := range lobby.MaxBarred + 1 {
		spec := keyedSpec()
		spec.Key = strconv.Itoa(key)
		if got := r.send(&core.Call{}, &tuttiv1.SubmitRequest{Spec: spec, Recall: true, BoundFor: "parent"}); got.err != nil {
			t.Fatalf("key %d got %v", key, got.err)
		}
	}
}
