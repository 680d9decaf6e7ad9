package scenarios

import (
	"fmt"
	"testing"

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
	if start := firstStartUnderACap(t, on("a", 1)); start > 105 {
		t.Errorf("Bo's job started at %.0f", start)
	}
}

func TestKnownWorkflowsThatSpanClustersPassACapByAge(t *testing.T) {
	start := firstStartUnderACap(t, on("a", 1), on("b", 1))
	knownbug.Expect(t, "F177", errorIf(start > 105, "Bo's workflow started at %.0f", start))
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

func TestKnownAWorkflowThatWaitsForADrainedNodeKeepsItsCapOnItsOtherClusters(t *testing.T) {
	knownbug.Expect(t, "E46", errorIf(!passesOneThatLacksItsNode(t, minute, hour, on("b", 1)), "a job waited for an hour beside idle nodes"))
}

func TestKnownACapCountsASliceAsAWholeNode(t *testing.T) {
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
	knownbug.Expect(t, "E30", errorIf(s.get("second").Summary.State == pending, "a quarter of a machine fills a cap of one node"))
}
