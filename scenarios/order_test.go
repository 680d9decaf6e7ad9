package scenarios

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

const day = 24 * hour

func ranked(priority int32, line *trace.Line) *trace.Line {
	line.Priority = priority
	return line
}

// queueOnB keeps all of b busy for two hours, with work that outranks everything else.
func (s *stage) queueOnB() {
	s.send(0, ranked(200, job("first", "boss", hour, on("b", 8))))
	s.send(1, ranked(200, job("second", "boss", hour, on("b", 8))))
}

func TestAWaitingWorkflowIsReservedAtItsJointStart(t *testing.T) {
	for _, c := range []struct {
		name            string
		nodes, priority int32
		lowAt           float64
	}{
		{"wide", 8, 100, 20}, {"narrow", 1, 100, 20}, {"no priority", 8, 0, 20}, {"at once", 8, 100, 10.001},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t, 8, sim.Options{})
			s.queueOnB()
			s.send(10, ranked(c.priority, job("w", "wendy", 10*minute, on("a", c.nodes), on("b", 8))))
			s.send(c.lowAt, job("low", "lou", day, on("a", 9-c.nodes)))
			s.send(30, job("short", "sam", 100*minute, on("a", 8)))
			r := s.finish(2 * day)
			r.wantStart("w", 2*hour, 2*hour+20)
			r.wantStart("short", 30, 31)
			r.wantStart("low", 2*hour+10*minute, 2*hour+11*minute)
		})
	}
}

func TestAJointStartFallsWhenWorkAheadIsCancelled(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.queueOnB()
	s.send(2, ranked(200, job("third", "boss", 2*day, on("b", 8))))
	s.send(10, ranked(100, job("w", "wendy", 10*minute, on("a", 8), on("b", 8))))
	s.send(100, &trace.Line{Cancel: "third"})
	s.send(102, job("low", "lou", day, on("a", 1)))
	s.finish(3*hour).wantStart("w", 2*hour, 2*hour+20)
}

func TestAJointStartOutlivesAChangeOfLeader(t *testing.T) {
	for _, target := range []string{parent, "a", "b"} {
		t.Run(target, func(t *testing.T) {
			s := replicated(t)
			s.send(0, ranked(200, job("first", "boss", 6*minute, on("b", 8))))
			s.send(1, ranked(200, job("second", "boss", 6*minute, on("b", 8))))
			s.send(10, ranked(100, job("w", "wendy", minute, on("a", 8), on("b", 8))))
			s.send(20, job("low", "lou", day, on("a", 1)))
			s.At(30, func() { s.Inject(fault("kill", target, "leader", 10)) })
			s.finish(15*minute).wantStart("w", 12*minute, 12*minute+20)
		})
	}
}

func TestNoNodesAreKeptForAPartnerThatStaysOutOfReach(t *testing.T) {
	s := replicated(t)
	s.queueOnB()
	s.send(10, ranked(100, job("w", "wendy", minute, on("a", 8), on("b", 8))))
	s.send(20, job("low", "lou", day, on("a", 1)))
	s.At(30, func() { s.Inject(fault("isolate", "b", "cluster", 60)) })
	s.finish(2*minute).wantStart("low", 50, 60)
}

// circle submits workflows whose owners have each used one of their two clusters, and so
// rank below the one before there. All the clusters are busy for two hours.
func (s *stage) circle(count int) {
	clusters := groups[1 : 1+count]
	for i, cluster := range clusters {
		owner := fmt.Sprint("u", i)
		s.send(0, job("used-"+cluster, owner, 2, on(cluster, 8)))
		s.send(1, job("lou-"+cluster, "lou", 10, on(cluster, 8)))
		s.send(20, ranked(200, job("first-"+cluster, "boss", hour, on(cluster, 8))))
		s.send(21, ranked(200, job("second-"+cluster, "boss", hour, on(cluster, 8))))
		s.send(30, job(fmt.Sprint("w", i), owner, hour, on(cluster, 8), on(clusters[(i+1)%count], 8)))
		s.send(40, job("low-"+cluster, "lou", day, on(cluster, 1)))
	}
}

func TestWorkflowsThatRankInACircleDoNotChaseEachOther(t *testing.T) {
	for _, count := range []int{2, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			s := replicated(t)
			s.circle(count)
			joint := map[uint64]int64{}
			s.Watch(func(seen sim.Sighting) bool {
				for _, aim := range seen.Message.GetToChild().GetAims().GetParts() {
					if s.Now() > 35 && joint[aim.Job] != aim.Start {
						t.Errorf("the joint start of %d still changes at %.3f", aim.Job, s.Now())
					}
					joint[aim.Job] = aim.Start
				}
				return false
			})
			s.finish(100)
			for i, start := range slices.Sorted(maps.Values(joint)) {
				if hours := core.Time(start).Sub(s.Zero()).Hours(); math.Abs(hours-float64(2+i)) > 0.05 || len(joint) != count {
					t.Errorf("joint start %d of %d is at %.2f h", i+1, len(joint), hours)
				}
			}
		})
	}
}

func TestWorkflowsThatRankInACircleRunInTurn(t *testing.T) {
	for _, count := range []int{2, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			s := newStage(t, 8, sim.Options{})
			s.circle(count)
			r := s.finish(3 * day)
			for i := range count {
				r.wantStart(fmt.Sprint("w", i), 2*hour, float64(1+count)*hour+2*minute)
			}
		})
	}
}

func TestADisplacedWorkflowKeepsItsPlace(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(2, job("r", "u1", 100, on("a", 5)))
	s.send(3, job("w", "u2", 50, on("a", 8), on("b", 1)))
	s.send(4, job("low", "u1", 3000, on("a", 3)))
	s.send(10, ranked(1, job("urgent", "boss", 10, on("a", 5))))
	s.finish(hour).wantStart("w", 110, 120)
}

func TestAWorkflowThatLosesANodeKeepsItsPlace(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, ranked(100, job("w", "wendy", 600, on("a", 8), on("b", 8))))
	s.send(10, job("low-a", "lou", day, on("a", 1)))
	s.send(10, job("low-b", "lou", day, on("b", 1)))
	s.At(100, func() { s.Inject(nodeDown("a3", 60)) })
	r := s.finish(hour)
	r.wantCompleted("w")
	r.wantStart("low-a", 760, 780)
	r.wantStart("low-b", 760, 780)
}

func TestAnArrivalThatCannotStartLetsAnotherJobStart(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(1, job("running", "u1", 1000, on("a", 6)))
	s.send(2, job("wide", "u1", 100, on("a", 8)))
	s.send(3, job("small", "u1", 2000, on("a", 2)))
	s.send(10, job("arrival", "u2", 5000, on("a", 6)))
	s.finish(2*hour).wantStart("small", 10, 10.1)
}

func TestAJobKeepsItsReservedStartThroughAShortAbsence(t *testing.T) {
	for _, c := range []struct {
		name     string
		pieces   []trace.Piece
		longRun  bool
		absences []*trace.Line
		start    float64
	}{
		{"a failure", []trace.Piece{on("a", 8)}, false, []*trace.Line{nodeDown("a1", minute)}, 120},
		{"ten minutes", []trace.Piece{on("a", 8)}, false, []*trace.Line{nodeDown("a1", 10*minute)}, 630},
		{"a new leader", []trace.Piece{on("a", 8)}, false, []*trace.Line{nodeDown("a1", minute), fault("kill", "a", "leader", 10)}, 120},
		{"other nodes much later", []trace.Piece{on("a", 7)}, true, []*trace.Line{nodeDown("a1", minute)}, 120},
		{"a drain", []trace.Piece{on("a", 8), on("b", 8)}, false, []*trace.Line{{Upkeep: trace.Upkeep{Drain: "b1"}}}, 200},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t, 8, sim.Options{Full: len(c.absences) > 1})
			s.send(0, job("running", "ron", 120, on("a", 1)))
			if c.longRun {
				s.send(0.5, job("long", "ron", day, on("a", 1)))
			}
			s.send(1, ranked(100, job("high", "hal", 60, c.pieces...)))
			s.send(2, job("low", "lou", 20*hour, on("a", 1)))
			s.send(2, job("low-b", "lou", 20*hour, on("b", 1)))
			for _, line := range c.absences {
				if line.Drain == "" {
					s.At(30, func() { s.Inject(line) })
					continue
				}
				s.send(30, line)
				s.send(200, &trace.Line{Upkeep: trace.Upkeep{Resume: line.Drain}})
			}
			s.finish(12*minute).wantStart("high", c.start, c.start+10)
		})
	}
}

func TestNoLowerWorkflowIsBookedJustBehindAJobThatAwaitsANode(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, &trace.Line{Upkeep: trace.Upkeep{Drain: "a1"}})
	s.send(10, ranked(100, job("high", "hal", 60, on("a", 8))))
	s.send(20, job("low", "lou", day, on("a", 1), on("b", 1)))
	s.send(300, &trace.Line{Upkeep: trace.Upkeep{Resume: "a1"}})
	r := s.finish(hour)
	r.wantStart("high", 300, 301)
	r.wantStart("low", 360, 370)
}

func TestNoLowerWorkflowIsBookedJustBehindThePartnerOfAPartThatAwaitsANode(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, &trace.Line{Upkeep: trace.Upkeep{Drain: "a1"}})
	s.send(10, ranked(100, job("high", "hal", 60, on("a", 8), on("b", 8))))
	s.send(20, job("low", "lou", day, on("b", 1), on("c", 1)))
	s.send(300, &trace.Line{Upkeep: trace.Upkeep{Resume: "a1"}})
	r := s.finish(hour)
	r.wantStart("high", 300, 301)
	r.wantStart("low", 360, 370)
}

func TestAFixedStartIsNotPromisedBehindAJobThatAwaitsANode(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, job("on a", "ron", 100, on("a", 1)))
	s.send(0, job("on b", "ron", 90, on("b", 8)))
	s.send(1, &trace.Line{Upkeep: trace.Upkeep{Drain: "a1"}})
	s.send(10, ranked(100, job("high", "hal", 60, on("a", 8))))
	fixed := job("fixed", "fay", 30, on("a", 1), on("b", 1))
	fixed.FixedStart = true
	s.send(20, fixed)
	s.send(50, &trace.Line{Upkeep: trace.Upkeep{Resume: "a1"}})
	s.finish(hour).wantStart("fixed", 160, 180)
}

func TestAWorkflowThatWasRaisedWhileItRanKeepsItsNewPlace(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, job("w", "wendy", 600, on("a", 8), on("b", 8)))
	s.send(10, ranked(1, job("middle", "mo", day, on("a", 1))))
	s.send(50, &trace.Line{Update: "w", Priority: 2})
	s.At(100, func() { s.Inject(nodeDown("a3", 60)) })
	s.finish(hour).wantStart("middle", 760, 780)
}

func TestANodeThatStaysAwayDoesNotIdleItsCluster(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, job("running", "ron", 120, on("a", 1)))
	s.send(1, ranked(100, job("high", "hal", 60, on("a", 8))))
	s.send(2, job("low", "lou", day, on("a", 1)))
	s.At(30, func() { s.Inject(nodeDown("a1", day)) })
	s.finish(hour).wantStart("low", 30+12*minute, 30+13*minute)
}

// Until the parent says that it has failed for good, the workflow is queued again on four of the nodes.
func TestAFailedWorkflowsPlaceLetsNoJobOvertake(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	w := job("w", "wendy", 100, on("a", 4), on("b", 1))
	w.Exit = 1
	s.send(0, ranked(1, limited(1000, w)))
	s.send(0, limited(1000, job("beside", "u1", 50, on("a", 2))))
	s.send(1, job("long", "u1", 2000, on("a", 2)))
	s.send(10, job("high", "u2", 950, on("a", 6)))
	s.send(11, job("low", "u2", 980, on("a", 2)))
	s.finish(hour).wantStart("high", 100, 103)
}

func TestAHoldYieldsByItsPresentPriority(t *testing.T) {
	for _, c := range []struct {
		name          string
		first, later  int32
		start, within float64
	}{
		{"raised", 0, 2, 599, 2},
		{"lowered", 2, -1, 1020, 20},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t, 8, sim.Options{})
			w := ranked(c.first, job("w", "wendy", 100, on("a", 8), on("b", 1)))
			w.Begin = new(600.0)
			s.send(0, w)
			s.send(10, &trace.Line{Update: "w", Priority: c.later})
			s.send(20, ranked(1, job("rival", "boss", 1000, on("a", 8))))
			s.finish(hour).wantStart("w", c.start, c.start+c.within)
		})
	}
}

// physicsStage has clusters of two nodes, and one account.
func physicsStage(t *testing.T) *stage {
	t.Parallel()
	text := "name = 'stage'\n[[account]]\nname = 'physics'\nusers = ['ann', 'cy', 'dee']\n"
	for _, c := range groups[1:] {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\n[[cluster.nodes]]\nnames = '%[1]s[1-2]'\ncpus = 1\nmemory = '1G'\n", c)
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, sim.Options{})
}

// Bob has used more than Dee's account, unless Ann's other job counts against it.
func TestAFarBeginTimeDoesNotCountAgainstAnAccount(t *testing.T) {
	for name, test := range map[string]struct {
		other *trace.Line
		first string
	}{
		"a job for next month":         {from(30*day, job("other", "ann", 10*hour, on("a", 1))), "dee"},
		"a workflow for next month":    {from(30*day, job("other", "ann", 10*hour, on("a", 1), on("b", 1))), "dee"},
		"a job that is about to begin": {from(200, job("other", "ann", 10*hour, on("a", 1))), "bob"},
	} {
		t.Run(name, func(t *testing.T) {
			s := physicsStage(t)
			for i, user := range []string{"ann", "dee", "bob"} {
				s.send(float64(2*i), job("used-"+user, user, float64(1+i*i), on("a", 1)))
			}
			s.send(15, test.other)
			s.send(16, job("blocker", "zed", 10, on("a", 2)))
			s.send(17, job("bob", "bob", 20, on("a", 2)))
			s.send(18, job("dee", "dee", 20, on("a", 2)))
			s.wantAt(30, test.first, running)
			s.finish(40)
		})
	}
}

// Physics has used less than Bob, and one of its users needs a node that is drained at 12 s.
func TestAJobWhoseNodesAreGoneDoesNotCountAgainstAnAccount(t *testing.T) {
	wide, resume := job("wide", "ann", 10*hour, on("a", 2)), &trace.Line{Upkeep: trace.Upkeep{Resume: "a2"}}
	for name, test := range map[string]struct {
		lines map[float64]*trace.Line
		at    float64
		first string
	}{
		"while the node is only absent": {map[float64]*trace.Line{15: wide}, 100, "bob"},
		"once it is gone":               {map[float64]*trace.Line{15: wide}, hour, "dee"},
		"submitted after that":          {map[float64]*trace.Line{hour - 5: wide}, hour, "dee"},
		"a workflow":                    {map[float64]*trace.Line{15: job("wide", "ann", 10*hour, on("a", 2), on("b", 1))}, hour, "dee"},
		"once it is back":               {map[float64]*trace.Line{15: wide, hour + 3: resume}, hour, "bob"},
	} {
		t.Run(name, func(t *testing.T) {
			s := physicsStage(t)
			for i, user := range []string{"ann", "dee", "bob"} {
				s.send(float64(2*i), job("used-"+user, user, float64(1+i*i), on("a", 1)))
			}
			s.send(12, draining("a2"))
			for at, line := range test.lines {
				s.send(at, new(*line))
			}
			s.send(test.at, job("blocker", "zed", 10, on("a", 1)))
			s.send(test.at+1, job("bob", "bob", 5, on("a", 1)))
			s.send(test.at+2, job("dee", "dee", 5, on("a", 1)))
			s.RunUntil(test.at + 14)
			other := map[string]string{"bob": "dee", "dee": "bob"}[test.first]
			if first, second := s.get(test.first).Summary, s.get(other).Summary; first.Start == 0 || second.Start < first.Start {
				t.Errorf("%s is %v, and %s is %v", test.first, first, other, second)
			}
		})
	}
}

// In the other order, the two higher jobs would need the nodes that it is promised.
func TestAHoldDoesNotReorderTheJobsThatCouldDisplaceIt(t *testing.T) {
	for _, owner := range []string{"ann", "cy"} {
		t.Run(owner, func(t *testing.T) {
			s := physicsStage(t)
			s.send(0, job("used", "bob", 2, on("a", 1)))
			s.send(5, job("first", "zed", 100, on("a", 1)))
			s.send(5, job("second", "zed", 150, on("a", 1)))
			s.send(6, ranked(5, job("wide", "ann", 60, on("a", 2))))
			s.send(7, ranked(5, job("long", "bob", 500, on("a", 1))))
			s.send(8, job("w", owner, hour, on("a", 1), on("b", 1)))
			s.wantAt(30, "w", tuttiv1.State_STATE_PROMISED)
			if lost := displacements(s.get("w")); lost > 0 {
				t.Errorf("it has lost %d promises", lost)
			}
		})
	}
}

func TestAJobForNextMonthCostsAHoldNoRoom(t *testing.T) {
	for name, other := range map[string]*trace.Line{
		"an account-mate's":            job("other", "cy", 1, on("a", 1)),
		"its owner's, of any priority": ranked(1, job("other", "ann", 1, on("a", 1))),
	} {
		t.Run(name, func(t *testing.T) {
			s := physicsStage(t)
			s.send(0, job("used-ann", "ann", 1, on("a", 1)))
			s.send(2, job("used-bob", "bob", 4, on("a", 2)))
			s.send(10, job("blocker", "zed", 3000, on("a", 2)))
			s.send(11, job("w", "ann", hour, on("a", 2), on("b", 1)))
			s.send(12, job("low", "bob", 2500, on("a", 2)))
			s.send(13, from(30*day, other))
			s.send(20, &trace.Line{Cancel: "blocker"})
			s.wantAt(25, "w", running)
		})
	}
}

// With the hold counted against their account, Bob's job would go first, and Cy's would no longer fit before the hold.
func TestAPromiseDelaysNoAccountMateThatRanksAhead(t *testing.T) {
	s := physicsStage(t)
	s.send(0, job("used-ann", "ann", 1, on("a", 1)))
	s.send(0, job("used-bob", "bob", 3, on("a", 1)))
	s.send(5, job("first", "zed", 100, on("a", 1)))
	s.send(5, job("second", "zed", 150, on("a", 1)))
	s.send(6, job("wide", "cy", 60, on("a", 2)))
	s.send(7, job("long", "bob", 500, on("a", 1)))
	s.send(8, job("w", "ann", 10*hour, on("a", 1), on("b", 1)))
	s.wantAt(20, "w", tuttiv1.State_STATE_PROMISED)
	s.wantAt(170, "wide", running)
}

// The wide job is so much work ahead that the workflow is not in the front of the queue, and nothing else happens on a.
func TestAWorkflowIsPromisedBeforeItsBeginTimeBehindTheFront(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	s.send(0, from(800, fixed(job("hold", "ann", 10*hour, on("a", 2), on("c", 1)))))
	s.send(1, from(2000, job("w", "ann", hour, on("a", 2), on("b", 1))))
	s.send(900, ranked(9, job("wide", "zed", hour, on("a", 4))))
	s.wantAt(1995, "w", tuttiv1.State_STATE_PROMISED)
}

// On a the workflow follows a higher job's reserved start. On b it then has a gap with 2 s to spare.
func TestAWorkflowBehindAReservedStartTakesATightGapOnAnotherCluster(t *testing.T) {
	s := machines(t)
	s.send(0, job("a", "zed", 30, on("a", 4)))
	s.send(0, job("b", "zed", 3752, on("b", 2)))
	s.send(1, ranked(9, job("next", "yan", 100, on("a", 4))))
	s.send(1, ranked(9, job("wide", "yan", 60, on("b", 4))))
	s.send(2, ranked(5, job("w", "ann", hour, on("a", 4), on("b", 2))))
	s.send(5, job("low", "bob", 3000, on("b", 2)))
	s.wantAt(10, "low", pending)
	s.wantAt(150, "w", running)
}

// Two workflows in a's line wait for their turns on b, and are promised only after a lower one has been.
func TestWorkflowsThatArePromisedLateKeepTheirPlacesInALine(t *testing.T) {
	s := machines(t)
	s.send(0, job("a", "zed", 1000, on("a", 4)))
	s.send(0, job("b", "zed", 400, on("b", 4)))
	s.send(1, ranked(9, job("block", "zed", 400, on("b", 4))))
	for i, id := range []string{"j1", "w1", "j2", "w2", "last"} {
		pieces := []trace.Piece{on("a", 4), on("b", 1)}
		s.send(float64(2+i), job(id, id, 20, pieces[:1+i%2]...))
	}
	s.send(10, job("low", "bob", 10*hour, on("a", 4), on("c", 1)))
	s.wantAt(15, "low", tuttiv1.State_STATE_PROMISED)
	s.wantAt(15, "w1", waiting)
	before := s.get("last").Summary.Start
	s.send(20, &trace.Line{Cancel: "block"})
	s.wantAt(40, "w2", tuttiv1.State_STATE_PROMISED)
	if after := s.get("last").Summary.Start; after > before+1 {
		t.Errorf("the last job's start is %.0f s later", after-before)
	}
}
