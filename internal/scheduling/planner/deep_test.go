package planner

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

// One node is idle until a job that needs every node, whose start depends on all that is before it.
// The last job of the queue fits that gap, and comes at 5 s.
func deepGap(t *testing.T) (r *rig, last *Entry, add func(nodes, cpus int32, limit float64) *Entry) {
	const kinds = 250
	text := "name = 'rig'\n[[cluster]]\nname = 'a'\n[[cluster.nodes]]\nnames = 'odd'\ncpus = 1\nmemory = '1G'\n"
	for kind := range kinds {
		text += fmt.Sprintf("[[cluster.nodes]]\nnames = 'k%[1]dn[1-4]'\ncpus = 2\nmemory = '1G'\nfeatures = ['k%[1]d']\n", kind)
	}
	r, dice := newRig(t, text), rand.New(rand.NewPCG(3, 3))
	add = func(nodes, cpus int32, limit float64) *Entry {
		return r.add("", "u", &tuttiv1.Piece{Nodes: nodes, Cpus: cpus}, 0, limit, limit)
	}
	for range 4000 {
		add(1+dice.Int32N(8), 2, 3600+3600*dice.Float64())
	}
	add(4*kinds+1, 1, 3600)
	r.until(5)
	return r, add(1, 1, 80_000), add
}

func TestADeepGapIsFilledWithinSecondsIfTheQueueIsStill(t *testing.T) {
	r, last, _ := deepGap(t)
	r.until(9)
	if r.started[last.ID] == 0 {
		t.Error("the job has not started after 4 s")
	}
}

func TestADeepGapIsFilledWhileJobsArriveBehindIt(t *testing.T) {
	r, last, add := deepGap(t)
	for step := range 200 {
		add(1, 2, 3600)
		r.until(5 + float64(step+1)/20)
	}
	if r.started[last.ID] == 0 {
		t.Error("the job did not start in 10 s")
	}
}

// The newcomer ranks first, and needs the idle node as soon as the others are free. It comes just before the gap would be filled.
func TestADeepGapIsNotFilledAheadOfAHigherArrival(t *testing.T) {
	r, last, _ := deepGap(t)
	r.until(9)
	due := r.started[last.ID].Sub(zero).Seconds()

	r, last, _ = deepGap(t)
	r.until(due - 0.02)
	r.add("", "new", &tuttiv1.Piece{Nodes: 1001}, 0, 60, 60)
	if r.until(due + 1); r.started[last.ID] != 0 {
		t.Error("the lower job has started")
	}
}

func TestADeepGapIsFilledWhileJobsBehindItAreCancelled(t *testing.T) {
	r, last, add := deepGap(t)
	var behind []*Entry
	for range 200 {
		behind = append(behind, add(1, 2, 3600))
	}
	for step, e := range behind {
		r.Remove(e)
		r.until(5 + float64(step+1)/20)
	}
	if r.started[last.ID] == 0 {
		t.Error("the job did not start in 10 s")
	}
}

func TestADeepGapIsFilledWhileJobsComeAndGoBehindIt(t *testing.T) {
	r, last, add := deepGap(t)
	for step := range 200 {
		r.Remove(add(1, 2, 3600))
		r.until(5 + float64(step+1)/20)
	}
	if r.started[last.ID] == 0 {
		t.Error("the job did not start in 10 s")
	}
}

func TestKnownADeepGapStaysEmptyWhileTheQueueChangesAheadOfIt(t *testing.T) {
	r, last, _ := deepGap(t)
	for step := range 200 {
		r.Remove(r.add("", "new", &tuttiv1.Piece{Nodes: 1, Cpus: 2}, 0, 60, 60))
		r.until(5 + float64(step+1)/20)
	}
	var wrong error
	if r.started[last.ID] == 0 {
		wrong = errors.New("the job did not start in 10 s of cancels")
	}
	knownbug.Expect(t, "a deep gap", wrong)
}

func TestTheParentIsNudgedForAPartThatOnlyALongPassReaches(t *testing.T) {
	r := newRig(t, twoKinds)
	r.policy.Horizon = 1000 * time.Hour * 24
	r.crowd(40_000)
	r.until(5)
	spec := r.partOf(1_000_000, "u7", 1, time.Hour)
	spec.Pieces[0].Gpus = 1
	r.Watch(spec)
	if r.until(9); len(r.nudges) == 0 {
		t.Error("no nudge was sent, though the part has room")
	}
}

// offeredAMove has a hold for ten hours from now, on nodes that come free in two minutes. So many jobs of some seconds rank ahead of it, and leave it room.
func offeredAMove(t *testing.T, ahead int, seconds float64) error {
	r := newRig(t, twoKinds)
	r.add("", "zed", &tuttiv1.Piece{Nodes: 4, Gpus: 1}, 0, 35_000, 5)
	r.add("", "zed", &tuttiv1.Piece{Nodes: 4, Gpus: 1}, 0, 120, 120)
	r.ParentConnected()
	for i := range ahead {
		r.add("", "zed", &tuttiv1.Piece{Nodes: 13}, 0, seconds+float64(i%7), seconds)
	}
	r.until(1)
	spec := r.partOf(1_000_000, "zed", 1, 5*time.Hour)
	spec.Pieces[0].Gpus = 1
	r.hold(spec, 36_000)
	for second := range 60 {
		r.until(float64(second))
		r.world.Settle(machine{rig: r})
	}
	if len(r.nudges) == 0 {
		return errors.New("the parent was not nudged")
	}
	if q := r.quote(spec); !q.Turn || q.Estimate > at(200) {
		return fmt.Errorf("it was quoted %v", q)
	}
	return nil
}

func TestAHoldPastTheFrontIsOfferedTheMoveThatItNudgedFor(t *testing.T) {
	for _, ahead := range []int{10, 300, 20_000} {
		if err := offeredAMove(t, ahead, 1000); err != nil {
			t.Errorf("behind %d jobs, %v", ahead, err)
		}
	}
}

// The hold is longer than the first 256 jobs together.
func TestALongHoldThousandsDeepIsOfferedAMove(t *testing.T) {
	for _, ahead := range []int{2000, 40_000} {
		if err := offeredAMove(t, ahead, 10); err != nil {
			t.Errorf("behind %d jobs, %v", ahead, err)
		}
	}
}
