package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func draining(nodes string) *trace.Line { return &trace.Line{Upkeep: trace.Upkeep{Drain: nodes}} }

// All of b is busy for days, so the workflow is that far from its start whatever is resumed.
func TestDrainingBusyNodesIdlesNoOtherCluster(t *testing.T) {
	for name, lines := range map[string][]*trace.Line{
		"as many as it needs": {draining("b[1-2]")},
		"one":                 {draining("b1")},
		"all":                 {draining("b[1-4]")},
		"and a new leader":    {draining("b[1-2]"), fault(trace.Kill, "b", trace.Leader, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("b1", "ann", 2*day, on("b", 4)))
			s.send(2, ranked(9, job("b2", "ann", 2*day, on("b", 4))))
			s.send(3, ranked(5, job("w", "bob", hour, on("a", 4), on("b", 2))))
			for i, line := range lines {
				s.send(5+float64(i), line)
			}
			s.send(20, job("short", "cy", 600, on("a", 4)))
			s.finish(30).wantStart("short", 20, 22)
		})
	}
}

// The workflow could start in two hours if b's drained nodes were resumed. The others are busy for days.
func TestAnAbsentNodeCountsFromTheEndOfItsJob(t *testing.T) {
	for name, drained := range map[string]string{"alone": "b[3-4]", "beside a node that is up": "b4", "beside others that are busy for longer": "b[1-3]"} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("long", "ann", 3*day, on("b", 2)))
			s.send(2, job("brief", "ann", 2*hour, on("b", 2)))
			s.send(3, from(hour, ranked(5, job("w", "bob", hour, on("a", 4), on("b", 2)))))
			s.send(5, draining(drained))
			s.send(10, job("too-long", "cy", day, on("a", 2)))
			s.send(11, job("in-time", "dee", 1.5*hour, on("a", 2)))
			s.wantAt(20, "too-long", pending)
			s.wantAt(20, "in-time", running)
			s.finish(30)
		})
	}
}

// Nodes that are gone take nothing from those that are absent.
func TestAnOldDrainOfBusyNodesLeavesIdleOnesAbsent(t *testing.T) {
	s := machines(t)
	s.send(0, job("b", "ann", 3*day, on("b", 2)))
	s.send(1, from(2*hour, ranked(5, job("w", "bob", hour, on("a", 4), on("b", 2)))))
	s.send(2, job("low", "cy", day, on("a", 2)))
	s.send(5, draining("b[1-2]"))
	s.send(13*minute, fault(trace.Kill, "b", trace.Leader, 1))
	s.send(13*minute+10, draining("b[3-4]"))
	s.wantAt(14*minute, "low", pending)
}

// The lower workflow has the gap before the higher one's first T, which is of no use to that until the blocker ends.
func TestAHoldMovesOverALowerOneWhenAJobEndsEarly(t *testing.T) {
	for name, ahead := range map[string]float64{"at the front": 0, "behind much work": 1800} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("first", "ann", hour, on("a", 4)))
			s.send(0, job("blocker", "ann", 11*hour, on("b", 4)))
			s.send(2, job("low", "cy", 9*hour, on("a", 4), on("c", 4)))
			s.send(3, ranked(5, job("high", "bob", 2*hour, on("a", 4), on("b", 4))))
			s.RunUntil(4)
			s.wantPromiseKept("high")
			s.wantPromiseKept("low")
			if ahead > 0 {
				s.send(5, ranked(9, job("ahead", "dee", ahead, on("a", 4))))
			}
			s.send(10, &trace.Line{Cancel: "blocker"})
			s.RunUntil(80)
			if start := s.shownStart("high", tuttiv1.State_STATE_PROMISED); start > hour+ahead+30 {
				t.Errorf("it is promised %.0f s", start)
			}
			s.finish(90)
		})
	}
}

// Two lower holds have two nodes of a each, or one does.
func TestARangeTakesNoOptionalNodeFromALowerHold(t *testing.T) {
	for name, test := range map[string]struct {
		pieces []trace.Piece
		second int32
		want   string
	}{
		"a workflow":                 {[]trace.Piece{upTo(on("a", 1), 3), on("b", 1)}, 1, "a:1+b:1"},
		"a job":                      {[]trace.Piece{upTo(on("a", 1), 3)}, 1, "a:1"},
		"two ranges":                 {[]trace.Piece{upTo(on("a", 1), 3), upTo(on("a", 1), 3)}, 0, "a:1+a:1"},
		"with a node to spare":       {[]trace.Piece{upTo(on("a", 1), 4), on("b", 1)}, 0, "a:2+b:1"},
		"where one must yield to it": {[]trace.Piece{upTo(on("a", 1), 4), on("b", 1)}, 2, "a:2+b:1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, from(100, fixed(job("plain", "ann", hour, on("a", 2), on("c", 1)))))
			if test.second > 0 {
				s.send(1, from(200, fixed(job("second", "ann", hour, on("a", test.second), on("c", 1)))))
			}
			s.send(5, ranked(5, job("high", "bob", 4*hour, test.pieces...)))
			if got := s.wantAt(10, "high", running).Where; got != test.want {
				t.Errorf("it runs as %s", got)
			}
			s.wantPromiseKept("plain")
			s.finish(20)
		})
	}
}

// The workflow might be requeued, so the piece's nodes are kept, but only for as long as any are without the parent.
func TestAPieceThatFailsDuringALongOutageIdlesNoNodes(t *testing.T) {
	s := machines(t)
	w := ranked(5, job("w", "ann", 100, on("a", 4), on("b", 4)))
	w.Limit, w.Exit = hour, 1
	s.send(0, w)
	s.send(10, job("low", "bob", 2*hour, on("a", 4)))
	s.send(40, fault(trace.Kill, parent, trace.AllReplicas, 600))
	s.wantAt(120, "low", pending)
	s.wantAt(140, "low", running)
}

// Its piece on a fails for the lost machine, and the attempt is not over until the node timeout.
func TestAStoppingWorkflowKeepsItsPlaceThroughAChangeOfLeader(t *testing.T) {
	for _, group := range []string{parent, "a"} {
		t.Run(group, func(t *testing.T) {
			s := machines(t)
			w := ranked(10, job("w", "ann", 30, on("a", 4), on("b", 1)))
			w.Limit, w.Exit = 3*minute, 1
			s.send(0, w)
			s.send(10, job("low", "bob", hour, on("a", 1)))
			s.RunUntil(25)
			s.silence(trace.Die, s.get("w").Runs[1].Nodes, 0)
			s.send(50, fault(trace.Kill, group, trace.Leader, 1))
			s.wantAt(49, "low", pending)
			s.wantAt(80, "low", pending)
		})
	}
}

// The ensemble ranks first, and wants no node for days.
func TestANewLeaderWaitsToHearOfWorkflowsFarDownItsQueue(t *testing.T) {
	s := machines(t)
	ensemble := from(10*day, ranked(9, job("ensemble", "ann", 60, on("a", 1), on("c", 1))))
	ensemble.Tasks = 600
	s.send(0, ensemble)
	s.send(5, from(2*hour, ranked(5, job("w", "bob", hour, on("a", 4), on("b", 4)))))
	s.send(10, job("low", "cy", day, on("a", 2)))
	s.wantAt(19, "low", pending)
	s.send(20, fault(trace.Kill, parent, trace.AllReplicas, 8))
	s.send(20, fault(trace.Kill, "a", trace.Leader, 1))
	s.wantAt(40, "low", pending)

	// It waits no longer than the old leader would have kept them.
	s.send(41, fault(trace.Kill, parent, trace.AllReplicas, hour))
	s.send(50, fault(trace.Kill, "a", trace.Leader, 1))
	s.wantAt(64, "low", pending)
	s.wantAt(69, "low", running)
}

// The workflows wait ten hours for b, and the long job would be in the way of those that a has not saved.
func TestANewLeaderWithoutTheParentStartsWhatCanDelayNoWorkflow(t *testing.T) {
	for name, test := range map[string]struct {
		job   *trace.Line
		state tuttiv1.State
	}{
		"a higher job":      {ranked(9, job("j", "cy", 30*day, on("a", 2))), running},
		"a short lower job": {job("j", "cy", hour, on("a", 2)), running},
		"a long lower job":  {job("j", "cy", 30*day, on("a", 2)), pending},
	} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("b", "ann", 10*hour, on("b", 4)))
			ensemble := ranked(5, job("ensemble", "bob", hour, on("a", 1), on("b", 4)))
			ensemble.Tasks = 600
			s.send(1, ensemble)
			s.send(20, fault(trace.Kill, parent, trace.AllReplicas, hour))
			s.send(20, fault(trace.Kill, "a", trace.Leader, 1))
			s.send(22, test.job)
			if got := s.wantAt(25, "j", test.state); test.state == pending && !strings.Contains(got.Reason, "parent") {
				t.Errorf("its reason is %q", got.Reason)
			}
			s.wantAt(48, "j", running)
		})
	}
}

// Without b4 it is promised a start days away. With it, it could start when a's job ends.
func TestAWorkflowThatIsPromisedDuringAnAbsenceKeepsTheEarlierStart(t *testing.T) {
	for name, test := range map[string]struct {
		lines []*trace.Line
		back  bool
	}{
		"the node returns":             {back: true},
		"after a change of leader":     {[]*trace.Line{fault(trace.Kill, "a", trace.Leader, 1)}, true},
		"after a change of parent":     {[]*trace.Line{fault(trace.Kill, parent, trace.Leader, 1)}, true},
		"the node stays away for good": {},
	} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("a", "ann", 200, on("a", 2)))
			s.send(0, job("b", "ann", 3*day, on("b", 2)))
			s.send(1, draining("b4"))
			s.send(2, ranked(5, job("w", "bob", hour, on("a", 4), on("b", 2))))
			s.send(3, job("low-a", "cy", day, on("a", 2)))
			s.send(3, job("low-b", "cy", day, on("b", 1)))
			s.send(4, job("short", "cy", 100, on("a", 1)))
			for _, line := range test.lines {
				s.send(20, line)
			}
			s.wantAt(10, "w", tuttiv1.State_STATE_PROMISED)
			s.wantAt(10, "short", running)
			s.wantAt(60, "low-a", pending)
			s.wantAt(60, "low-b", pending)
			if test.back {
				s.send(61, &trace.Line{Upkeep: trace.Upkeep{Resume: "b4"}})
				s.wantAt(220, "w", running)
			} else {
				s.wantAt(13*minute, "low-a", running)
				s.wantAt(13*minute, "low-b", running)
			}
			s.finish(s.Now() + 1)
		})
	}
}

// The last workflow's joint start is in a gap that the saved ones are too wide for, so no pass has any need of those.
func TestANewLeaderWithoutTheParentKeepsAGapForAWorkflowThatWasNotSaved(t *testing.T) {
	s := machines(t)
	s.send(0, job("a", "zed", 5000, on("a", 1)))
	s.send(0, job("b", "zed", 10*hour, on("b", 4)))
	s.send(0, job("c", "zed", 1000, on("c", 4)))
	s.send(1, ranked(9, job("next-a", "zed", hour, on("a", 4))))
	s.send(1, ranked(9, job("next-b", "zed", 1000, on("b", 4))))
	s.send(1, ranked(9, job("next-c", "zed", 1000, on("c", 4))))
	ensemble := ranked(5, job("ensemble", "ann", hour, on("a", 4), on("b", 4)))
	ensemble.Tasks = 520
	s.send(2, ensemble)
	s.send(5, ranked(5, job("w", "ann", 600, on("a", 3), on("c", 4))))
	s.send(15, job("low", "bob", 4500, on("a", 1)))
	s.send(20, fault(trace.Kill, parent, trace.AllReplicas, hour))
	s.send(20, fault(trace.Kill, "a", trace.Leader, 1))
	s.wantAt(40, "low", pending)
}

// A higher job takes one of the nodes that the earlier start needed.
func TestAPromisedWorkflowKeepsNothingForAStartThatItCanNoLongerHave(t *testing.T) {
	s := machines(t)
	s.send(0, job("b", "zed", 3*day, on("b", 2)))
	s.send(1, draining("b4"))
	s.send(2, ranked(5, job("w", "ann", hour, on("a", 4), on("b", 2))))
	s.send(3, job("low", "bob", 600, on("a", 1)))
	s.wantAt(9, "low", pending)
	s.send(10, ranked(9, job("high", "yan", 3*day-600, on("b", 1))))
	s.wantAt(12, "low", running)
	s.finish(20)
}

// afterAHigherJob returns the state of a workflow that was promised during a drain, once that has ended.
// Meanwhile a higher job with a limit has run for 3 s, and a lower one of two days has waited for the same nodes.
func afterAHigherJob(t *testing.T, limit float64) tuttiv1.State {
	s := machines(t)
	s.send(0, job("b", "zed", 3*day, on("b", 2)))
	s.send(1, draining("b4"))
	s.send(2, ranked(5, job("w", "ann", hour, on("a", 4), on("b", 2))))
	s.send(3, job("low", "bob", 2*day, on("a", 1)))
	s.send(10, ranked(9, job("high", "yan", limit, on("a", 1))))
	s.wantAt(12, "high", running)
	s.send(13, &trace.Line{Cancel: "high"})
	s.send(30, &trace.Line{Upkeep: trace.Upkeep{Resume: "b4"}})
	s.RunUntil(60)
	return s.get("w").Summary.State
}

func TestAPromisedWorkflowKeepsItsEarlierStartBehindAShortHigherJob(t *testing.T) {
	if state := afterAHigherJob(t, 600); state != running {
		t.Errorf("it is %v, and the lower job has its nodes", state)
	}
}
