package child

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

func TestAFallbackIsLostOnlyWithItsNodes(t *testing.T) {
	for _, test := range []struct {
		request proto.Message
		kept    bool
	}{
		{&tuttiv1.DrainRequest{Nodes: "a[01-06]"}, true},
		{maintenance("rack", "a[01-06]", 1000, 2000), true},
		{maintenance("brief", "a[01-06]", 1, 2), true},
		{maintenance("rack", "a[01-07]", 1000, 2000), false},
	} {
		r := newRig(t)
		p := r.partOf(1000, "w", 10, time.Minute)
		r.book(p, 1, 1000)
		r.tryToMove(p, 1000, 20)
		call[proto.Message](r, test.request)
		r.until(3)
		r.lead(r.site)
		r.checkClaims()
		r.tell(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_KILLED_ALONE}}})
		again := &wire.Hold{Part: p, Attempt: 2, Revision: 1, Start: at(1000), FallsBack: true, Tasks: []*wire.Task{{}}}
		if kept := r.tell(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: again}})[0].GetHeld().GetOk(); kept != test.kept {
			t.Errorf("after %v, the old start is kept: %v", test.request, kept)
		}
	}
}

// The first hold could use any nodes, and has those with x and y because the plain ones were drained.
func TestAHoldMakesWayForOneThatHasNoOtherNodes(t *testing.T) {
	r := rigOf(t, siteOf("", "", "x", "x", "xy", "xy"))
	r.drain("a[01-02]", "fan")
	picky, easy := r.partOf(1000, "w", 2, time.Hour), r.partOf(2000, "w", 2, time.Hour)
	picky.Pieces[0].Features = []string{"x"}
	if !r.tryToBook(picky, 100) || !r.tryToBook(easy, 100) {
		t.Fatal("a hold was refused")
	}
	r.drain("a[01-02]", "")
	r.maintain("rack", "a[03-04]", 1000, 2000)
	r.checkClaims()
	r.until(99)
	r.wantNodes("a[01-02] busy", "a[03-04]", "a[05-06] busy")
}

func TestNodesWithAWindowTakeNoJobWhileNothingBoundsAGuessedTime(t *testing.T) {
	r := newRig(t)
	r.maintain("rack", "", 1e6, 2e6)
	r.host.Guessed, r.host.OutOfStep = true, map[int]bool{core.ParentGroup: true}
	r.agent = agent.New(r.agentHost, r.site.Group(1), 1, nil)
	r.lead(r.site)
	id := r.submit(spec("u", 1, 60, 60))
	r.until(30)
	if !r.jobs.get(id).queued() {
		t.Error("it has started, though the window may have begun")
	}
}

func TestANewLeaderDefersAJobWhoseNodesAreGone(t *testing.T) {
	r := newRig(t)
	call[*tuttiv1.DrainResponse](r, &tuttiv1.DrainRequest{Nodes: "a01"})
	id := r.submit(spec("ann", 16, 60, 60))
	for _, now := range []float64{60, 900} {
		r.until(now)
		r.lead(r.site)
		if deferred := r.jobs.get(id).Deferred; deferred != (now == 900) {
			t.Errorf("after %g s it is deferred: %v", now, deferred)
		}
	}
}

// keepsAChainOfHolds has a window take the first's nodes. Each hold could move one kind up. The last overlaps only the second.
// Behind the first, each is booked in so many parts of one node.
func keepsAChainOfHolds(t *testing.T, nodes int) bool {
	var kinds []string
	for _, features := range []string{"x", "xy", "yz", "zw"} {
		kinds = append(kinds, slices.Repeat([]string{features}, nodes)...)
	}
	r, job := rigOf(t, siteOf(kinds...)), uint64(0)
	for i, feature := range []string{"x", "y", "z"} {
		for size, left := max(1, nodes*(1-i)), nodes; left > 0; left -= size {
			job += 1000
			p := r.partOf(job, "w", int32(size), time.Hour)
			p.Pieces[0].Features = []string{feature}
			if !r.tryToBook(p, float64(100+2000*i)) {
				t.Fatal("a hold was refused")
			}
		}
	}
	r.maintain("rack", fmt.Sprintf("a[01-%02d]", nodes), 1000, 2000)
	r.checkClaims()
	return len(r.planner.Placed()) == int(job/1000)
}

func TestAWindowDropsNoHoldThatAChainOfMovesKeeps(t *testing.T) {
	if !keepsAChainOfHolds(t, 1) {
		t.Error("one has lost its start")
	}
}

func TestAWindowDropsNoHoldThatSeveralChainsOfMovesKeep(t *testing.T) {
	for _, nodes := range []int{2, 3, 4} {
		if !keepsAChainOfHolds(t, nodes) {
			t.Errorf("with %d chains, one has lost its start", nodes)
		}
	}
}
