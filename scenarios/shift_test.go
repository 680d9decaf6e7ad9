package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// besideTwoPlainKinds has two nodes with GPUs free, while a job has a1 and a2. Only a1 has the feature x.
func besideTwoPlainKinds(t *testing.T) *stage {
	t.Parallel()
	text := "name = 'stage'\n[[account]]\nname = 'beam'\nusers = ['bea']\nbooking_node_hours = 40\n"
	nodes := func(names, more string) string {
		return "[[cluster.nodes]]\nnames = '" + names + "'\ncpus = 1\nmemory = '1G'\n" + more + "\n"
	}
	text += "[[cluster]]\nname = 'a'\nnodes_per_agent = 1\n" +
		nodes("a1", "features = ['plain', 'x']") + nodes("a2", "features = ['plain', 'y']") + nodes("a[3-4]", "gpus = 1")
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{})
	s.send(2, job("busy", "zed", 20*hour, trace.Piece{Cluster: "a", Nodes: 2, Features: []string{"plain"}}))
	return s
}

func TestAHoldThatUpkeepMovesLeavesAWaitingJobItsNode(t *testing.T) {
	s := besideTwoPlainKinds(t)
	s.send(3, booking("any", "bea", 600, 10*hour, on("a", 1)))
	s.send(5, from(700, job("picky", "ann", 600, trace.Piece{Cluster: "a", Nodes: 1, Features: []string{"x"}})))
	s.send(10, &trace.Line{Cancel: "busy"})
	s.send(20, draining("a[3-4]"))
	r := s.finish(11 * hour)
	r.wantUndisturbed("any")
	r.wantStart("picky", 700, 710)
}

// Both bookings hold nodes with GPUs, since the others are busy. A drain leaves one of those, and then a1 and a2 come free.
// The booking that gives its GPU up could have either, and the job can use only one.
func TestAHoldThatMakesWayForABookingLeavesAWaitingJobItsNode(t *testing.T) {
	s := besideTwoPlainKinds(t)
	s.send(3, booking("any", "bea", 600, 10*hour, on("a", 1)))
	s.send(4, booking("gpu", "bea", 600, 10*hour, trace.Piece{Cluster: "a", Nodes: 1, GPUs: 1}))
	s.send(5, from(700, job("picky", "ann", 600, trace.Piece{Cluster: "a", Nodes: 1, Features: []string{"x"}})))
	s.send(10, draining("a4"))
	s.wantAt(19, "gpu", waiting)
	s.send(20, &trace.Line{Cancel: "busy"})
	r := s.finish(11 * hour)
	r.wantUndisturbed("any", "gpu")
	r.wantStart("picky", 700, 710)
}

// Each of a's other nodes is of its own kind, and has a short hold ahead. One node could serve them all.
func TestAWorkflowWhoseMachineIsDeclaredDeadHasHoldsMovedToMakeRoom(t *testing.T) {
	t.Parallel()
	text := "name = 'stage'\n"
	for _, cluster := range groups[1:] {
		text += "[[cluster]]\nname = '" + cluster + "'\nnodes_per_agent = 1\n"
		for _, n := range []string{"1", "2", "3"} {
			text += "[[cluster.nodes]]\nnames = '" + cluster + n + "'\nmemory = '1G'\ncpus = " + n + "\n"
		}
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{Full: true})
	s.send(0, job("j", "ann", hour, on("a", 1), on("b", 1)))
	s.send(5, job("busy", "bob", hour, on("a", 1), on("b", 1)))
	for i, id := range []string{"first", "second"} {
		w := from(float64(300+200*i), job(id, "bob", minute, on("a", 1), on("b", 1)))
		w.FixedStart = true
		s.send(float64(10+20*i), w)
	}
	s.send(15, &trace.Line{Cancel: "busy"})
	s.RunUntil(minute)
	node := s.nodeOf("j", 0)
	s.silence(trace.Die, node, 0)
	s.RunUntil(minute + 15)
	ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: node, Dead: true})
	r := s.finish(10 * minute)
	r.wantRerun("j", minute+15, minute+20)
	r.wantUndisturbed("first", "second")
}
