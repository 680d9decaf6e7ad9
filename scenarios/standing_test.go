package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAParentThatIsRestoredHasTheReservationsOfItsBackup(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(0, reservation("night", 0, 2000, on("a", 8)))
	s.restore(parent, 5, 30, 60)
	s.send(10, reservation("later", 10, 2000, on("b", 8)))
	s.send(12, job("on a", "ann", 10, on("a", 1)))
	s.send(12, job("on b", "ann", 10, on("b", 4)))
	orphan := tenant("orphan", 100, on("b", 4))
	orphan.Reservation = "later"
	s.send(15, orphan)
	s.send(15, tenant("survivor", 100, on("a", 6)))
	s.send(80, tenant("beside", 10, on("a", 2)))
	s.send(81, tenant("next", 10, on("a", 8)))
	s.RunUntil(100)
	s.wantFate("on b", tuttiv1.State_STATE_COMPLETED, "")
	s.wantFate("beside", tuttiv1.State_STATE_COMPLETED, "")
	s.RunUntil(140)
	s.wantFate("orphan", tuttiv1.State_STATE_FAILED, "it was stopped")
	s.wantFate("survivor", tuttiv1.State_STATE_FAILED, "it was stopped")
	s.wantFate("next", tuttiv1.State_STATE_COMPLETED, "")
	s.wantFate("on a", tuttiv1.State_STATE_PENDING, "reservation night")
}

func TestAClusterThatIsRestoredHasTheParentsReservations(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(0, reservation("removed", 0, 2000, on("a", 6)))
	s.send(0, reservation("over", 0, 20, on("a", 2)))
	s.restore("a", 5, 30, 60)
	s.send(10, &trace.Line{User: "bea", Reserving: trace.Reserving{Reserve: "removed"}, Upkeep: trace.Upkeep{Remove: true}})
	s.send(11, reservation("night", 11, 2000, on("a", 4)))
	s.send(900, job("wide", "ann", 10, on("a", 5)))
	s.send(900, job("narrow", "ann", 10, on("a", 4)))
	s.send(900, tenant("scan", 10, on("a", 4)))
	s.RunUntil(915)
	s.wantFate("wide", tuttiv1.State_STATE_PENDING, "")
	s.wantFate("narrow", tuttiv1.State_STATE_COMPLETED, "")
	s.wantFate("scan", tuttiv1.State_STATE_COMPLETED, "")
}

func TestATenantWaitsForNoBorrowerThatWasBeingPrepared(t *testing.T) {
	s := cappedStage(t, prolog("a[1-8]", 20, 20))
	s.send(0, reservation("night", 0, 4000, on("a", 8)))
	for i := range 4 {
		s.send(1, filler(fmt.Sprint("filler", i), "a", 4))
	}
	s.send(5, tenant("scan", 40, on("a", 8)))
	r := s.finish(400)
	r.wantStart("scan", 40, 60)
}

func TestABorrowerThatIsPreemptibleNoMoreBorrowsNoMore(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	s.send(0, reservation("night", 0, 1000, on("a", 8)))
	s.send(1, filler("filler", "a", 8))
	for i := range 14 {
		s.send(20+50*float64(i), tenant(fmt.Sprint("scan", i), 10, on("a", 8)))
	}
	s.finish(1100).wantStart("scan13", 670, 671)
}

// cappedStage is like bookingStage, but Bea's account may have only two nodes at once, and may be urgent.
func cappedStage(t *testing.T, backlog ...*trace.Line) *stage {
	t.Parallel()
	text := "name = 'stage'\n[[account]]\nname = 'beam'\nusers = ['bea', 'bo']\nbooking_node_hours = 40\nurgent_node_hours = 40\nmax_nodes = 2\n"
	for _, name := range groups[1:] {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 2\n[[cluster.nodes]]\nnames = '%[1]s[1-8]'\ncpus = 1\nmemory = '1G'\n", name)
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, sim.Options{}, backlog...)
}

func TestAJobWhoseDeadlinePassesInASilenceKeepsNoNodes(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(0, due(300, 200, job("short", "ann", 190, on("a", 8))))
	s.send(0, due(3100, 3000, job("long", "ann", 2900, on("b", 8))))
	s.send(0, due(3100, 3000, job("flow", "ann", 2900, on("c", 4), on("c", 4))))
	s.At(20, func() { s.silence(trace.Isolate, "a1,b1,c1", 0) })
	for _, c := range groups[1:] {
		s.send(900, job("next on "+c, "ann", 10, on(c, 6)))
	}
	s.RunUntil(920)
	for i, id := range []string{"short", "long", "flow"} {
		s.wantFate(id, tuttiv1.State_STATE_FAILED, "deadline")
		s.wantFate("next on "+groups[i+1], tuttiv1.State_STATE_COMPLETED, "")
	}
}

func TestASlotThatIsShortBreaksNoEarlierPromise(t *testing.T) {
	for name, change := range map[string]func(*trace.Line){
		"booked":   func(l *trace.Line) { l.Book, l.User = true, "bo" },
		"urgent":   func(l *trace.Line) { l.Urgent, l.User = true, "bo" },
		"priority": func(l *trace.Line) { l.Priority = 5 },
	} {
		t.Run(name, func(t *testing.T) {
			s := cappedStage(t)
			firm := notBefore(310, job("firm", "ann", 50, on("a", 4), on("b", 1)))
			change(firm)
			s.send(0, notBefore(300, job("plain", "ann", 50, on("a", 4), on("b", 1))))
			s.send(1, firm)
			night := reservation("night", 10, 100, on("a", 4))
			night.Every, night.Times = 280, 2
			s.send(2, night)
			r := s.finish(600)
			r.wantStart("plain", 299.99, 301)
			r.wantStart("firm", 309.99, 311)
		})
	}
}

func TestShortSlotsCountAsAnHourOrTheirPeriod(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	fence := reservation("fence", 10, 1, on("a", 8))
	fence.Every = 10 * minute
	s.send(0, fence)
	s.send(1, job("long", "ann", 20*minute, on("a", 1)))
	r := s.finish(30)
	if r.wantStart("long", 1, 2); !strings.Contains(r.Reserves[0].Error, "1344 more would pass its allowance") {
		t.Errorf("got %+v", r.Reserves[0])
	}
}

func TestAJobThatFitsBetweenNoSlotsSaysSo(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	night := reservation("night", 100, hour, on("a", 4))
	night.Every = 24 * hour
	s.send(0, night)
	s.send(1, job("long", "ann", 30*hour, on("a", 5)))
	s.RunUntil(5)
	s.wantFate("long", tuttiv1.State_STATE_PENDING, "leave no gap")
}

func TestABookingThatLosesItsHoldsComesBeforeAShortSlot(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(0, booking("booked", "bo", 150, 20, on("a", 6), on("b", 1)))
	night := reservation("night", 5, 60, on("a", 4))
	night.Every, night.Times = 130, 2
	s.send(2, night)
	s.send(10, fault(trace.Kill, parent, trace.AllReplicas, 60))
	s.finish(200).wantStart("booked", 149.99, 151)
}

func TestAPlanAndASubmissionTellOfACap(t *testing.T) {
	s := cappedStage(t)
	s.send(0, job("first", "bea", 100, on("a", 1)))
	s.RunUntil(1)
	for nodes, capped := range map[int32]bool{1: false, 2: true} {
		for group, line := range map[string]*trace.Line{"a": job("j", "bo", 10, on("a", nodes)), parent: job("w", "bo", 10, on("a", nodes), on("b", 1))} {
			got := ask[*tuttiv1.PlanResponse](s, group, &tuttiv1.PlanRequest{Spec: line.Spec(s.Zero())})
			if strings.Contains(got.Reason, "max_nodes") != capped || (got.Start == 0) != capped {
				t.Errorf("%s plans %d nodes as %v", group, nodes, got)
			}
		}
	}
	got := ask[*tuttiv1.SubmitResponse](s, "a", &tuttiv1.SubmitRequest{Spec: job("j", "bo", 10, on("a", 2)).Spec(s.Zero())}).Job
	if got.Cause != tuttiv1.Cause_CAUSE_CAPPED || got.Forecast != nil {
		t.Errorf("it was taken as %v", got)
	}
}

func TestABookingsRetryDoesNotWaitForACap(t *testing.T) {
	s := cappedStage(t)
	s.send(0, booking("beam", "bea", 50, 100, on("a", 8), on("b", 1)))
	s.send(60, nodeDown("a1", 5))
	s.finish(200).wantCompleted("beam")
}

// retryBeforeAPromise has a booking lose one of a's nodes for 5 s, while a workflow is promised its end.
func retryBeforeAPromise(t *testing.T, nodes int32) result {
	s := cappedStage(t)
	s.send(0, booking("beam", "bea", 50, 100, on("a", nodes), on("b", 1)))
	s.send(1, job("next", "ann", 100, on("a", 4), on("b", 1)))
	s.send(100, nodeDown("a1", 5))
	return s.finish(400)
}

func TestABookingsRetryPassesAWorkflowThatWasPromisedItsEnd(t *testing.T) {
	r := retryBeforeAPromise(t, 6)
	r.wantRerun("beam", 100, 105)
	r.wantStart("next", 200, 210)
}

func TestARetryThatAwaitsItsLostNodeKeepsTheOthers(t *testing.T) {
	r := retryBeforeAPromise(t, 8)
	r.wantRerun("beam", 105, 110)
	r.wantCompleted("beam")
	r.wantStart("next", 205, 215)
}

// awaitLostNode has work of a higher priority, with all of a, lose a node for some seconds while a workflow is promised its end.
func awaitLostNode(t *testing.T, high *trace.Line, down float64) result {
	s := cappedStage(t)
	s.send(0, ranked(1, high))
	s.send(1, job("next", "ann", 100, on("a", 4), on("b", 1)))
	s.send(2, job("short", "ann", 20, on("a", 2)))
	s.send(50, nodeDown("a1", down))
	return s.finish(700)
}

func TestAHigherPriorityThatAwaitsItsLostNodeKeepsTheOthers(t *testing.T) {
	for _, high := range []*trace.Line{job("high", "cy", 100, on("a", 8)), job("high", "cy", 100, on("a", 8), on("b", 8))} {
		t.Run(fmt.Sprint(len(high.Pieces), " pieces"), func(t *testing.T) {
			r := awaitLostNode(t, high, 5)
			r.wantRerun("high", 55, 60)
			r.wantStart("next", 155, 165)
			r.wantStart("short", 155, 165)
		})
	}
}

func TestAPromiseDoesNotYieldForANodeThatStaysAway(t *testing.T) {
	r := awaitLostNode(t, job("high", "cy", 100, on("a", 8), on("b", 8)), 300)
	r.wantStart("next", 115, 116)
	r.wantRerun("high", 350, 355)
}
