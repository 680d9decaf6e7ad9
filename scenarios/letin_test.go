package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// Each needs its own kind of node on a, and waits for b. To the parent, each hold may have taken the others' nodes.
func TestManyFixedStartsOnDifferentKindsOfNodeAreAllPromisedTheirFirstRoom(t *testing.T) {
	t.Parallel()
	const kinds = 16
	text := "name = 'stage'\n[policy]\nhorizon = '1h'\n[[cluster]]\nname = 'a'\n"
	for i := range kinds {
		text += fmt.Sprintf("[[cluster.nodes]]\nnames = 'k%[1]dn[1-2]'\ncpus = 1\nmemory = '1G'\nfeatures = ['f%[1]d']\n", i)
	}
	config, err := site.Parse("stage.toml", []byte(text+"[[cluster]]\nname = 'b'\n[[cluster.nodes]]\nnames = 'b[1-64]'\ncpus = 1\nmemory = '1G'\n"))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{Full: true})
	s.send(0, job("busy", "zed", 1000, on("b", 64)))
	s.send(0, job("gate", "zed", 10, on("a", 1)))
	for i := range kinds {
		piece := on("a", 2)
		piece.Features = []string{fmt.Sprint("f", i)}
		w := gated(job(fmt.Sprint("w", i), "ann", 10*hour, piece, on("b", 1)), trace.Gates{AfterOK: []string{"gate"}})
		w.FixedStart = true
		s.send(2, w)
	}
	s.RunUntil(20)
	for i := range kinds {
		if start := s.shownStart(fmt.Sprint("w", i), tuttiv1.State_STATE_PROMISED); start > 1020 {
			t.Errorf("workflow %d is promised %.0f s, and has room after 1,000", i, start)
		}
	}
}

func TestAWorkflowDoesNotPassOneThatWasLetInWithItAndPutOff(t *testing.T) {
	for name, nodes := range map[string]int32{"c is busy": 8, "c has room": 4} {
		t.Run(name, func(t *testing.T) {
			if passesOneThatIsPutOff(t, nodes, trace.Gates{AfterOK: []string{"gate"}}) {
				t.Error("the later one has taken its start")
			}
		})
	}
}
