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
