package child

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func gpuJob(nodes int32, limit, runtime float64) *tuttiv1.JobSpec {
	s := spec("g", nodes, limit, runtime)
	s.Pieces[0].Gpus = 1
	return s
}

// shortOfThree has a hold at 100 s on all 12 plain nodes, of which three have failed.
func shortOfThree(r *rig) {
	r.Helper()
	p := r.partOf(1000, "v", 12, time.Minute)
	p.FixedStart = true
	r.book(p, 1, 100)
	r.agent.SetDown([]string{"a01", "a02", "a03"}, true)
	r.settle()
}

func TestAHoldThatLosesNodesHasFirstClaimOnThoseOfAnotherKind(t *testing.T) {
	for name, busy := range map[string]bool{"idle": false, "busy until a job ends early": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			if busy {
				r.submit(gpuJob(4, 1000, 50))
			}
			shortOfThree(r)
			r.submit(gpuJob(2, 1000, 1000))
			r.until(99)
			r.wantPhase(wire.Phase_PHASE_READY)
		})
	}
}

func TestAShortHoldKeepsNoMoreThanItLacksAndOnlyWhileItDoes(t *testing.T) {
	r := newRig(t)
	shortOfThree(r)
	r.want(r.submit(gpuJob(1, 1000, 1000)), "running", 0)
	r.want(r.submit(gpuJob(3, 10, 10)), "running", 0)
	long := r.submit(gpuJob(3, 1000, 1000))
	if r.until(20); !r.jobs.get(long).queued() {
		t.Fatal("the hold's cover was given away")
	}
	r.agent.SetDown([]string{"a01", "a02", "a03"}, false)
	r.until(21)
	r.want(long, "running", 20)
}

// Two windows, long after the hold, split the plain nodes into three lots.
func TestAShortHoldKeepsNoMoreThanItLacksOfSeveralLots(t *testing.T) {
	r := newRig(t)
	r.maintain("one", "a[01-04]", 90000, 91000)
	r.maintain("two", "a[05-08]", 92000, 93000)
	p := r.partOf(1000, "v", 4, time.Minute)
	p.FixedStart = true
	r.drain("a[01-12]", "later")
	r.book(p, 1, 100)
	r.drain("a[01-12]", "")
	r.agent.SetDown([]string{"a13"}, true)
	r.settle()
	// Of the 15 nodes that are up, the hold needs 4.
	r.want(r.submit(spec("u", 11, 1000, 1000)), "running", 0)
}

// fragmented has three kinds of one node each, and an hour's hold on a01 at 100 s. Each of the others has a short one within that hour.
func fragmented(t *testing.T) *rig {
	r := rigOf(t, siteOf("x", "y", "z"))
	for i, start := range []float64{100, 400, 700, 700} {
		p := r.partOf(uint64(1000*(i+1)), "w", 1, time.Minute)
		if p.FixedStart = true; i == 0 {
			p.Limit = int64(time.Hour)
		}
		if !r.tryToBook(p, start) {
			t.Fatal("a hold was refused")
		}
	}
	r.cancelHold(3000)
	return r
}

func (r *rig) cancelHold(job uint64) {
	r.tell(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: job, Attempt: 1, Outcome: wire.Outcome_OUTCOME_CANCELLED}}})
}

func TestAHoldThatLosesANodeHasLaterHoldsMovedToMakeRoom(t *testing.T) {
	r := fragmented(t)
	r.agent.SetDown([]string{"a01"}, true)
	r.until(99)
	if phase := r.Child.book.find(1000, 1).Row.Phase; phase != armed || len(r.planner.Placed()) != 2 {
		t.Errorf("the first is %v, and %d others are left", phase, len(r.planner.Placed()))
	}
	r.checkClaims()
}

func TestAJobThatLosesItsNodeHasHoldsMovedToMakeRoom(t *testing.T) {
	r := fragmented(t)
	r.cancelHold(1000)
	id := r.submit(spec("u", 1, 3600, 3600))
	r.until(10)
	r.want(id, "running", 0)
	r.agent.SetDown([]string{"a01"}, true)
	r.until(12)
	r.want(id, "running", 10)
	r.checkClaims()
}
