package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
)

// A large script has its nodes named early if they are idle, and its start then moves up.
func TestATenantIsNotGivenNodesEarlyBeyondItsReservation(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(0, reservation("night", 5, 300, on("a", 2)))
	first := tenant("first", 15, on("a", 2))
	first.Limit = 16
	s.send(10, first)
	s.RunUntil(12)
	spec := tenant("second", 10, on("a", 2)).Spec(s.Zero())
	spec.Runtime, spec.Pieces[0].Script = nil, &tuttiv1.Script{Text: "#!/bin/sh\n#" + strings.Repeat("x", 100_000), Dir: "/"}
	id := ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
	s.RunUntil(60)
	second := ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: id}).Job.Summary
	if start := second.Start - s.Zero().Seconds(); second.State != tuttiv1.State_STATE_COMPLETED || start < 25 || start > 30 {
		t.Errorf("it is %v, from %.1f", second.State, start)
	}
}
