package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAnUrgentJobKeepsItsUrgencyWithANewPriority(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, job("busy", "zed", 100, on("a", 8)))
	s.send(1, ranked(10, job("ordinary", "zed", 100, on("a", 8))))
	s.send(2, hurried("urgent", on("a", 8)))
	s.send(10, &trace.Line{Update: "urgent", Priority: 5})
	s.RunUntil(20)
	if got := s.get("urgent").Summary.Priority; got != core.UrgentPriority+5 {
		t.Errorf("its priority is %d", got)
	}
	s.finish(400).wantStart("urgent", 100, 112)
}

func TestAHigherJobLeavesAloneAnUrgentOneThatHasItsVictimsNodes(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, preemptible("victim", 10, on("a", 4)))
	s.send(0, job("busy", "zed", 1000, on("a", 4), on("b", 8)))
	s.send(5, ranked(2*core.UrgentPriority, job("higher", "zed", 1000, on("a", 4))))
	s.send(6, hurried("urgent", on("a", 4), on("b", 8)))
	s.RunUntil(60)
	s.wantFirstPromise("urgent")
	r := s.finish(1200)
	r.wantStart("higher", 1000, 1012)
	r.wantStart("urgent", 1000, 1030)
}

func TestBackfillDoesNotDelayAnUrgentJobThatBeginsLater(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, preemptible("victim", 10, on("a", 4)))
	urgent := hurried("urgent", on("a", 8))
	urgent.Begin = new(20 * minute)
	s.send(1, urgent)
	s.send(5, job("long", "zed", 50*minute, on("a", 4)))
	s.send(6, job("short", "zed", 10*minute, on("a", 4)))
	r := s.finish(30 * minute)
	r.wantStart("urgent", 20*minute-0.1, 20*minute+1)
	r.wantStart("short", 6, 8)
}

func TestAnUrgentJobMovesToItsIdleAlternative(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, job("on a", "zed", 5*hour, on("a", 8)))
	s.send(0, limited(10*hour, job("on b", "zed", 100, on("b", 8))))
	s.send(1, hurried("urgent", either(on("a", 4), on("b", 4))))
	s.finish(600).wantStart("urgent", 100, 180)
}

func lasting(limit float64, piece trace.Piece) trace.Piece {
	piece.Limit = limit
	return piece
}

func TestAJobIsReservedAsTheAlternativeThatMeetsItsDeadline(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	s.send(0, job("on a", "zed", 200, on("a", 4)))
	s.send(0, job("on b", "zed", 350, on("b", 3)))
	s.send(1, ranked(5, due(700, 50, job("due", "ann", 10, either(lasting(600, on("a", 4)), lasting(50, on("b", 4)))))))
	s.send(5, job("lower", "zed", hour, on("b", 1)))
	s.finish(800).wantStart("due", 350, 355)
}

func TestAnAlternativeThatWasTooLongIsTriedWithANewLimit(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	s.send(0, job("on b", "zed", hour, on("b", 4)))
	s.send(1, due(400, 50, job("due", "ann", 10, either(lasting(hour, on("a", 4)), lasting(50, on("b", 4))))))
	s.RunUntil(5)
	if err := s.setLimit(s.Number("due"), 50); err != nil {
		t.Fatal(err)
	}
	s.wantAt(9, "due", running)
}

func TestAnAlternativeThatAQuotaRefusedIsTriedAgain(t *testing.T) {
	t.Parallel()
	s := stageAnd(t, twoSites)
	s.RunUntil(0)
	offer := &tuttiv1.Offer{Clusters: []string{"b"}, Users: []*tuttiv1.Offer_User{{Theirs: "ann", Ours: "ann"}}, NodeHours: 1}
	if _, err := sim.Ask[*tuttiv1.PartnersResponse](s.Sim, south, &tuttiv1.PartnersRequest{Name: "north", Change: &tuttiv1.PartnersRequest_Offer{Offer: offer}}); err != nil {
		t.Fatal(err)
	}
	s.send(3, job("guest", "ann", 10, on("a", 1), on("b", 1)))
	s.send(4, job("filler", "ann", hour, on("a", 4)))
	s.send(6, job("either", "ann", 5, either(on("a", 1), on("b", 1))))
	s.finish(60).wantStart("either", 13, 45)
}
