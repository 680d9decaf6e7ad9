package scenarios

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// slicedStage has on each cluster a whole machine, with the number 0, and four of four slices.
func slicedStage(t *testing.T, options sim.Options) *stage {
	t.Parallel()
	text := "name = 'sliced'\n"
	for _, name := range []string{"a", "b", "c"} {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 1\npower_off = '/off'\nnodes = [\n"+
			"{names = '%[1]s0', cpus = 64, memory = '512G'},\n{names = '%[1]s[1-4]', cpus = 64, memory = '512G', gpus = 4, slices = 4}]\n", name)
	}
	config, err := site.Parse("sliced.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, options)
}

func inSlices(cluster string, count int32) trace.Piece {
	return trace.Piece{Cluster: cluster, Nodes: count, GPUs: 1}
}

func TestSixteenSmallJobsShareFourMachinesAndPayAQuarterEach(t *testing.T) {
	s := slicedStage(t, sim.Options{Full: true})
	for i := range 16 {
		s.send(1, job(fmt.Sprint("j", i), "jo", 100, inSlices("a", 1)))
	}
	s.send(2, job("w", "wendy", 100, inSlices("b", 6), on("c", 1)))
	s.At(50, func() { s.Inject(fault(trace.Kill, "a", trace.Leader, 5)) })
	s.RunUntil(2 * minute)
	for id, want := range map[string]float64{"j0": 25, "j15": 25, "w": 250} {
		if got := s.get(id).Summary; got.State != tuttiv1.State_STATE_COMPLETED || math.Abs(got.NodeSeconds-want) > 1 {
			t.Errorf("%s is %v, want a charge of %v", id, got, want)
		}
	}
	if got := ask[*tuttiv1.ShareResponse](s, "a", &tuttiv1.ShareRequest{User: "jo"}).Standings[0].Usage; math.Abs(got-400) > 4 {
		t.Errorf("fair-share counts %v", got)
	}
	s.finish(s.Now())
}

func TestFairShareCountsSlicesAsPartsOfAMachine(t *testing.T) {
	s := slicedStage(t, sim.Options{})
	s.send(0, job("whole", "wendy", 1000, on("a", 1)))
	s.send(0, job("three", "jo", 1000, inSlices("a", 3)))
	s.send(0, job("rest", "rita", 100, inSlices("a", 13)))
	s.send(1, job("second", "wendy", 100, inSlices("a", 13)))
	s.send(2, job("first", "jo", 100, inSlices("a", 13)))
	s.finish(hour).wantStart("first", 100, 105)
}

func TestAMachinesNameStandsForItsSlices(t *testing.T) {
	s := slicedStage(t, sim.Options{Full: true})
	s.RunUntil(5)
	ask[*tuttiv1.DrainResponse](s, "b", &tuttiv1.DrainRequest{Nodes: "b2", Reason: "fan"})
	ask[*tuttiv1.DrainResponse](s, "b", &tuttiv1.DrainRequest{Nodes: "b2-slice4", Resume: true})
	s.Inject(fault(trace.Kill, "b", trace.Leader, 5))
	if s.RunUntil(30); s.drainOf("b") != "b2-slice[1-3]: fan" {
		t.Errorf("the drain is %q", s.drainOf("b"))
	}
}

func TestASilentMachineIsSwitchedOffOnceForAllItsSlices(t *testing.T) {
	var switched []string
	s := slicedStage(t, sim.Options{Full: true, Firewall: true, Switching: func(nodes string) sim.Switching {
		switched = append(switched, nodes)
		return sim.Switching{Takes: time.Second, Works: true, Confirms: true}
	}})
	s.send(0, job("j", "jo", 4*hour, inSlices("a", 1)))
	s.send(0, job("k", "kim", 4*hour, inSlices("a", 1)))
	s.RunUntil(cutAt)
	lost := s.nodeOf("j", 0)
	s.silence(trace.Isolate, lost, 10*minute)
	played := s.finish(cutAt + 12*minute)
	played.wantRerun("j", cutAt+nodeTimeout, givenUpAt+10)
	played.wantRerun("k", cutAt+nodeTimeout, givenUpAt+10)
	if len(switched) != 1 || switched[0] != lost[:2] {
		t.Errorf("%s fell silent, and power_off ran for %q", lost, switched)
	}
}

func TestOneSickMachineIsNotTakenForAJobsFault(t *testing.T) {
	for _, width := range []int32{1, 4} {
		t.Run(fmt.Sprint(width), func(t *testing.T) {
			s := slicedStage(t, sim.Options{})
			s.send(0, prolog("a[1-4]-slice[1-4]", 20, 20))
			s.send(0, ailing("a[3-4]-slice[1-4]", "prolog"))
			s.send(1, job("j", "jo", 10, inSlices("a", width)))
			s.finish(5*minute).wantStart("j", 41, 65)
		})
	}
}

func TestAHoldOfSlicesKeepsItsStartWhenAMachineFails(t *testing.T) {
	s := slicedStage(t, sim.Options{Full: true})
	s.send(0, job("first", "ann", 100, inSlices("a", 16)))
	s.send(1, job("w", "wendy", 100, inSlices("a", 1), inSlices("b", 8)))
	for i := range 8 {
		s.send(5, job(fmt.Sprint("long", i), "lou", 1000, inSlices("b", 1)))
	}
	s.RunUntil(10)
	promised := s.shownStart("w", tuttiv1.State_STATE_PROMISED)
	s.send(90, nodeDown("b4-slice[1-4]", 1000))
	s.finish(300).wantStart("w", 100, promised+5)
}

func TestSpareSlicesLieOnOtherMachinesAndComeFreeAtTheStart(t *testing.T) {
	s := slicedStage(t, sim.Options{})
	s.send(0, prolog("a[1-4]-slice[1-4]", 1, 3)) // A spare that owed an epilog would stay.
	s.send(1, job("w", "wendy", 2000, inSlices("a", 1), inSlices("a", 1), on("b", 1)))
	s.send(minute, job("rest", "jo", 10, inSlices("a", 14)))
	s.finish(hour).wantStart("rest", minute, 2*minute)
}
