package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/trace"
)

// taughtOn has prologs of 10 s on all of a, and returns once the cluster has timed them and its epilogs.
func taughtOn(t *testing.T, plain, gpus int, settings string, epilog ...float64) (s *stage, now float64) {
	programs := prolog(fmt.Sprintf("a[1-%d],g[1-%d]", plain, gpus), 10, 10)
	programs.Epilog = epilog
	s = withGPUs(t, plain, gpus, settings, programs)
	for i := range 8 {
		s.send(float64(i)*250, job(fmt.Sprint("lesson", i), "tom", 1, on("a", int32(plain+gpus))))
	}
	return s, 2000
}

func TestSparesAreBackFromTheirEpilogsBeforeABooking(t *testing.T) {
	for _, booked := range []float64{0, 2} {
		t.Run(fmt.Sprint(booked), func(t *testing.T) {
			s, now := taughtOn(t, 6, 1, "", 200, 200)
			s.send(now-30, job("on the GPU", "zed", hour, onGPUs(1)))
			s.send(now+booked, booking("booked", "bea", now+150, 10, on("a", 5)))
			s.send(now+1, fixed(job("w", "ann", 100, on("a", 1), on("b", 1))))
			if r := s.finish(now + 1000); booked == 0 { // The later booking is refused, or else the audit sees that it is kept.
				r.wantStart("booked", now+149.9, now+151)
			}
		})
	}
}

func TestAJobWhosePrologIsSlowEverywhereTakesFewMoreNodes(t *testing.T) {
	for settings, most := range map[string]int32{"": 4, "max_nodes = 3": 3} {
		t.Run(settings, func(t *testing.T) {
			s, now := taughtOn(t, 15, 1, settings)
			s.send(now, ailing("a[1-15]", "hang"))
			s.send(now+1, job("slow", "bo", 100, on("a", 2)))
			s.RunUntil(now + 200)
			var taken int32
			for _, set := range ask[*tuttiv1.NodesResponse](s, "a", &tuttiv1.NodesRequest{}).Sets {
				if set.Busy {
					taken += set.Count
				}
			}
			if taken != most {
				t.Errorf("it has %d nodes, want %d", taken, most)
			}
		})
	}
}

func TestANodeThatFailsItsPrologIsNotReplacedByABookedOne(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s, now := taughtOn(t, 6, 1, "")
		s.send(now-30, job("on the GPU", "zed", hour, onGPUs(1)))
		s.send(now-30, job("on the sound nodes", "zed", 22, trace.Piece{Cluster: "a", Nodes: 5, Exclude: "a1"}))
		s.send(now, ailing("a1", "prolog"))
		s.send(now+1, job("other", "ann", hour, append(partners, on("a", 1))...))
		s.send(now+1.5, booking("booked", "bea", now+200, 10, on("a", 5)))
		s.RunUntil(now + 100)
		if s.drainedFor("a", "a1") == "" {
			t.Fatal("no prolog failed")
		}
		s.finish(now+300).wantStart("booked", now+199.9, now+201)
	})
}

func TestNoLowerJobPassesWhileSparesOfAnotherKindArePrepared(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s, now := taughtOn(t, 1, 11, "")
		s.send(now, job("busy", "zed", hour, onGPUs(4)))
		s.send(now+20, ranked(10, job("higher", "ann", hour, onGPUs(11))))
		s.send(now+21, job("lower", "zed", 10*hour, append(partners, onGPUs(2))...))
		s.send(now+30, job("w", "pat", 20*hour, on("a", 1), on("b", 1)))
		s.finish(now+2*hour).wantStart("higher", now+hour, now+hour+minute)
	})
}

func TestNoLowerJobPassesWhileABorrowerIsPrepared(t *testing.T) {
	s, now := taughtOn(t, 1, 12, "")
	s.send(now, reservation("night", now, 48*hour, onGPUs(2)))
	s.send(now+1, job("busy", "zed", hour, onGPUs(4)))
	s.send(now+20, ranked(10, job("higher", "ann", hour, onGPUs(10))))
	s.send(now+21, job("lower", "zed", 10*hour, onGPUs(2)))
	s.send(now+30, limited(20*hour, preemptible("borrower", 10, onGPUs(2))))
	s.finish(now+2*hour).wantStart("higher", now+hour, now+hour+20+minute/6)
}

func TestATenantThatLosesAPreparedNodeKeepsItsRoom(t *testing.T) {
	s, now := taughtOn(t, 2, 1, "")
	s.send(now, job("busy", "zed", 85, on("a", 1)))
	s.send(now, job("on the GPU", "zed", 85, onGPUs(1)))
	s.send(now+20, reservation("night", now+110, hour, on("a", 1)))
	s.send(now+21, tenant("older", 300, on("a", 1)))
	s.send(now+90, &trace.Line{ID: "rack", Upkeep: trace.Upkeep{Maintenance: "a2"}, Begin: new(now + 300), For: hour})
	s.send(now+91, tenant("younger", 100, on("a", 1)))
	r := s.finish(now + 1000)
	if older, younger := r.runs("older")[0], r.runs("younger")[0]; younger.Start < endOf(older) {
		t.Errorf("the older ran from %.0f to %.0f, and the younger from %.0f", older.Start, endOf(older), younger.Start)
	}
}

func TestKnownAPrologThatIsAddedLaterCanCostABookingItsStart(t *testing.T) {
	s := withGPUs(t, 1, 1, "")
	s.send(0, booking("booked", "bea", 100, 60, on("a", 2)))
	s.send(1, job("before", "zed", 88, on("a", 2)))
	s.send(20, prolog("a1,g1", 30, 30))
	s.RunUntil(106)
	knownbug.Expect(t, "a prolog that is added after a booking", errorIf(s.get("booked").Summary.State != running, "it missed its start"))
}

func TestABookingTakesAPromisesNodesForAPrologThatIsAddedLater(t *testing.T) {
	s := withGPUs(t, 1, 1, "")
	s.send(0, booking("booked", "bea", 1000, 60, on("a", 2)))
	s.send(1, fixed(from(900, job("before", "zed", 80, on("a", 2), on("b", 1)))))
	s.RunUntil(19)
	s.wantFirstPromise("before")
	s.send(20, prolog("a1,g1", 30, 30))
	s.RunUntil(1005)
	s.wantFate("booked", running, "")
}
