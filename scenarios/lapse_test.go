package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The booking of any node ranks first, and would by itself take the kind that the other needs.
func TestBookingsKeepTheirKindsOfNodeThroughAnOutage(t *testing.T) {
	for name, faults := range map[string][]*trace.Line{
		"of the parent":          nil,
		"and a change of leader": {fault(trace.Kill, "a", trace.Leader, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := "name = 'stage'\n[[account]]\nname = 'beam'\nusers = ['bea', 'bo']\nbooking_node_hours = 40\n[[cluster]]\nname = 'a'\n"
			for _, kind := range []string{"'a1'\nfeatures = ['big']", "'a2'\ngpus = 1"} {
				text += "[[cluster.nodes]]\ncpus = 1\nmemory = '1G'\nnames = " + kind + "\n"
			}
			config, err := site.Parse("stage.toml", []byte(text))
			if err != nil {
				t.Fatal(err)
			}
			s := stageOf(t, config, sim.Options{Full: true})
			s.send(0, job("used", "bea", 3, on("a", 1)))
			s.send(5, booking("big", "bea", 90, 600, trace.Piece{Cluster: "a", Nodes: 1, Features: []string{"big"}}))
			s.send(6, booking("any", "bo", 90, 600, on("a", 1)))
			s.send(7, job("low", "cy", day, on("a", 1)))
			s.wantAt(9, "any", tuttiv1.State_STATE_PROMISED)
			s.send(10, fault(trace.Kill, parent, trace.AllReplicas, 50))
			for _, line := range faults {
				s.send(45, line)
			}
			s.wantAt(85, "low", pending)
			s.wantAt(95, "big", running)
			s.wantAt(95, "any", running)
		})
	}
}
