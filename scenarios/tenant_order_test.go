package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// withGPUs gives a some plain nodes and then some with a GPU. Bea's account may book, and has any further settings.
func withGPUs(t *testing.T, plain, gpus int, settings string, backlog ...*trace.Line) *stage {
	t.Parallel()
	const nodes = "[[cluster.nodes]]\ncpus = 1\nmemory = '1G'\nnames = "
	text := fmt.Sprintf("name = 'stage'\n[[account]]\nname = 'beam'\nusers = ['bea', 'bo']\nbooking_node_hours = 9000\n%s\n"+
		"[[cluster]]\nname = 'a'\n"+nodes+"'a[1-%d]'\n"+nodes+"'g[1-%d]'\ngpus = 1\n[[cluster]]\nname = 'b'\n"+nodes+"'b[1-8]'\n", settings, plain, gpus)
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, sim.Options{}, backlog...)
}

func onGPUs(nodes int32) trace.Piece { return trace.Piece{Cluster: "a", Nodes: nodes, GPUs: 1} }

func (s *stage) drainBetween(from, until float64, nodes string) {
	s.send(from, &trace.Line{Upkeep: trace.Upkeep{Drain: nodes}})
	s.send(until, &trace.Line{Upkeep: trace.Upkeep{Resume: nodes}})
}

func TestAYoungerTenantOnlyFillsTheGapsOfOlderOnes(t *testing.T) {
	for _, cluster := range []string{"a", "b"} {
		t.Run(cluster, func(t *testing.T) {
			s := bookingStage(t, sim.Options{})
			s.send(0, reservation("night", 0, 1000, on("a", 4), on("b", 4)))
			s.send(1, tenant("first", 150, on("a", 3)))
			s.send(2, tenant("second", 100, on("a", 2)))
			s.send(3, tenant("wide", 300, on("a", 4), on("b", 4)))
			s.send(10, tenant("long", 850, on(cluster, 1)))
			s.send(20, tenant("short", 50, on(cluster, 1)))
			r := s.finish(1100)
			r.wantStart("wide", 250, 270)
			r.wantStart("short", 20, 23)
		})
	}
}

func TestATenantWithNoRoomInThisSlotIsFirstInTheNext(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s, pieces := bookingStage(t, sim.Options{}), slices.Concat(partners, []trace.Piece{on("a", 4)})
		night := reservation("night", 0, 300, pieces...)
		night.Every, night.Times = 500, 2
		s.send(0, night)
		s.send(1, tenant("first", 250, on("a", 4)))
		s.send(2, tenant("older", 100, pieces...))
		s.send(10, tenant("younger", 295, pieces[0]))
		s.finish(900).wantStart("older", 499.9, 501)
	})
}

func TestATenantIsGivenMoreTimeOnlyInItsOwnReservation(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	s.send(0, reservation("night", 0, 1000, on("a", 4)))
	s.send(0, reservation("day", 1100, 1000, on("a", 4)))
	s.send(1, job("other", "ann", 5000, on("a", 4)))
	s.send(2, tenant("scan", 100, on("a", 1)))
	s.RunUntil(10)
	if err := s.setLimit(s.Number("scan"), 900); err != nil {
		t.Error(err)
	}
	if s.setLimit(s.Number("scan"), 1500) == nil {
		t.Error("it was given another reservation's node")
	}
}

func TestABookingKeepsItsNodesAheadOfATenant(t *testing.T) {
	for name, loss := range map[string]*trace.Line{"drained": {Upkeep: trace.Upkeep{Drain: "a1"}}, "failed": nodeDown("a1", hour)} {
		t.Run(name, func(t *testing.T) {
			s := bookingStage(t, sim.Options{})
			s.send(0, booking("booked", "bea", 60, 100, on("a", 4)))
			s.send(1, reservation("night", 30, 1000, on("a", 4)))
			s.send(2, tenant("scan", 500, on("a", 4)))
			s.send(5, loss)
			s.finish(300).wantStart("booked", 59.9, 61)
		})
	}
}

func hourly(times uint32) *trace.Line {
	line := reservation("night", 10*minute, 10*minute, on("a", 1))
	line.Every, line.Times = hour, times
	return line
}

func TestABookingThatLostItsHoldComesBeforeALaterReservationsDistantSlots(t *testing.T) {
	s := withGPUs(t, 4, 4, "")
	s.send(0, limited(48*hour, booking("booked", "bea", 30*minute, 10, on("a", 8))))
	s.send(1, hourly(0))
	s.drainBetween(5, 7, "a1")
	s.finish(hour).wantStart("booked", 30*minute-0.1, 30*minute+1)
}

func TestAWideJobIsReservedBetweenDistantSlots(t *testing.T) {
	for _, times := range []uint32{0, 40} {
		t.Run(fmt.Sprint(times), func(t *testing.T) {
			s := withGPUs(t, 4, 4, "")
			s.send(0, hourly(times))
			s.send(1, job("long", "zed", 48*hour, on("a", 2)))
			s.send(2, ranked(10, job("wide", "ann", 20*minute, on("a", 8))))
			s.send(3, job("lower", "zed", 7*24*hour-1, on("a", 2)))
			s.wantAt(60, "lower", pending)
			s.finish(61)
		})
	}
}

func TestAReservationGivesBackTheKindOfNodeThatAnotherNeeds(t *testing.T) {
	s := withGPUs(t, 4, 4, "")
	s.send(0, reservation("any", 0, hour, on("a", 4)))
	s.send(1, reservation("night", 1, hour, onGPUs(4)))
	s.drainBetween(5, 7, "a1")
	s.send(10, tenant("scan", 100, onGPUs(4)))
	s.finish(200).wantStart("scan", 10, 13)
}

func TestAJobThatWaitsForLentNodesBreaksNoPromiseOnOthers(t *testing.T) {
	s := bookingStageWith(t, 8, "5m", sim.Options{})
	s.send(0, reservation("night", 0, 9*hour, on("a", 4)))
	s.send(1, job("busy", "zed", hour, on("a", 4)))
	s.send(2, limited(30*minute, preemptible("borrower", 10, on("a", 4))))
	s.send(3, job("w", "ann", hour, on("a", 4), on("b", 1)))
	s.send(10, ranked(1, preemptible("higher", 10, on("a", 4))))
	s.RunUntil(60)
	s.wantFirstPromise("w")
}

func (s *stage) wantFirstPromise(id string) {
	s.t.Helper()
	if got := s.get(id); got.Summary.State != tuttiv1.State_STATE_PROMISED || got.Attempt != 1 {
		s.t.Errorf("%s is %v, at attempt %d", id, got.Summary.State, got.Attempt)
	}
}

// withFrequentSlots has a reservation take the second minute of every five.
func withFrequentSlots(t *testing.T) *stage {
	s := withGPUs(t, 4, 4, "")
	often := reservation("night", minute, minute, on("a", 1))
	often.Every = 5 * minute
	s.send(0, often)
	return s
}

func TestAFarBookingIsPromisedBetweenSlotsAndNotAcrossOne(t *testing.T) {
	s := withFrequentSlots(t)
	s.RunUntil(5)
	for _, far := range []float64{hour, 48 * hour, 300 * 24 * hour} {
		for _, offset := range []float64{minute, 3 * minute} {
			spec := booking(fmt.Sprint("at", far+offset), "bo", far+offset, 30, on("a", 8)).Spec(s.Zero())
			planned, _ := sim.Ask[*tuttiv1.PlanResponse](s.Sim, core.ParentGroup, &tuttiv1.PlanRequest{Spec: spec})
			_, err := sim.Ask[*tuttiv1.SubmitResponse](s.Sim, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: spec})
			if fits := offset > minute; (err == nil) != fits || (planned.GetStart() == spec.Begin) != fits {
				t.Errorf("at %v s, the plan is %v, and the answer %v", far+offset, planned, err)
			}
		}
	}
	s.send(s.Now(), reservation("between", 100*hour+3*minute, 30, on("a", 8)))
	if s.RunUntil(s.Now() + 10); len(s.reservations()) != 2 {
		t.Error("a reservation that fits between two slots was refused")
	}
}

func TestAWideJobIsReservedPastHundredsOfSlots(t *testing.T) {
	if err := passesAFarWideJob(t, job("long", "zed", 48*hour, on("a", 2))); err != nil {
		t.Error(err)
	}
}

func TestKnownAWideJobBehindALongQueueReservesNothingPastHundredsOfSlots(t *testing.T) {
	knownbug.Expect(t, "F168", passesAFarWideJob(t, job("first", "zed", hour, on("a", 4)), ranked(20, job("next", "zed", 48*hour, on("a", 5)))))
}

func passesAFarWideJob(t *testing.T, ahead ...*trace.Line) error {
	s := withFrequentSlots(t)
	for i, line := range ahead {
		s.send(1+float64(i)/2, line)
	}
	s.send(2, ranked(10, job("wide", "ann", minute, on("a", 8))))
	s.send(3, job("lower", "zed", 96*hour, on("a", 2)))
	s.RunUntil(10)
	return errorIf(s.get("lower").Summary.State == running, "a lower job has delayed the wide one by two days")
}
