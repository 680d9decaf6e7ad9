package scenarios

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestWorkflowsRankedOppositelyBothRun(t *testing.T) {
	s := newStage(t, 20, sim.Options{})
	s.send(0, job("ann's past", "ann", 10*minute, on("a", 10)))
	s.send(0, job("bob's past", "bob", 10*minute, on("b", 10)))
	s.stream("a", 8, 5*minute, 3*hour)
	s.stream("b", 8, 5*minute, 3*hour)
	s.send(5*minute, job("ann's", "ann", 20*minute, on("a", 12), on("b", 12)))
	s.send(5*minute, job("bob's", "bob", 20*minute, on("a", 12), on("b", 12)))

	s.RunUntil(5*minute - 1)
	for cluster, heavier := range map[string]string{"a": "ann", "b": "bob"} {
		for _, standing := range ask[*tuttiv1.ShareResponse](s, cluster, &tuttiv1.ShareRequest{}).Standings {
			if standing.User == heavier && standing.Usage < 10*10*minute {
				t.Fatalf("%s should be the heavier user of %s: %v", heavier, cluster, standing)
			}
		}
	}
	r := s.finish(2 * hour)
	r.wantUndisturbed("ann's", "bob's")
	r.wantAppointmentsKept()
}

func TestRivalsForWholeClustersTakeTurns(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStage(t, 8, sim.Options{Full: true, Seed: seed})
			s.Storm(sim.Weather{Jitter: 20 * time.Millisecond, Late: 0.2, Delay: 100 * time.Millisecond}, 5)
			s.send(1, job("ab", "ann", 20, on("a", 8), on("b", 8)))
			s.send(1, job("ba", "bob", 20, on("b", 8), on("a", 8)))
			r := s.finish(60)
			r.wantUndisturbed("ab", "ba")
			r.wantAppointmentsKept()
			if first := min(r.runs("ab")[0].Start, r.runs("ba")[0].Start); first > 6 {
				t.Errorf("neither started until %.3f", first)
			}
			// Each may be refused twice and then move once, on two clusters.
			if len(r.Holds) > 2*4*2 {
				t.Errorf("it took %d holds", len(r.Holds))
			}
		})
	}
}

func TestWideWorkflowIsNotStarvedBySmallJobs(t *testing.T) {
	for name, past := range map[string]float64{"new owner": 1, "heavy owner": 30 * minute} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 100, sim.Options{})
			s.send(0, job("past", "wendy", past, on("a", 50)))
			s.send(1, nodeDown("a[96-100]", 4*hour))
			s.stream("a", 10, 30*minute, 4*hour)
			s.send(40*minute, job("w", "wendy", 30*minute, on("a", 90), on("b", 4)))
			r := s.finish(3 * hour)
			r.wantUndisturbed("w")
			r.wantAppointmentsKept()
		})
	}
}

func TestShortJobsUseTheGapBeforeAWideHold(t *testing.T) {
	s := newStage(t, 100, sim.Options{})
	s.send(0, job("blocker", "bob", 4*hour, on("a", 50)))
	s.send(1, job("w", "wendy", hour, on("a", 100), on("b", 4)))
	s.send(2, job("long", "lee", 5*hour, on("a", 1)))
	var short []string
	for i := range 7 {
		short = append(short, fmt.Sprint("short", i))
		s.send(3+float64(i), job(short[i], "sam", 30*minute, on("a", 50)))
	}
	s.RunUntil(minute)
	start := s.shownStart("w", tuttiv1.State_STATE_PROMISED)

	r := s.finish(6 * hour)
	r.wantUndisturbed(append(short, "w")...)
	r.wantStart(short[0], 3, 4)
	r.wantStart(short[6], 3*hour, 3*hour+minute)
	r.wantStart("w", 4*hour, start+5)
	r.wantStart("long", 5*hour, 6*hour)
	r.wantAppointmentsKept()
}

func TestJobFarDownTheQueueHasATrueEstimate(t *testing.T) {
	const nodes, runtime = 100, 10 * minute
	backlog := make([]*trace.Line, 40000)
	for i := range backlog {
		backlog[i] = job(fmt.Sprint("j", i+1), "sam", runtime, on("a", 1))
		backlog[i].At = -1
	}
	s := newStage(t, nodes, sim.Options{}, backlog...)
	check := func(want float64, ahead int) {
		t.Helper()
		if got := s.shownStart("j39000", tuttiv1.State_STATE_PENDING); math.Abs(got-want) > want/50 {
			t.Errorf("at %.0f the estimate is %.0f, want %.0f within 2%%", s.Now(), got, want)
		}
		if reason := s.get("j39000").Summary.Reason; !strings.Contains(strings.ReplaceAll(reason, ",", ""), fmt.Sprint(ahead)) {
			t.Errorf("the reason is %q, but %d jobs are ahead", reason, ahead)
		}
	}
	s.RunUntil(10)
	const rounds = (39000 - 1) / nodes
	check(rounds*runtime, 39000-1-nodes)

	urgent := job("urgent", "ursula", 20*hour, on("a", nodes))
	urgent.Priority = 1
	s.send(20, urgent)
	s.RunUntil(21)
	check(rounds*runtime+20*hour, 39000-nodes)
	s.finish(30)
}
