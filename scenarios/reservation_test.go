package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func reservation(name string, begin, length float64, room ...trace.Piece) *trace.Line {
	return &trace.Line{User: "bea", Account: "beam", Begin: &begin, For: length, Reserving: trace.Reserving{Reserve: name, Room: room}}
}

func tenant(id string, runtime float64, pieces ...trace.Piece) *trace.Line {
	line := job(id, "bo", runtime, pieces...)
	line.Account, line.Reservation = "beam", "night"
	return line
}

func filler(id, cluster string, nodes int32) *trace.Line {
	line := job(id, "nick", 5000, on(cluster, nodes))
	line.Preemptible, line.Grace = true, new(10.0)
	return line
}

func (s *stage) reservations() []*tuttiv1.Reservation {
	s.t.Helper()
	return ask[*tuttiv1.ReserveResponse](s, "parent", &tuttiv1.ReserveRequest{}).Reservations
}

func TestPreemptibleJobsHaveAReservationUntilItsOwnComeAndThoseMayTryAgain(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(0, reservation("night", 30, 300, on("a", 8), on("b", 4)))
	s.send(1, job("too long", "ann", 100, on("a", 1)))
	for i := range 4 {
		s.send(2, filler(fmt.Sprint("filler", i), "a", 2))
	}
	s.send(40, fault(trace.Kill, "parent", trace.Leader, 3))
	s.send(40, fault(trace.Kill, "a", trace.Leader, 3))
	s.send(60, tenant("scan", 40, on("a", 4), on("b", 4)))
	s.RunUntil(80)
	s.send(80, nodeDown("b[1-4]", 200))
	r := s.finish(360)
	lent := 0
	for _, run := range r.Runs {
		if strings.HasPrefix(run.ID, "filler") && 2 <= run.Start && run.Start <= 3 {
			lent++
		}
	}
	if lent != 3 { // Whichever arrives last would delay the job that is too long.
		t.Errorf("%d fillers started at once, want 3", lent)
	}
	r.wantStart("too long", 330, 345)
	r.wantCompleted("scan")
	if runs := r.runs("scan"); len(runs) != 4 || runs[0].Start > 74 || runs[3].Start > 90 {
		t.Errorf("it ran as %+v", runs)
	}
	r.wantAppointmentsKept()
}

func TestAReservationIsMadeOnAllItsClustersOrNone(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	s.send(0, job("in the way", "ann", 500, on("b", 6)))
	s.send(1, reservation("night", 100, 100, on("a", 8), on("b", 4)))
	s.send(2, job("free", "ann", 500, on("a", 8)))
	greedy, stranger := reservation("greedy", 1000, hour, on("c", 8)), reservation("stranger", 1000, 10, on("c", 1))
	greedy.Every, stranger.User, stranger.Account = 24*hour, "nick", "plain"
	s.send(3, greedy)
	s.send(4, stranger)
	r := s.finish(600)
	r.wantStart("free", 2, 3)
	for i, words := range []string{"b is short of 2 nodes", "56 more would pass its allowance", "may not book"} {
		if got := r.Reserves[i]; got.Answer != record.Refused || !strings.Contains(got.Error, words) {
			t.Errorf("got %+v, want it refused with %q", got, words)
		}
	}
}

func TestJobsShareAReservationInOrderAndWaitForItsNextSlot(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	night := reservation("night", 100, 300, on("a", 4), on("b", 4))
	night.Every, night.Times = 1000, 2
	s.send(0, night)
	for i := range 7 {
		scan := tenant(fmt.Sprint("scan", i), 80, on("a", 4), on("b", 1))
		scan.Limit = 120
		s.send(1+float64(i), scan)
	}
	s.RunUntil(10)
	stranger := tenant("stranger", 10, on("a", 1))
	stranger.User, stranger.Account = "nick", "plain"
	s.wantRefused(stranger, connect.CodePermissionDenied, "is for jobs of the account")
	s.wantRefused(tenant("wide", 10, on("a", 5)), connect.CodeFailedPrecondition, "asks for more nodes")
	s.wantRefused(tenant("long", 301, on("a", 1)), connect.CodeFailedPrecondition, "no slot")
	s.RunUntil(1500)
	s.wantFailedAt("scan6", 1280, "no slot")
	if left := s.reservations(); len(left) > 0 {
		t.Errorf("%v outlasts its slots", left)
	}
	r := s.finish(1500)
	for i, start := range []float64{100, 180, 260, 1100, 1180, 1260} {
		r.wantStart(fmt.Sprint("scan", i), start-0.01, start+2)
	}
}

func TestASlotThatCannotBeHadIsReportedAhead(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	s.send(0, booking("booked", "bo", 2100, 100, on("a", 6)))
	night := reservation("night", 100, 300, on("a", 4))
	night.Every, night.Times = 1000, 4
	s.send(1, night)
	s.send(2, &trace.Line{ID: "rack", Upkeep: trace.Upkeep{Maintenance: "a[1-5]"}, Begin: new(3200.0), For: 50})
	s.RunUntil(3)
	for i, slot := range s.reservations()[0].Slots {
		if want := []string{"", "", "a is short of 2 nodes: running or promised", "a is short of 1 node: maintenance"}[i]; !strings.HasPrefix(slot.Lack, want) || want == "" && slot.Lack != "" {
			t.Errorf("slot %d lacks %q, want %q", i, slot.Lack, want)
		}
	}
	if got := ask[*tuttiv1.StatusResponse](s, "parent", &tuttiv1.StatusRequest{}).Warnings; len(got) != 1 || !strings.HasPrefix(got[0], "reservation night, in 35m") {
		t.Errorf("the warnings are %q", got)
	}
	s.send(2050, tenant("scan", 50, on("a", 4)))
	r := s.finish(3500)
	r.wantStart("booked", 2099.99, 2101)
	r.wantStart("scan", 2200, 2215)
}

func TestAReservationTakesTheFirstFreeNodeForOneThatItLoses(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	s.send(0, job("first", "ann", 200, on("a", 4)))
	s.send(1, reservation("night", 10, 1000, on("a", 4)))
	s.send(2, job("next", "ann", 200, on("a", 4)))
	s.send(20, tenant("scan", 100, on("a", 4)))
	s.send(50, nodeDown("a8", 2000))
	r := s.finish(1300)
	r.wantCompleted("scan")
	r.wantStart("next", 1000, 1025)
}
