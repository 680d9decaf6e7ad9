package scenarios

import (
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// Both bookings hold nodes with GPUs, since the others are busy. A drain leaves one of those, and then a1 and a2 come free.
// The booking that gives its GPU up could have either, and the job can use only one.
func TestAHoldThatMakesWayForABookingLeavesAWaitingJobItsNode(t *testing.T) {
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
