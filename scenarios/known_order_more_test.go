package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/bridge"
)

// passed returns an error if the lower job runs and the higher does not.
func (s *stage) passed(higher, lower string) error {
	state := s.get(higher).Summary.State
	return errorIf(state != running && s.get(lower).Summary.State == running, "%q runs, while %q ranks higher and is %v", lower, higher, state)
}

func TestKnownAJobThatAnOutageDelaysWaitsForALowerWorkflow(t *testing.T) {
	s := machines(t)
	s.send(0, job("first", "zed", 20, on("a", 4)))
	s.send(1, job("next", "ann", 200, on("a", 4)))
	s.send(2, job("w", "bob", 10*hour, on("a", 4), on("b", 4)))
	s.At(19, func() { s.silence(trace.Isolate, "a1", 25) })
	s.RunUntil(60)
	late := s.get("next").Summary.Start - s.get("w").Summary.Start
	knownbug.Expect(t, "E70", errorIf(late > 0, "it is to start %.0f s after the lower workflow", late))
}

// On a the order is Bob, Cy, Ann, and on b it is Ann, Dee, Bob. Dee's job puts more work ahead of Bob's workflow, so that goes second.
func TestKnownAJobPassesTheSecondWorkflowOfACircle(t *testing.T) {
	s := machines(t)
	s.send(0, job("ann-a", "ann", 20, on("a", 4)))
	s.send(0, job("bob-b", "bob", 20, on("b", 4)))
	s.send(22, job("cy-a", "cy", 10, on("a", 4)))
	s.send(22, job("dee-b", "dee", 10, on("b", 4)))
	s.send(35, job("busy", "zed", 1000, on("b", 4)))
	s.send(36, ranked(9, job("next", "zed", 1000, on("b", 4))))
	s.send(37, job("other", "ann", 3000, on("a", 3), on("b", 2)))
	s.send(38, job("between", "dee", day, on("b", 1)))
	s.send(39, job("w", "bob", 3000, on("a", 4), on("b", 1)))
	s.send(45, job("low", "cy", 4000, on("a", 1)))
	s.RunUntil(50)
	knownbug.Expect(t, "E78", s.passed("w", "low"))
}

func TestKnownAnUrgentWorkflowWaitsForAPreemptibleOnesPromise(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, from(minute, preemptible("filler", 10, on("a", 8), on("b", 8))))
	s.wantAt(4, "filler", tuttiv1.State_STATE_PROMISED)
	s.send(5, hurried("urgent", on("a", 8), on("b", 8)))
	wait := s.finish(5 * minute).runs("urgent")[0].Start - 5
	knownbug.Expect(t, "E79", errorIf(wait > 15, "it came to idle clusters, and waited %.0f s", wait))
}

// The cluster keeps two nodes idle for the piece, which loses four.
func TestKnownNodesThatFailTogetherAreNotReplacedInTime(t *testing.T) {
	s := losesNodesOnAFullCluster(t, 64, 4)
	s.RunUntil(100 + 21*minute)
	state := s.get("w").Summary.State
	knownbug.Expect(t, "E84", errorIf(state != running, "the wait has cost it its attempt, and it is %v", state))
}

// stageClock is a stage's time as a slurmsim.Clock.
type stageClock struct{ s *stage }

func (c stageClock) Now() core.Time { return c.s.Zero() + core.TimeOf(c.s.Now()) }

// After allows for the simulator's rounding to microseconds.
func (c stageClock) After(d time.Duration, event func()) {
	c.s.At(c.s.Now()+(d+2*time.Microsecond).Seconds(), event)
}

// besideSlurm has clusters a and b of four nodes each. The first keeps its Slurm.
func besideSlurm(t *testing.T) *stage {
	t.Parallel()
	const group = 1
	config, err := site.Parse("stage.toml", []byte("name = 'stage'\n[[cluster]]\nname = 'a'\n[cluster.slurm]\nconf = '/slurm.conf'\n"+
		"[[cluster]]\nname = 'b'\n[[cluster.nodes]]\nnames = 'b[1-4]'\ncpus = 1\nmemory = '1G'\n"))
	if err != nil {
		t.Fatal(err)
	}
	// It does not answer until the stage exists to give it a clock.
	slurm := &struct{ *slurmsim.Cluster }{&slurmsim.Cluster{CutOff: true}}
	s := stageOf(t, config, sim.Options{Full: true, Slurms: map[int]bridge.Slurm{group: slurm}})
	pilots := &slurmsim.Pilots{
		Clock: stageClock{s}, Random: rand.New(rand.NewPCG(1, 1)), Replicas: len(config.Replicas(group)), Witness: func(*wire.Witness) {},
		Call: func(replica int, call *wire.PilotCall, done func(proto.Message, error)) {
			s.CallReplica(core.Addr{Peer: core.Peer{Group: group}, Replica: replica}, "", call, done)
		},
	}
	slurm.Cluster = slurmsim.New(slurmsim.Config{Name: "a", Nodes: 4, Clock: pilots.Clock, Pilot: pilots.Program, GuardsGiveUp: pilots.GuardsGiveUp})
	return s
}

func TestKnownAPriorityDoesNothingOnSlurm(t *testing.T) {
	s := besideSlurm(t)
	s.send(10, from(200, job("low", "cy", hour, on("a", 4), on("b", 1))))
	s.send(30, from(200, ranked(5, job("high", "ann", hour, on("a", 4), on("b", 1)))))
	s.RunUntil(230)
	knownbug.Expect(t, "E68", s.passed("high", "low"))
}

// Its second attempt needs its whole limit again, and so no longer fits before the promise.
func TestKnownARequeuedUrgentJobWaitsForAPromiseThatLayBehindIt(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, limited(hour, hurried("urgent", on("a", 8))))
	s.send(5, job("low", "dee", day, on("a", 8), on("b", 1)))
	s.wantAt(10, "low", tuttiv1.State_STATE_PROMISED)
	s.send(20, nodeDown("a1", 2))
	s.RunUntil(50)
	knownbug.Expect(t, "E70", s.passed("urgent", "low"))
}

// On a site of 128 clusters, only the first 32 parts of each are never distant.
func TestKnownAWorkflowIsPromisedAroundADistantOnesEstimate(t *testing.T) {
	clusters := slices.Clone(groups[1:])
	for len(clusters) < 128 {
		clusters = append(clusters, fmt.Sprint("x", len(clusters), "n"))
	}
	s := stageWith(t, clusters, 8, sim.Options{})
	for i := range 32 {
		s.send(3, from(9*day, ranked(9, job(fmt.Sprint("crowd", i), "cy", minute, on("b", 1), on("x3n", 1)))))
	}
	behindGaps(s)
	knownbug.Expect(t, "E116", s.passed("first", "later"))
}
