package child

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// holdScript tries a hold with a script of some size, at a time of its job's own.
func (r *rig) holdScript(part *wire.Part, bytes int) bool {
	task := &wire.Task{User: part.User, Limit: part.Limit, Script: &tuttiv1.Script{Text: strings.Repeat("#", bytes)}}
	return r.Child.book.place(&wire.Hold{Part: part, Attempt: 1, Revision: 1, Start: at(float64(part.Job) / 10), Tasks: []*wire.Task{task}})
}

// rigFullOfHolds has as many of Ann's as it takes, with scripts of 100 kB.
func rigFullOfHolds(t *testing.T) *rig {
	r := newRig(t)
	r.site.Policy.MachineMemory = 40 << 20
	for job := range uint64(300) {
		r.holdScript(r.partOf(1000*(job+1), "ann", 1, time.Minute), 100_000)
	}
	return r
}

func TestOneUsersHoldsLeaveMemoryForOthers(t *testing.T) {
	r := rigFullOfHolds(t)
	if !r.holdScript(r.partOf(400_000, "bob", 1, time.Minute), 100_000) {
		t.Error("another user's hold was refused")
	}
	raised := r.partOf(401_000, "ann", 1, time.Minute)
	raised.Priority = 1
	if !r.holdScript(raised, 100_000) {
		t.Error("her own with an admin priority was refused")
	}
	array := spec("bob", 1, 60, 60)
	array.Array = &tuttiv1.Array{Indices: "1-500"}
	r.submit(array)
}

func TestHoldsCannotFillAClustersMemory(t *testing.T) {
	r := newRig(t)
	r.site.Policy.MachineMemory = 40 << 20
	hold := func(job uint64, bytes int) bool {
		return r.holdScript(r.partOf(1000*job, "ann", 1, time.Minute), bytes)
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
