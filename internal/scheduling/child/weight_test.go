package child

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func TestHoldsCannotFillAClustersMemory(t *testing.T) {
	r := newRig(t)
	r.site.Policy.MachineMemory = 40 << 20
	hold := func(job uint64, bytes int) bool {
		part := r.partOf(1000*job, "ann", 1, time.Minute)
		task := &wire.Task{User: "ann", Limit: part.Limit, Script: &tuttiv1.Script{Text: strings.Repeat("#", bytes)}}
		return r.Child.book.place(&wire.Hold{Part: part, Attempt: 1, Revision: 1, Start: at(100 * float64(job)), Tasks: []*wire.Task{task}})
	}
	job := uint64(1)
	for job < 30 && hold(job, 1<<20) {
		job++
	}
	if job < 10 || job > 20 || !hold(40, 100) {
		t.Fatalf("hold %d of 1 MiB was the first to be refused, or a small one was too", job)
	}
	if r.Child.book.Abort(&wire.Abort{Job: 1000, Attempt: 1, Revision: 1}); !hold(job, 1<<20) {
		t.Error("one that has gone left no room")
	}
}

func TestAJobsEventsCountTowardItsWeight(t *testing.T) {
	r := newRig(t)
	id := r.queueOf(1, true)[0]
	before := r.jobs.wholeWeight
	for i := range int32(maxHistory) {
		call[*tuttiv1.UpdateResponse](r, &tuttiv1.UpdateRequest{Id: id, Priority: new(i + 1)})
	}
	with := r.jobs.wholeWeight
	if r.lead(r.site); with < before+100*maxHistory || r.jobs.wholeWeight != with {
		t.Errorf("it weighed %d, then %d, and %d for a new leader", before, with, r.jobs.wholeWeight)
	}
	if call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: id}); r.jobs.wholeWeight != 0 {
		t.Errorf("%d is left", r.jobs.wholeWeight)
	}
}
