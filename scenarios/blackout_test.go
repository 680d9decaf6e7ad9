package scenarios

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// blackout cuts a group's power from 5 s on. Its wall clocks are ahead from then until they are mended.
func (s *stage) blackout(group string, outage, ahead, mended float64) {
	skew := fault(trace.Skew, group, trace.WholeCluster, mended-6)
	if group == parent {
		skew.Who = trace.AllReplicas
	}
	s.send(5, fault(sim.PowerCut, group, skew.Who, outage))
	if skew.By = ahead; ahead != 0 {
		s.send(6, skew)
	}
}

func (s *stage) wantTrueStart(start float64) {
	s.t.Helper()
	s.book(start, 5, 8)
	s.RunUntil(start + 10)
	record, err := s.Finish()
	if err != nil || len(record.Runs) == 0 || math.Abs(record.Runs[0].Start-start) > 1 {
		s.t.Errorf("it was to start at %v, and its runs are %v: %v", start, record.Runs, err)
	}
}

var (
	unattended   = sim.Options{Full: true, Vouching: sim.ByTimeServer}
	noTimeServer = sim.Options{Full: true, Vouching: sim.ByNobody}
)

// wantWorkFrom is for a site that has just booted. It must run a job soon after a time and none before, and date it truly.
func (s *stage) wantWorkFrom(from, clockError float64) {
	s.t.Helper()
	s.send(20, job("early", "ann", 1, on("a", 8)))
	s.send(from+15, job("late", "ann", 1, on("a", 8)))
	s.RunUntil(from + 25)
	if got := s.get("late").Summary; got.Ended == 0 || math.Abs(got.Submitted-s.Zero().Seconds()-from-15) > clockError+1 {
		s.t.Errorf("it is dated %.0f s: %v", got.Submitted-s.Zero().Seconds(), got)
	}
	if record, _ := s.Finish(); record.Runs[0].Start < from {
		s.t.Errorf("the runs are %v", record.Runs)
	}
}

func TestASiteWithNoTimeServerComesBackUnaidedIfMostClocksAgree(t *testing.T) {
	for _, odd := range groups {
		for _, ahead := range []float64{0, hour, -hour, 400 * day} {
			t.Run(fmt.Sprint(odd, ahead), func(t *testing.T) {
				s := newStage(t, 8, noTimeServer)
				for _, group := range groups {
					s.blackout(group, 5, map[bool]float64{true: ahead}[group == odd], hour)
				}
				s.RunUntil(15)
				s.wantTrueStart(30)
			})
		}
	}
}

func TestOneGroupThatBootsWithNoTimeServerTakesTheOthersTime(t *testing.T) {
	for _, group := range groups[:2] {
		t.Run(group, func(t *testing.T) {
			s := newStage(t, 8, noTimeServer)
			s.blackout(group, 5, 400*day, hour)
			s.RunUntil(15)
			s.wantTrueStart(30)
		})
	}
}

func TestAClusterThatBootsAloneWithNoTimeServerDropsItsHolds(t *testing.T) {
	s := newStage(t, 8, noTimeServer)
	s.book(15, 5, 8)
	s.blackout(parent, 2*minute, 0, 0)
	s.blackout("a", 5, 0, 0)
	s.RunUntil(3 * minute)
	played, _ := s.Finish()
	for _, hold := range played.Holds {
		if hold.Cluster == "a" && hold.Placed < 5 && *hold.Released > 15+30 {
			t.Errorf("a hold for 15 s was kept until %.0f s", *hold.Released)
		}
	}
}

func TestClocksThatHaveDriftedApartStillBringASiteBack(t *testing.T) {
	s := newStage(t, 8, noTimeServer)
	for i, group := range groups {
		s.blackout(group, 5, float64(10*i), hour)
	}
	s.wantWorkFrom(20, 20)
}

func TestClocksThatTheBootHasMendedBringASiteBack(t *testing.T) {
	for _, ahead := range []float64{hour, -hour} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			s := newStage(t, 8, noTimeServer)
			for _, group := range groups {
				s.blackout(group, 5, 0, 0)
			}
			for _, group := range []string{"a", "b"} {
				skew := fault(trace.Skew, group, trace.WholeCluster, 7)
				skew.By = ahead
				s.send(1, skew)
			}
			s.wantWorkFrom(20, 0)
		})
	}
}

func TestClocksThatAreWrongAlikeWaitUntilTheyAreOutvotedOrMended(t *testing.T) {
	for name, ahead := range map[string][]float64{
		"half are fast": {hour, hour, 0, 0}, "all are far ahead": {day, day, day, day}, "all are behind the saved time": {-30, -30, -30, -30},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 8, noTimeServer)
			for i, group := range groups {
				s.blackout(group, 5, ahead[i], 200)
			}
			s.wantWorkFrom(200, 0)
		})
	}
}

// Every process sees just what it would if the power had been off for 10 s longer.
func TestClocksThatAreAllALittleFastWithNoTimeServerStartPiecesTogetherAndEarly(t *testing.T) {
	s := newStage(t, 8, noTimeServer)
	for _, group := range groups {
		s.blackout(group, 5, 10, hour)
	}
	s.RunUntil(20)
	s.book(50, 5, 8)
	s.RunUntil(minute)
	record, err := s.Finish()
	if err != nil || len(record.Runs) == 0 {
		t.Fatalf("nothing ran: %v", err)
	}
	for _, run := range record.Runs {
		if math.Abs(run.Start-40) > 1 {
			t.Errorf("a piece started at %.1f", run.Start)
		}
	}
}

func TestASiteWaitsOnlyTenMinutesForItsTimeServer(t *testing.T) {
	s := newStage(t, 8, unattended)
	for _, group := range groups {
		s.blackout(group, 5, 1, hour)
	}
	s.wantWorkFrom(10*minute, 1)
}

func TestASiteThatBootsWithEveryWallClockWrongWaitsForThemAndKeepsTheTrueT(t *testing.T) {
	s := newStage(t, 8, unattended)
	for _, group := range groups {
		s.blackout(group, 5, 10, 20)
	}
	s.RunUntil(25)
	s.wantTrueStart(50)
}

func TestOneGroupWithSynchronisedClocksGivesTheTimeToAllTheOthers(t *testing.T) {
	for _, sound := range groups {
		t.Run(sound, func(t *testing.T) {
			s := newStage(t, 8, unattended)
			for _, group := range groups {
				s.blackout(group, 5, map[bool]float64{false: day}[group == sound], hour)
			}
			s.RunUntil(25)
			s.wantTrueStart(50)
		})
	}
}

func TestASchedulerThatBootsWithFastClocksRecordsNoWrongTime(t *testing.T) {
	s := newStage(t, 8, unattended)
	s.blackout(parent, 5, day, hour)
	s.blackout("a", 5, day, hour)
	s.blackout("b", 30, 0, 0)
	s.blackout("c", 30, 0, 0)
	s.send(20, job("job", "ann", 1, on("a", 8)))
	s.RunUntil(minute)
	if got := s.get("job").Summary; got.Ended == 0 || got.Ended-s.Zero().Seconds() > minute || got.Submitted > got.Start {
		t.Errorf("its record is %v", got)
	}
}

func TestSynchronisedClocksLetNodesWithADistantWindowWorkWithoutTheParent(t *testing.T) {
	s := newStage(t, 8, unattended)
	s.RunUntil(1)
	zero := s.Zero().Seconds()
	ask[*tuttiv1.MaintainResponse](s, "a", &tuttiv1.MaintainRequest{Window: &tuttiv1.Window{Name: "m", From: zero + day, Until: zero + 2*day}})
	s.blackout(parent, hour, 0, 0)
	s.blackout("a", 5, 0, 0)
	s.send(20, job("job", "ann", hour, on("a", 8)))
	s.RunUntil(minute)
	if got := s.get("job").Summary; got.State != running {
		t.Errorf("it is %v", got)
	}
}

// The parent is back first, with clocks that are a day fast, and the clusters then put it right.
func TestAWorkflowFromAFastParentKeepsItsPlace(t *testing.T) {
	s := replicated(t)
	s.send(5, fault(sim.PowerCut, parent, trace.AllReplicas, 5))
	for _, group := range groups[1:] {
		s.send(5, fault(sim.PowerCut, group, trace.WholeCluster, 60))
	}
	skew := fault(trace.Skew, parent, trace.AllReplicas, hour)
	skew.By = day
	s.send(6, skew)
	s.send(50, job("earlier", "ann", hour, on("a", 8), on("b", 8)))
	s.RunUntil(150)
	s.send(150, job("later", "ann", hour, on("a", 8), on("b", 8)))
	s.RunUntil(160)
	earlier, later := s.get("earlier").Summary.Submitted, s.get("later").Summary.Submitted
	if earlier > later {
		t.Errorf("it is dated %.0f s after a later one", earlier-later)
	}
}

// fastPair has five groups, of which the parent and a are back first with clocks that are a day fast. It sends
// a job, a workflow and a job, so many seconds apart, and reports whether they are dated in that order once the clocks are right.
func fastPair(t *testing.T, apart float64) bool {
	s := stageWith(t, []string{"a", "b", "c", "d"}, 8, sim.Options{Full: true})
	for _, group := range []string{parent, "a", "b", "c", "d"} {
		skew := fault(trace.Skew, group, trace.WholeCluster, hour)
		skew.By = day
		switch group {
		case parent:
			skew.Who = trace.AllReplicas
			fallthrough
		case "a":
			s.send(5, fault(sim.PowerCut, group, skew.Who, 5))
			s.send(6, skew)
		default:
			s.send(5, fault(sim.PowerCut, group, skew.Who, 90))
		}
	}
	s.send(40, job("busy", "zed", hour, on("a", 8)))
	s.send(45, job("before", "ann", hour, on("a", 8)))
	s.send(45+apart, job("w", "ann", hour, on("a", 8), on("b", 8)))
	s.send(45+2*apart, job("after", "ann", hour, on("a", 8)))
	s.RunUntil(200)
	var dates []float64
	for _, id := range []string{"before", "w", "after"} {
		dates = append(dates, s.get(id).Summary.Submitted-s.Zero().Seconds())
	}
	if slices.Max(dates) > 200 {
		t.Fatal("the clocks were not put right")
	}
	return slices.IsSorted(dates)
}

func TestAWorkflowKeepsItsPlaceAmongJobsWhenFastClocksArePutRight(t *testing.T) {
	if !fastPair(t, 4) {
		t.Error("they are out of order")
	}
}

func TestAClusterThatBootsAloneWithNoTimeServerRefusesCalls(t *testing.T) {
	s := newStage(t, 8, noTimeServer)
	s.blackout(parent, hour, 0, 0)
	s.blackout("a", 5, 0, 0)
	s.RunUntil(2 * minute)
	s.status("b")
	_, refusal := sim.Ask[*tuttiv1.SubmitResponse](s.Sim, 1, &tuttiv1.SubmitRequest{Spec: job("j", "ann", 5, on("a", 1)).Submission(s.Zero(), s.Number)})
	if connect.CodeOf(refusal) != connect.CodeUnavailable {
		t.Errorf("a submission got %v", refusal)
	}
}
