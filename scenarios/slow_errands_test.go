package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAScriptWithNowhereToGoHoldsUpNoStart(t *testing.T) {
	s := newStage(t, 4, sim.Options{Full: true})
	spec := sweep(2)
	spec.Pieces[0].Exclude, spec.Pieces[0].PrepareLimit = "a[3-4]", 600
	spec.Pieces[0].Script = &tuttiv1.Script{Text: "#!/bin/sh\n#" + strings.Repeat("x", 100_000), Dir: "/", Prepare: "true"}
	s.submitTo(clusterA, spec)
	s.RunUntil(299.9) // Its stage-in takes half of its limit.
	s.Storm(sim.Weather{AgentBandwidth: 20_000}, hour)
	s.RunUntil(301)
	s.Strike(fault(trace.Kill, "a", trace.OneAgent, hour), s.agentsOfA()[0])
	s.RunUntil(315)
	s.wantAllAt(320, running, s.submitTo(clusterA, sweep(1)))
}

func TestAProposalStandsForAsLongAsItIsRenewed(t *testing.T) {
	s := newStage(t, 4, sim.Options{}, held(job("x", "ann", 1, on("a", 1))), held(job("y", "ann", 1, on("a", 1))))
	s.RunUntil(1)
	id := s.Number("x")
	after := &tuttiv1.Dependencies{After: []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: s.Number("y")}}}
	token := ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: id, Propose: after}).Proposal
	s.RunUntil(11)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: id, Propose: after, Proposal: token})
	s.RunUntil(21)
	if _, err := sim.Ask[*tuttiv1.UpdateResponse](s.Sim, clusterA, &tuttiv1.UpdateRequest{Id: id, After: after, Proposal: token}); err != nil {
		t.Error(err)
	}
}
