package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// loseAStagedNode has a job of 100 s, whose stage-in takes 10, lose its one node.
func loseAStagedNode(t *testing.T) *stage {
	s, line := replicated(t), job("staged", "ann", 100, on("a", 1))
	line.Limit, line.Pieces[0].OnNodeLoss, line.Pieces[0].PrepareLimit = hour, trace.Replace, 20
	s.send(1, line)
	s.RunUntil(30)
	s.send(31, nodeDown(s.get("staged").Runs[0].Nodes, 5))
	return s
}

func TestAReplacementsStageInIsCharged(t *testing.T) {
	s := loseAStagedNode(t)
	s.RunUntil(200)
	charged, used := s.wantFate("staged", tuttiv1.State_STATE_COMPLETED, "").Summary.NodeSeconds, 20.0
	for _, run := range s.finish(200).runs("staged") {
		used += endOf(run) - run.Start
	}
	if charged < used-1 || charged > used+1 {
		t.Errorf("it used %.1f node-seconds, and was charged %.1f", used, charged)
	}
}

func TestAJobWhoseReplacementsCannotStageInFailsAndSaysWhy(t *testing.T) {
	s := loseAStagedNode(t)
	s.Inject(&trace.Line{NodeSick: "a[1-8]", How: "stage", For: hour})
	s.RunUntil(60)
	if job := s.get("staged"); !strings.Contains(fmt.Sprint(job.History), "got no replacement") {
		t.Errorf("it does not say why it waits: %v", job)
	}
	s.RunUntil(19 * minute)
	s.wantFate("staged", tuttiv1.State_STATE_RUNNING, "replacement")
	s.RunUntil(23 * minute)
	s.wantFate("staged", tuttiv1.State_STATE_FAILED, "the node is sick")
}
