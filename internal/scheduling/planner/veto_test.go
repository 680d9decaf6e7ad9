package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func plain(nodes int32) *tuttiv1.Piece {
	return &tuttiv1.Piece{Nodes: nodes, Features: []string{"plain"}}
}

// quoteEverySecond keeps a start quoted for a part of two plain nodes, until some time.
func (r *rig) quoteEverySecond(from, until float64) {
	spec := r.partOf(1_000_000, "w", 0, time.Hour)
	spec.Pieces[0], spec.Priority = plain(2), 1
	for now := from; now < until; now += 0.5 {
		r.quote(spec)
		r.until(now + 0.5)
	}
}

// behindAWideJob has a job wait for all the plain nodes, of which 4 are idle.
func behindAWideJob(t *testing.T) *rig {
	r := newRig(t, twoKinds)
	r.add("", "u", plain(8), 0, 1000, 1000)
	r.add("", "u", plain(12), 0, 1000, 1000)
	r.until(1)
	return r
}

// Only the quoted start lets the first job have plain nodes. The second would take the others.
func TestAQuoteLetsNoJobStartAheadOfAnEarlierOne(t *testing.T) {
	r := behindAWideJob(t)
	first := r.add("", "u", &tuttiv1.Piece{Nodes: 2}, 0, 2000, 2000)
	second := r.add("", "u", &tuttiv1.Piece{Nodes: 2}, 0, 2000, 2000)
	r.quoteEverySecond(1, 2)
	r.Withdraw(1_000_000)
	r.until(10)
	if r.started[first.ID] == 0 || r.started[second.ID] < r.started[first.ID] {
		t.Errorf("they started at %v and %v", r.started[first.ID], r.started[second.ID])
	}
}

func TestAJobStartsThoughAQuoteChangesWhichNodesItTakes(t *testing.T) {
	r := newRig(t, twoKinds)
	e := r.add("", "u", &tuttiv1.Piece{Nodes: 12}, 0, 100, 100)
	if r.quoteEverySecond(0, 5); r.started[e.ID] == 0 {
		t.Error("it has not started")
	}
}

// Only the quoted start frees plain nodes for the job. It delays nobody on the others.
func TestAStreamOfQuotesStarvesNoJobThatHasOtherNodes(t *testing.T) {
	r := behindAWideJob(t)
	e := r.add("", "u", &tuttiv1.Piece{Nodes: 2}, 0, 2000, 2000)
	if r.quoteEverySecond(1, 10); r.started[e.ID] == 0 {
		t.Error("it has not started")
	}
}

// Only the quoted start makes room for the first job. The second ends before the wide one is due.
func TestAStreamOfQuotesOpensNoGapAndStopsNoBackfill(t *testing.T) {
	r := behindAWideJob(t)
	first, second := r.add("", "u", plain(1), 0, 2000, 2000), r.add("", "u", plain(1), 0, 100, 100)
	if r.quoteEverySecond(1, 10); r.started[first.ID] != 0 || r.started[second.ID] == 0 {
		t.Errorf("they started at %v and %v", r.started[first.ID], r.started[second.ID])
	}
}

// withNoJointStart queues a part of one node at the front, which the parent tells nothing.
func (r *rig) withNoJointStart(limit time.Duration) {
	spec := r.partOf(1_000_000, "w", 1, limit)
	spec.Pieces[0].Cpus, spec.Priority = 2, 1
	r.partFor(spec)
	r.Replan()
}

func TestAJobThousandsDeepStartsBesideUndecidedRoom(t *testing.T) {
	r, last, _ := deepGap(t)
	r.withNoJointStart(time.Hour)
	if r.until(20); r.started[last.ID] == 0 {
		t.Error("it has not started")
	}
}

func TestUndecidedRoomOpensNoGapForAJobThousandsDeep(t *testing.T) {
	r, last, add := deepGap(t)
	r.Remove(last)
	long := add(1, 1, 150_000)
	if r.until(20); r.started[long.ID] != 0 {
		t.Fatal("it fits the gap as it is")
	}
	r.withNoJointStart(100 * time.Hour)
	if r.until(40); r.started[long.ID] != 0 {
		t.Error("it has started, and delays the job that needs every node")
	}
}

func TestAHoldThatFitsNowIsFoundBehindEntriesThatAreCostlyToPlan(t *testing.T) {
	for priority := range int64(2) {
		t.Run(fmt.Sprint("priority ", priority), func(t *testing.T) { findHoldBehindCostlyEntries(t, priority, 600, 0) })
	}
}

func TestAnUrgentHoldIsLookedForWithAllOfASlice(t *testing.T) {
	findHoldBehindCostlyEntries(t, 1, 100, 3600)
}

// findHoldBehindCostlyEntries frees a hold's nodes at 20 s, for use after another job of some length.
func findHoldBehindCostlyEntries(t *testing.T, priority int64, queue int, another float64) {
	text := "name = 'rig'\n[[cluster]]\nname = 'a'\n[[cluster.nodes]]\nnames = 'g[1-8]'\ncpus = 1\nmemory = '1G'\ngpus = 1\n"
	for kind := range 40 {
		text += fmt.Sprintf("[[cluster.nodes]]\nnames = 'k%dn[1-50]'\ncpus = 1\nmemory = '1G'\nfeatures = ['plain', 'k%[1]d']\n", kind)
	}
	r, random := newRig(t, text), rand.New(rand.NewPCG(1, 0))
	r.add("", "w", &tuttiv1.Piece{Nodes: 8, Gpus: 1}, 0, 36000, 20)
	spec := r.partOf(1_000_000, "w", 8, time.Hour)
	spec.Pieces[0].Gpus, spec.Priority = 1, priority
	r.until(1)
	h := r.hold(spec, 36100)
	if another > 0 {
		e := r.add("", "first", &tuttiv1.Piece{Nodes: 8, Gpus: 1}, 0, another, another)
		r.Remove(e)
		e.Priority = priority
		r.Arrive(e, r.Replan)
	}
	for i := range 1000 + queue {
		limit := float64(3000 + random.IntN(77000))
		e := r.add("", fmt.Sprint("u", i), plain(2+random.Int32N(250)*int32(i/1000)), 0, limit, limit)
		r.Remove(e)
		e.Priority = priority
		r.Arrive(e, r.Replan)
		r.Advance()
	}
	h.part.Owner.Spend(1e12)
	if r.until(25); h.part.state == watching {
		t.Error("it has not nudged")
	}
}

// The part has no joint start, and may begin with the job of seven nodes. That leaves one node over.
func TestAJobDoesNotPassAnEqualOneThatIsVetoed(t *testing.T) {
	r := newRig(t, twoKinds)
	spec := r.partOf(1_000_000, "w", 0, time.Hour)
	spec.Pieces[0], spec.Priority, spec.Begin = plain(4), 1, at(2000)
	r.Watch(spec)
	r.add("", "u", plain(7), core.Time(at(2000)), 1000, 1000)
	first, second := r.add("", "u", plain(2), 0, 2500, 2500), r.add("", "u", plain(2), 0, 2500, 2500)
	if r.until(1); r.started[first.ID] != 0 || r.started[second.ID] != 0 {
		t.Fatalf("they started at %v and %v", r.started[first.ID], r.started[second.ID])
	}
	r.Aims(&wire.Aims{Parts: []*wire.Aim{{Job: spec.Job, Start: at(9000)}}, Number: 1})
	r.Aims(&wire.Aims{Number: 1, Settled: true})
	if r.until(1.2); r.started[first.ID] == 0 || r.started[second.ID] == 0 {
		t.Error("they still wait, though the part is out of their way")
	}
}
