package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The drain moves nine holds. All would fit on the nodes that the jobs cannot use.
func TestNoHoldThatADrainMovesTakesAWaitingJobsNode(t *testing.T) {
	t.Parallel()
	text := "name = 'stage'\n[[account]]\nname = 'beam'\nusers = ['bea']\nbooking_node_hours = 400\n[[cluster]]\nname = 'a'\n"
	for _, kind := range []string{"'x[1-9]'\nfeatures = ['plain', 'x']", "'y[1-9]'\nfeatures = ['plain', 'y']", "'g[1-9]'\ngpus = 1"} {
		text += "[[cluster.nodes]]\ncpus = 1\nmemory = '1G'\nnames = " + kind + "\n"
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{})
	s.send(2, job("busy", "zed", 20*hour, trace.Piece{Cluster: "a", Nodes: 18, Features: []string{"plain"}}))
	for i := range 9 {
		s.send(3, booking(fmt.Sprint("any", i), "bea", 600, 10*hour, on("a", 1)))
		s.send(5+float64(i)/10, from(700, job(fmt.Sprint("picky", i), "ann", hour, trace.Piece{Cluster: "a", Nodes: 1, Features: []string{"x"}})))
	}
	s.send(10, &trace.Line{Cancel: "busy"})
	s.send(20, draining("g[1-9]"))
	s.RunUntil(710)
	late := s.get("picky8").Summary.Start - s.Zero().Seconds() - 700
	if late > 10 {
		t.Errorf("the last job is to start %.0f s late", late)
	}
}

// The first prolog to end shortens the lead, so that one of the two jobs fits before the wide one. The crowd puts them in different batches.
func TestNoJobPassesAHigherTwinWhileANewLeadSpreads(t *testing.T) {
	s := withPrologs(t, 4, 5, false)
	s.send(1, job("lesson", "tom", day, on("a", 1)))
	s.send(1.5, from(1200, ranked(9, job("wide", "zed", hour, on("a", 3)))))
	s.send(2, job("low", "ann", 1000, on("a", 3)))
	for i := range 3000 {
		s.send(3, job(fmt.Sprint("crowd", i), "cy", hour, on("a", 4)))
	}
	s.send(4, ranked(5, job("high", "ann", 1000, on("a", 3))))
	s.wantAt(20, "high", running)
}

// The piece on b completes a second after a machine of the other has died.
func TestNoJobTakesTheNodesOfAWorkflowThatIsAboutToBeRequeued(t *testing.T) {
	s := machines(t)
	s.send(0, ranked(5, job("w", "ann", 20, on("a", 1), on("b", 4))))
	s.send(3, job("low", "cy", day, on("b", 1)))
	end := s.wantAt(10, "w", running).Start - s.Zero().Seconds() + 20
	node := s.get("w").Summary.Nodes[0]
	s.At(end-1, func() { s.silence(trace.Die, node, 0) })
	s.RunUntil(40)
	ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: node, Dead: true})
	s.wantAt(58, "w", running)
	s.wantAt(58, "low", pending)
}

// The crowd waits for the nodes with GPUs, so only the hold keeps the higher job off the others.
func TestAHoldYieldsToAHigherPriorityDeepInTheQueue(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"a job": {on("a", 4)}, "a workflow": {on("a", 4), on("b", 1)}} {
		t.Run(name, func(t *testing.T) {
			s := withGPUs(t, 4, 4, "")
			s.send(0, job("busy", "zed", day, onGPUs(4)))
			s.send(1, from(200, job("w", "bob", 10*hour, on("a", 4), on("b", 1))))
			s.wantAt(4, "w", tuttiv1.State_STATE_PROMISED)
			for i := range 520 {
				s.send(5, ranked(9, job(fmt.Sprint("crowd", i), "zed", hour, onGPUs(4))))
			}
			s.send(10, from(hour, ranked(5, job("high", "ann", hour, pieces...))))
			s.wantAt(hour+10, "high", running)
		})
	}
}

func TestFourNodesOfANarrowPieceThatFailTogetherAreReplacedAtOnce(t *testing.T) {
	s := losesNodesOnAFullCluster(t, 128, 4)
	s.wantAt(100+21*minute, "w", running)
	if s.get("w").Attempt != 1 {
		t.Error("it has lost its attempt")
	}
	s.finish(101 + 21*minute)
}

// losesNodesOnAFullCluster takes them from a piece of 32, at 100 s.
func losesNodesOnAFullCluster(t *testing.T, size, lost int) *stage {
	s := newStage(t, size, sim.Options{})
	s.send(0, job("w", "wendy", 5*hour, outliving(trace.Replace, "a", 32)))
	for i := range size - 32 {
		s.send(minute, job(fmt.Sprint("small", i), "sam", 2*hour, on("a", 1)))
	}
	for _, node := range expandList(t, s.wantAt(100, "w", running).Nodes[0])[1 : 1+lost] {
		s.Inject(nodeDown(node, day))
	}
	return s
}

func TestAnUrgentJobTakesTheSparesOfABooking(t *testing.T) {
	s := cappedStage(t)
	s.send(0, prolog("a[1-8]", 1, 1))
	s.send(1, booking("booked", "bea", 3*hour, 10*minute, on("a", 1)))
	urgent := job("urgent", "bo", 4*hour, on("a", 6))
	urgent.Urgent, urgent.Account = true, "beam"
	s.send(5, urgent)
	r := s.finish(4 * hour)
	r.wantStart("urgent", 5, 20)
	r.wantStart("booked", 3*hour-1, 3*hour+1)
}

// The audit judges each start.
func TestDrawnJobsOfAnAccountsUsersTakeTurnsUnderItsCap(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, dice := cappedStage(t), rand.New(rand.NewPCG(seed, 5))
			for i := range 40 {
				user, pieces := []string{"bea", "bea", "bea", "bo", "zed"}[dice.IntN(5)], []trace.Piece{on("a", 1+dice.Int32N(2)), on("b", 1)}
				line := job(fmt.Sprint("j", i), user, 20+200*dice.Float64(), pieces[:1+int(seed%2)*dice.IntN(2)]...)
				s.send(1500*dice.Float64(), limited(240, ranked(dice.Int32N(9)/8, line)))
			}
			s.finish(2 * hour)
		})
	}
}

// The lower one would end before the fence.
func TestAJobWhoseMachineIsDeclaredDeadWaitsForNoBackfill(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		for name, others := range map[string][]trace.Piece{"beside a job": nil, "beside a workflow": {on("c", 1)}} {
			for _, failover := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " ", failover), func(t *testing.T) {
					s := machines(t)
					s.send(0, ranked(5, job("j", "ann", hour, append([]trace.Piece{on("a", 3)}, partners...)...)))
					s.send(1, job("low", "cy", 5*minute, append(others, on("a", 2))...))
					node := expandList(t, s.wantAt(140, "j", running).Nodes[0])[1]
					s.silence(trace.Die, node, 0)
					if failover {
						s.send(280, fault(trace.Kill, "a", trace.Leader, 5))
					}
					s.RunUntil(320)
					ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: node, Dead: true})
					s.wantAt(335, "j", running)
					s.finish(336)
				})
			}
		}
	})
}

// behindGaps runs until the last of 80 jobs has ended, each of which begins a gap.
// The gaps on a and b never line up, so the first workflow can start only after the last. The work ahead of it on b puts off its turn.
func behindGaps(s *stage) {
	s.send(0, job("busy", "zed", 500, on("b", 8)))
	s.send(1, ranked(9, job("ahead", "zed", 500, on("b", 8))))
	for i := range 80 {
		s.send(2, from(1000+100*float64(i), ranked(9, job(fmt.Sprint("post", i), "zed", 10, on(groups[1+i%2], 1)))))
	}
	s.send(5, job("first", "ann", 2*minute, on("a", 8), on("b", 8)))
	s.send(20, job("later", "bob", day, on("a", 8), on("c", 8)))
	s.RunUntil(9000)
}

func TestNoWorkflowPassesOneWhoseJointStartIsBeyondManyGaps(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	behindGaps(s)
	s.wantAt(9000, "first", running)
}

func TestAPartnerLendsNoNodesOfAFencedWorkflow(t *testing.T) {
	t.Parallel()
	text := "name = 'stage'\n"
	for _, name := range groups[1:] {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 1\n[[cluster.nodes]]\nnames = '%[1]s[1-4]'\ncpus = 1\nmemory = '1G'\n", name)
	}
	config, err := site.Parse("stage.toml", []byte(text+twoSites))
	if err != nil {
		t.Fatal(err)
	}
	for lost, other := range []string{"b", "a"} {
		s := stageOf(t, config, sim.Options{Full: true, OtherUsers: []string{"ann"}})
		s.send(1, job("j", "ann", hour, on("a", 3), on("b", 3)))
		s.send(10, job("low", "ann", 5*minute, on(other, 2)))
		node := expandList(t, s.wantAt(140, "j", running).Nodes[lost])[1]
		s.silence(trace.Die, node, 0)
		s.RunUntil(320)
		ask[*tuttiv1.DrainResponse](s, node[:1], &tuttiv1.DrainRequest{Nodes: node, Dead: true})
		s.wantAt(335, "j", running)
	}
}
