package child

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

func (r *rig) wantOnlyANewerTryToMakeTheJob(t *testing.T) {
	if late := r.sendSpec(keyedSpec()); late.err == nil || !strings.HasSuffix(late.err.Error(), "set to 1") {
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
