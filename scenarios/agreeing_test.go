package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The submission and the holds are written in turn, and the decision beside the
// holds. An estimate needs only the submission.
func TestAnswersWaitForFewWrites(t *testing.T) {
	const write = 0.1
	for _, c := range []struct {
		answer string
		begin  float64
		writes int
	}{{record.Promised, 20, 2}, {record.Waiting, hour, 1}} {
		t.Run(c.answer, func(t *testing.T) {
			s := replicated(t)
			s.RunUntil(2)
			s.slowDisks(write)
			s.RunUntil(3.5)
			s.book(c.begin, 1, 8)
			submit := s.finish(25).submit("w")
			if writes := (submit.Replied - submit.Due) / write; submit.Answer != c.answer || int(writes) != c.writes {
				t.Errorf("%s after %.1f writes", submit.Answer, writes)
			}
		})
	}
}

// The submission is saved during the first round trip, and the holds during the second.
func TestAPromiseTakesTwoRoundTripsAndOneMoreWrite(t *testing.T) {
	const roundTrip, write = 0.1, 0.03
	for answer, c := range map[string]struct{ begin, want float64 }{
		record.Promised: {20, 2*roundTrip + write}, record.Waiting: {hour, roundTrip},
	} {
		t.Run(answer, func(t *testing.T) {
			s := replicated(t)
			s.Storm(sim.Weather{Distance: core.DurationOf(roundTrip / 2)}, minute)
			s.RunUntil(2)
			s.slowDisks(write)
			s.RunUntil(3.5)
			s.book(c.begin, 1, 8)
			submit := s.finish(25).submit("w")
			if took := submit.Replied - submit.Due; submit.Answer != answer || took < c.want || took > c.want+write/2 {
				t.Errorf("%s after %.3f s, want %.3f", submit.Answer, took, c.want)
			}
		})
	}
}

func (s *stage) slowDisks(write float64) {
	for _, group := range groups {
		slow := fault(sim.SlowDisk, group, trace.AllReplicas, minute)
		slow.By = write
		s.Inject(slow)
	}
}

// loseFollowers leaves a group's leader talking of changes that will never be saved.
func (s *stage) loseFollowers(group int) {
	leader := s.leaderOf(group)
	s.Sever(leader, slices.DeleteFunc(s.replicasOf(group), func(a core.Addr) bool { return a == leader[0] }), 5)
}

func TestLeaderThatCannotSaveAnAgreementCostsNoStart(t *testing.T) {
	for _, group := range []int{core.ParentGroup, clusterA} {
		t.Run(fmt.Sprint(groups[group], " in the first"), func(t *testing.T) {
			s := replicated(t)
			s.RunUntil(2)
			s.On(sim.Hold, func(sim.Sighting) { s.loseFollowers(group) })
			s.book(8, 1, 8)
			s.RunUntil(5)
			s.shownStart("w", tuttiv1.State_STATE_PROMISED)
			r := s.finish(15)
			r.wantStart("w", 7.9, 8.1)
			r.wantAppointmentsKept()
			r.wantNoHolds()
		})
		t.Run(fmt.Sprint(groups[group], " in a move"), func(t *testing.T) {
			s := replicated(t)
			early := job("early", "bob", 5, on("a", 8))
			early.Limit = minute
			s.send(1, early)
			s.send(2, job("w", "wendy", 1, on("a", 8), on("b", 8)))
			s.On(sim.Move, func(sim.Sighting) { s.loseFollowers(group) })
			r := s.finish(2 * minute)
			r.wantStart("w", 6, minute)
			r.wantAppointmentsKept()
			r.wantNoHolds()
		})
	}
}

// Both are asked about when the cut heals. The long one waits a moment for a, and needs none of b's two nodes with GPUs.
func TestAFixedStartIsNotPutBehindAHoldOnOtherNodes(t *testing.T) {
	t.Parallel()
	config, err := site.Parse("stage.toml", []byte("name = 'stage'\n"+
		"[[cluster]]\nname = 'a'\n[[cluster.nodes]]\nnames = 'a[1-4]'\ncpus = 1\nmemory = '1G'\n"+
		"[[cluster]]\nname = 'b'\n[[cluster.nodes]]\nnames = 'b[1-4]'\ncpus = 1\nmemory = '1G'\n"+
		"[[cluster.nodes]]\nnames = 'g[1-2]'\ncpus = 1\nmemory = '1G'\ngpus = 1\n"))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{Full: true})
	s.send(2, job("early", "cy", 30, on("a", 3)))
	s.send(3, fault(trace.Isolate, "b", trace.WholeCluster, 10))
	s.send(8, job("long", "ann", day, on("a", 2), on("b", 1)))
	s.send(9, fixed(job("w", "bob", minute, on("a", 1), trace.Piece{Cluster: "b", Nodes: 2, GPUs: 1})))
	s.RunUntil(25)
	if got := s.get("w").Summary; got.State != running {
		t.Errorf("it has not started: %v", got)
	}
	s.finish(30)
}
