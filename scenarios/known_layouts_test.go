package scenarios

import (
	"fmt"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// Each hold could move one kind up, which takes the search more steps than it has.
func TestKnownADrainDropsAHoldThatHundredsOfMovesWouldKeep(t *testing.T) {
	t.Parallel()
	const nodes = 400
	text := "name = 'stage'\n[[account]]\nname = 'beam'\nusers = ['bea']\nbooking_node_hours = 4000\n[[cluster]]\nname = 'a'\n"
	for i, features := range []string{"'x'", "'x', 'y'", "'y', 'z'", "'z', 'w'"} {
		text += fmt.Sprintf("[[cluster.nodes]]\ncpus = 1\nmemory = '1G'\nnames = 'k%dn[1-%d]'\nfeatures = [%s]\n", i, nodes, features)
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{})
	book := func(id, feature string, nodes int32, start float64) {
		s.send(s.Now(), booking(id, "bea", start, hour, trace.Piece{Cluster: "a", Nodes: nodes, Features: []string{feature}}))
		s.RunUntil(s.Now() + 0.01)
	}
	s.RunUntil(1)
	book("wide", "x", nodes, 100)
	for i := range nodes {
		book(fmt.Sprint("y", i), "y", 1, 2100)
		book(fmt.Sprint("z", i), "z", 1, 4100)
	}
	s.send(50, draining(fmt.Sprintf("k0n[1-%d]", nodes)))
	s.RunUntil(110)
	state := s.get("wide").Summary.State
	knownbug.Expect(t, "E80", errorIf(state != running, "the booking is %v", state))
}

// The crowd begins tomorrow, and hides the job from the hold that the drain moves.
func TestKnownAMovedHoldTakesTheNodeOfAJobDeepInTheQueue(t *testing.T) {
	s := besideTwoPlainKinds(t)
	s.send(3, booking("any", "bea", 600, 10*hour, on("a", 1)))
	for i := range 520 {
		s.send(4, from(day, ranked(9, job(fmt.Sprint("crowd", i), "zed", minute, on("a", 1)))))
	}
	s.send(5, from(700, job("picky", "ann", 600, trace.Piece{Cluster: "a", Nodes: 1, Features: []string{"x"}})))
	s.send(10, &trace.Line{Cancel: "busy"})
	s.send(20, draining("a[3-4]"))
	s.RunUntil(710)
	state := s.get("picky").Summary.State
	knownbug.Expect(t, "E81", errorIf(state != running, "the job is %v", state))
}

// One piece ends at 20 s, and the other 3 s later.
func TestKnownANarrowJobTakesTheNodesOfAPieceThatEndsSecondsBeforeAnother(t *testing.T) {
	s := machines(t)
	early, late := trace.Piece{Cluster: "a", Nodes: 2, Name: "early", ReadyAfter: 3}, trace.Piece{Cluster: "a", Nodes: 2, Needs: []string{"early"}}
	s.send(0, limited(2*hour, job("first", "ann", 20, early, late)))
	s.send(2, ranked(5, job("wide", "bob", hour, on("a", 4))))
	s.send(3, job("low", "cy", hour, on("a", 2)))
	s.RunUntil(40)
	knownbug.Expect(t, "E83", s.passed("wide", "low"))
}

func TestAnUrgentJobCountsOnNoDrainingNodeThatItCannotClear(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, job("firm", "cy", 20*hour, on("a", 4)))
	s.send(5, draining("a[1-4]"))
	s.send(10, hurried("urgent", on("a", 8)))
	s.send(15, job("brief", "bob", minute, on("a", 1)))
	s.wantAt(20, "brief", running)
}
