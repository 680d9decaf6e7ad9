package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// firstStartUnderACap returns that of Bo's one job, which comes behind a dozen of Bea's.
func firstStartUnderACap(t *testing.T, pieces ...trace.Piece) float64 {
	s := cappedStage(t)
	for i := range 12 {
		s.send(float64(i), job(fmt.Sprint("bea", i), "bea", 100, pieces...))
	}
	s.send(50, job("bo", "bo", 100, pieces...))
	return s.finish(900).runs("bo")[0].Start
}

func TestAnAccountsUsersShareItsCapFairly(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		if start := firstStartUnderACap(t, append(partners, on("a", 1))...); start > 105 {
			t.Errorf("Bo's job started at %.0f", start)
		}
	})
}

func TestAJobThatBeginsLaterKeepsItsCapOnlyFromThoseThatWouldDelayIt(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s := cappedStage(t)
		later := ranked(1, job("later", "bea", 60, append(partners, on("a", 2))...))
		later.Begin = new(5 * hour)
		s.send(0, later)
		s.send(1, job("short", "bo", hour, on("a", 1)))
		s.send(2, job("busy", "zed", 3*hour, on("a", 7)))
		s.send(3, job("fits only at first", "bo", 3*hour, on("a", 2)))
		r := s.finish(6 * hour)
		r.wantStart("short", 1, 2)
		r.wantStart("later", 5*hour-0.1, 5*hour+1)
		r.wantStart("fits only at first", 5*hour+60, 5*hour+65)
	})
}

// passesOneThatLacksItsNode reports whether a job starts under a cap, while an older one waits for a drained node.
func passesOneThatLacksItsNode(t *testing.T, runtime, by float64, partners ...trace.Piece) bool {
	s := withGPUs(t, 1, 1, "max_nodes = 1")
	s.drainBetween(0, 2*hour, "g1")
	s.send(1, job("first", "bea", 100, append(partners, onGPUs(1))...))
	s.send(2, job("second", "bea", runtime, append(partners, on("a", 1))[0]))
	r := s.finish(3 * hour)
	r.wantStart("first", 2*hour, 2*hour+2)
	return r.runs("second")[0].Start < by
}

func TestAJobThatWaitsForADrainedNodeLeavesItsCapToOthers(t *testing.T) {
	for _, test := range []struct {
		runtime, by float64
		want        bool
	}{{minute, 3, true}, {hour, 12 * minute, false}, {hour, 13 * minute, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			if passesOneThatLacksItsNode(t, test.runtime, test.by) != test.want {
				t.Error("the second job started at the wrong time")
			}
		})
	}
}

func TestAWorkflowThatWaitsForADrainedNodeLeavesItsCapOnItsOtherClusters(t *testing.T) {
	if !passesOneThatLacksItsNode(t, minute, 10, on("b", 1)) {
		t.Error("a job waited beside idle nodes")
	}
}

func TestAWorkflowThatIsCappedElsewhereKeepsItsCapOnlyFromThoseThatWouldDelayIt(t *testing.T) {
	s := cappedStage(t)
	s.send(0, job("busy", "bea", 2*hour, on("b", 2)))
	s.send(1, job("both", "bea", 60, on("a", 2), on("b", 1)))
	s.send(2, job("long", "bea", 3*hour, on("a", 1)))
	s.send(3, job("short", "bea", hour, on("a", 1)))
	r := s.finish(6 * hour)
	r.wantStart("short", 3, 10)
	r.wantStart("both", 2*hour, 2*hour+10)
	r.wantStart("long", 2*hour+60, 2*hour+75)
}

func TestTwoWorkflowsThatEachRankFirstUnderOneClustersCapBothStart(t *testing.T) {
	s := cappedStage(t)
	s.send(0, job("heavy on a", "bea", 100, on("a", 2)))
	s.send(0, job("heavy on b", "bo", 100, on("b", 2)))
	s.send(1, job("older", "bea", 100, on("a", 2), on("b", 2)))
	s.send(2, job("younger", "bo", 100, on("a", 2), on("b", 2)))
	r := s.finish(600)
	r.wantStart("older", 100, 115)
	r.wantStart("younger", 200, 220)
}

func TestABeginTimeCostsAJobNoPlaceUnderItsCap(t *testing.T) {
	for _, begin := range []float64{100, 5 * hour} {
		t.Run(fmt.Sprint(begin), func(t *testing.T) {
			s := cappedStage(t)
			older := job("older", "bea", 60, on("a", 2))
			older.Begin = &begin
			s.send(0, older)
			s.send(1, job("long", "bea", 6*hour, on("a", 1)))
			s.send(2, job("short", "bea", 30, on("a", 1)))
			r := s.finish(12 * hour)
			r.wantStart("short", 2, 3)
			r.wantStart("older", begin-0.1, begin+1)
		})
	}
}

func TestALaterJobsClaimOnItsCapCountsOnlyTheRunsThatLastUntilThen(t *testing.T) {
	s := cappedStage(t)
	later := ranked(1, job("later", "bea", 60, on("a", 1)))
	later.Begin = new(5 * hour)
	s.send(0, job("first", "bea", hour, on("a", 1)))
	s.send(1, later)
	s.send(2, job("long", "bea", 6*hour, on("a", 1)))
	r := s.finish(8 * hour)
	r.wantStart("long", 2, 3)
	r.wantStart("later", 5*hour-0.1, 5*hour+1)
}

func TestAHoldYieldsItsCapToAHigherPriority(t *testing.T) {
	s := cappedStage(t)
	s.send(0, job("busy", "zed", 500, on("b", 8)))
	s.send(1, job("promised", "bea", 60, on("a", 2), on("b", 2)))
	s.send(20, ranked(1, job("higher", "bo", 60, on("a", 1))))
	s.wantAt(19, "promised", tuttiv1.State_STATE_PROMISED)
	r := s.finish(hour)
	r.wantStart("higher", 20, 22)
	r.wantStart("promised", 500, 510)
}

func TestACapCountsASliceAsANode(t *testing.T) {
	t.Parallel()
	config, err := site.Parse("sliced.toml", []byte("name = 'sliced'\n[policy]\nmax_nodes = 1\n[[cluster]]\nname = 'a'\n"+
		"[[cluster.nodes]]\nnames = 'a1'\ncpus = 4\nmemory = '4G'\nslices = 4\n"))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{})
	for _, id := range []string{"first", "second"} {
		s.send(0, job(id, "ann", hour, trace.Piece{Cluster: "a", Nodes: 1, CPUs: 1}))
	}
	s.wantAt(10, "first", running)
	s.wantAt(10, "second", pending)
}

func TestSubAccountsShareTheirParentsCapByTheirShares(t *testing.T) {
	t.Parallel()
	config, err := site.Parse("nested.toml", []byte(`name = 'nested'
account = [
  {name = 'top', max_nodes = 4},
  {name = 'many', parent = 'top', shares = 1, users = ['u0', 'u1', 'u2', 'u3']},
  {name = 'one', parent = 'top', shares = 3, users = ['quinn']},
]
cluster = [{name = 'a', nodes = [{names = 'a[1-4]', cpus = 1, memory = '1G'}]}]`))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{})
	s.send(0, job("busy", "zed", 10, on("a", 4)))
	for i := range 4 {
		s.send(1, job(fmt.Sprint("q", i), "quinn", hour, on("a", 1)))
		s.send(2, job(fmt.Sprint("u", i), fmt.Sprint("u", i), hour, on("a", 1)))
	}
	s.wantAt(20, "q2", running)
	s.wantAt(20, "u0", running)
}

func TestKnownAHoldKeepsItsCapFromAHigherWorkflow(t *testing.T) {
	s := cappedStage(t)
	s.send(0, job("busy", "zed", 500, on("b", 7)))
	s.send(1, job("promised", "bea", 60, on("a", 2), on("b", 2)))
	s.send(20, ranked(1, job("higher", "bo", 60, on("a", 1), on("b", 1))))
	s.wantAt(19, "promised", tuttiv1.State_STATE_PROMISED)
	s.RunUntil(40)
	knownbug.Expect(t, "T19-1", errorIf(s.get("higher").Summary.State == waiting, "the higher workflow waits beside idle nodes"))
}

func TestARangeTakesWhatItsCapHasLeft(t *testing.T) {
	for busy, want := range map[int32]string{1: "a:3", 3: "a:1"} {
		t.Run(want, func(t *testing.T) {
			s := withGPUs(t, 8, 1, "max_nodes = 4")
			s.send(0, job("busy", "bea", hour, on("a", busy)))
			s.send(1, job("range", "bea", hour, upTo(on("a", 1), 4)))
			if got := s.wantAt(10, "range", running).Where; got != want {
				t.Errorf("it runs on %s", got)
			}
		})
	}
}
