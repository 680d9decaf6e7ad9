package scenarios

import (
	"fmt"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// large returns a stage whose cluster a has just enough agents to get relays, and orders in slices.
func large(t *testing.T) *stage {
	t.Parallel()
	text := "name = 'stage'\n"
	for i, name := range groups[1:] {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 1\nnodes = [{names = '%[1]s[1-%[2]d]', cpus = 1, memory = '1G'}]\n",
			name, []int{1280, 1, 1}[i])
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, sim.Options{Full: true})
}

func (s *stage) bookWide(id string, start, runtime float64, nodes int32, partner string) {
	w := job(id, "wendy", runtime, on("a", nodes), on(partner, 1))
	w.Begin, w.FixedStart = &start, true
	s.send(s.Now(), w)
}

func (r result) wantFirstAttempt(id string, start, slack float64) {
	r.t.Helper()
	for _, run := range r.attempt(id, 1) {
		if run.Start < start-0.1 || run.Start > start+slack {
			r.t.Fatalf("%s started on %s at %.3f, and was promised %g", id, run.Nodes, run.Start, start)
		}
	}
	if len(r.runs(id)) != len(r.attempt(id, 1)) {
		r.t.Errorf("%s was tried again", id)
	}
}

func TestAWideStartOutlastsItsLeader(t *testing.T) {
	for _, step := range []sim.Step{sim.Arm, sim.AgentGo, sim.AgentLease} {
		for _, kind := range []string{trace.Kill, trace.Isolate} {
			t.Run(fmt.Sprint(kind, " at ", step), func(t *testing.T) {
				s := large(t)
				s.bookWide("w", 3, 25, 1270, "b")
				s.atStep(step, fault(kind, "a", trace.Leader, 10))
				s.wantAt(30, "w", completed)
				s.finish(30).wantFirstAttempt("w", 3, 1)
			})
		}
	}
}

// The rack has all of one block's relays, and two of the next one's.
func TestARackThatGoesSilentCostsOthersNothing(t *testing.T) {
	s := large(t)
	s.RunUntil(1)
	s.bookWide("w", 4, 10, 700, "b")
	s.RunUntil(1.9)
	s.silence(trace.Isolate, "a[200-699]", 8)
	s.RunUntil(7)
	if down := s.status("a").Classes[0].Down; down != 500 {
		t.Errorf("%d nodes are down", down)
	}
	s.wantAt(18, "w", completed)
	if down := s.status("a").Classes[0].Down; down != 0 {
		t.Errorf("%d nodes are still down", down)
	}
	s.finish(18).wantFirstAttempt("w", 4, 1)
}

func TestAWideRunIsUnknownWhileOneOfItsNodesIsSilent(t *testing.T) {
	s := large(t)
	s.bookWide("w", 3, 20, 1280, "b")
	s.wantAt(5, "w", running)
	s.silence(trace.Isolate, "a257", 7)
	if silence := s.wantAt(10.1, "w", unknown).Silence; silence.Nodes != "a257" {
		t.Errorf("the silence is that of %s", silence.Nodes)
	}
	s.wantAt(15, "w", running)
	s.finish(25).wantFirstAttempt("w", 3, 0.1)
}
