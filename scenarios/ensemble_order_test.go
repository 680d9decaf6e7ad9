package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// behindAnEnsemble returns the state of a lower job that came as soon as an ensemble was acknowledged. Only 256 tasks ask at a time.
func behindAnEnsemble(t *testing.T, pieces ...trace.Piece) tuttiv1.State {
	text := "name = 'stage'\n"
	for _, name := range []string{"a", "b"} {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 500\n[[cluster.nodes]]\nnames = '%[1]s[1-1500]'\ncpus = 1\nmemory = '1G'\n", name)
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{Full: true})
	ensemble := ranked(5, job("ensemble", "ann", hour, pieces...))
	ensemble.Tasks = 1500
	s.RunUntil(1)
	ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: ensemble.Spec(s.Zero())})
	s.send(s.Now()+0.002, job("low", "bob", day, on("a", 100)))
	s.RunUntil(5)
	return s.get("low").Summary.State
}

func TestTheTasksOfALargeEnsembleKeepTheirPlacesUntilTheyAsk(t *testing.T) {
	if state := behindAnEnsemble(t, on("a", 1), on("b", 1)); state != pending {
		t.Errorf("the lower job is %v", state)
	}
}

func TestTheTasksOfANewArrayWithAlternativesKeepTheirPlacesToo(t *testing.T) {
	if state := behindAnEnsemble(t, either(on("a", 1), on("a", 2)), on("b", 1)); state != pending {
		t.Errorf("the lower job is %v", state)
	}
}

// letInTogether has one end let in half as many workflows with alternatives again as there is room for, and
// wants the first to start. Simulated work takes no time, so narrow links stand in for busy schedulers.
func letInTogether(t *testing.T, room int) error {
	s := newStage(t, room, sim.Options{Full: true})
	s.send(0, held(job("gate", "ann", 1, on("a", 1), on("b", 1))))
	for n := range room * 3 / 2 {
		line := job(fmt.Sprint("w", n), "ann", hour, either(on("a", 1), on("c", 1)), on("b", 1))
		line.AfterAny = []string{"gate"}
		s.send(1+float64(n)/500, line)
	}
	s.send(10, &trace.Line{Cancel: "gate"})
	s.RunUntil(10)
	s.Storm(sim.Weather{Bandwidth: 100_000}, minute)
	s.RunUntil(40)
	for _, w := range ask[*tuttiv1.ListResponse](s, parent, &tuttiv1.ListRequest{}).Jobs[:room] {
		if w.State != running {
			return fmt.Errorf("%d run, and %s is %v: %s", s.status("b").Running, w.Name, w.State, w.Reason)
		}
	}
	return nil
}

func TestWorkflowsWithAlternativesThatAreLetInTogetherStartInOrder(t *testing.T) {
	for _, room := range []int{850, 900, 950, 1000, 1050, 2000} {
		t.Run(fmt.Sprint(room), func(t *testing.T) {
			if err := letInTogether(t, room); err != nil {
				t.Error(err)
			}
		})
	}
}
