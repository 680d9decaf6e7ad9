package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// onShift has clusters of 8 nodes, and accounts with rights to 10 and 1.5 urgent node-hours.
func onShift(t *testing.T, options sim.Options, backlog ...*trace.Line) *stage {
	return stageOf(t, shiftSite(t), options, backlog...)
}

func shiftSite(t *testing.T) *site.Site {
	t.Parallel()
	text := "name = 'shift'\n[[account]]\nname = 'shift'\nusers = ['hal']\nurgent_node_hours = 10\n[[account]]\nname = 'small'\nurgent_node_hours = 1.5\n"
	for _, name := range groups[1:] {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 2\n[[cluster.nodes]]\nnames = '%[1]s[1-8]'\ncpus = 1\nmemory = '1G'\n", name)
	}
	config, err := site.Parse("shift.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func preemptible(id string, grace float64, pieces ...trace.Piece) *trace.Line {
	l := job(id, "pat", hour, pieces...)
	l.Preemptible, l.Grace = true, &grace
	return l
}

func hurried(id string, pieces ...trace.Piece) *trace.Line {
	l := job(id, "hal", minute, pieces...)
	l.Urgent, l.Account = true, "shift"
	return l
}

// fill runs two preemptible jobs on each of a and b, and has short and long ones wait for their nodes.
func (s *stage) fill(grace float64) {
	for _, cluster := range []string{"a", "b"} {
		for i := range 2 {
			s.send(0, preemptible(fmt.Sprint("p", cluster, i), grace, on(cluster, 4)))
			s.send(5, job(fmt.Sprint("next-", cluster, i), "pat", []float64{2, hour}[i], on(cluster, 1)))
		}
	}
}

// wantPreempted checks which jobs were, and that each was told within some times.
func (r result) wantPreempted(from, until float64, ids ...string) {
	r.t.Helper()
	var got []string
	for _, run := range r.Runs {
		if run.Outcome != record.Preempted {
			continue
		}
		if got = append(got, run.ID); *run.Told < from || *run.Told > until {
			r.t.Errorf("%s was told at %.3f, want from %.3f to %.3f", run.ID, *run.Told, from, until)
		}
	}
	if slices.Sort(got); !slices.Equal(slices.Compact(got), ids) {
		r.t.Errorf("preempted %v, want %v", got, ids)
	}
}

var allFour = []string{"pa0", "pa1", "pb0", "pb1"}

func TestAnUrgentWorkflowStartsOnceItsVictimsHaveHadTheirGrace(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.fill(30)
	s.send(100, hurried("u", on("a", 8), on("b", 5)))
	s.RunUntil(110)
	if reason := s.get("u").Summary.Reason; reason != "a: preempting; b: preempting" {
		t.Errorf("it waits because %q", reason)
	}
	s.RunUntil(150)
	if history := fmt.Sprint(s.get("pa0").History); !strings.Contains(history, fmt.Sprint("it was preempted (for job ", s.Number("u"))) {
		t.Errorf("a victim's history is %s", history)
	}
	r := s.finish(4 * hour)
	r.wantPreempted(100, 100.5, allFour...)
	r.wantStart("u", 130, 135)
	r.wantCompleted(append(allFour, "u")...)
	r.wantStart("next-a1", hour, 2*hour) // The victims keep their rank.
}

func TestTheVictimsAreThoseThatAreSoonestGoneAndThenThoseThatLoseLeast(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, preemptible("old", 10, on("a", 2)))
	s.send(0, job("firm", "fay", hour, on("a", 1)))
	s.send(500, preemptible("young", 10, on("a", 2)))
	s.send(800, preemptible("too-narrow", 10, on("a", 1)))
	s.send(990, preemptible("slow", 60, on("a", 2)))
	s.send(1000, hurried("u", on("a", 2)))
	r := s.finish(1200)
	r.wantPreempted(1000, 1001, "young")
	r.wantStart("u", 1010, 1015)
}

func TestAPreemptibleWorkflowIsStoppedOnAllItsClusters(t *testing.T) {
	s := onShift(t, sim.Options{Full: true})
	w := preemptible("w", 40, on("a", 8), on("c", 8))
	w.Runtime = new(100.0)
	s.send(0, w)
	s.send(20, hurried("u", on("a", 1)))
	r := s.finish(300)
	r.wantPreempted(20, 21, "w")
	r.wantStart("u", 60, 65)
	r.wantCompleted("w", "u")
	for _, run := range r.runs("w")[:2] {
		if run.Outcome != record.Preempted || endOf(run) < 60 {
			t.Errorf("on %s it ended at %.3f, as %s", run.Cluster, endOf(run), run.Outcome)
		}
	}
}

func TestVictimsRunOnWhileAnUrgentWorkflowWaitsForSomethingElse(t *testing.T) {
	for name, test := range map[string]struct{ begin, firmRuntime, start float64 }{
		"its begin time":                    {begin: 400, firmRuntime: 1, start: 400},
		"one that is far off":               {begin: 2000, firmRuntime: 1, start: 2000},
		"a job that is not preemptible":     {firmRuntime: 1000, start: 1008},
		"such a job, which then ends early": {firmRuntime: 300, start: 333},
	} {
		t.Run(name, func(t *testing.T) {
			s := onShift(t, sim.Options{})
			s.fill(30)
			firm, u := job("firm", "fay", test.firmRuntime, on("c", 8)), hurried("u", on("a", 8), on("b", 8), on("c", 8))
			firm.Limit, u.Begin = 1001, &test.begin
			s.send(0, firm)
			s.send(100, u)
			r := s.finish(2200)
			r.wantPreempted(test.start-35, test.start-30, allFour...)
			r.wantStart("u", test.start-1, test.start+1)
		})
	}
}

func TestTwoUrgentWorkflowsAtOnceEachHaveTheirOwnVictims(t *testing.T) {
	s := onShift(t, sim.Options{Full: true})
	s.fill(20)
	s.send(30, hurried("u1", on("a", 4), on("b", 4)))
	s.send(30, hurried("u2", on("b", 4), on("a", 4)))
	r := s.finish(70)
	r.wantPreempted(30, 31, allFour...)
	r.wantStart("u1", 50, 55)
	r.wantStart("u2", 50, 55)
}

// The promised workflow has gathered half of a. The urgent job may use those nodes, and makes up for them.
func TestAPromisedStartStandsAgainstAnUrgentJob(t *testing.T) {
	for name, test := range map[string]struct {
		nodes int32
		start float64
	}{"beside it": {2, 100}, "after it": {4, 800}} {
		t.Run(name, func(t *testing.T) {
			s := onShift(t, sim.Options{})
			s.send(0, preemptible("p", 30, on("a", 2)))
			s.book(200, 600, 6)
			u := hurried("u", on("a", test.nodes))
			u.Limit, u.Runtime = 601, new(600.0)
			s.send(100, u)
			r := s.finish(1500)
			r.wantStart("w", 199, 201)
			r.wantStart("u", test.start, test.start+15)
			r.wantAppointmentsKept()
		})
	}
}

func TestALostLeaderCostsAnUrgentWorkflowUnderFiveSeconds(t *testing.T) {
	for _, target := range []string{parent, "a"} {
		for _, after := range []float64{0, 0.001, 0.002, 0.003, 0.004, 0.006, 0.01, 0.02, 5, 20, 21, 23} {
			t.Run(fmt.Sprint(target, after), func(t *testing.T) {
				s := onShift(t, sim.Options{Full: true})
				s.fill(20)
				s.send(30, hurried("u", on("a", 8), on("b", 8)))
				s.send(30+after, fault(trace.Kill, target, trace.Leader, 10))
				r := s.finish(65)
				r.wantPreempted(30, 35, allFour...)
				r.wantStart("u", 50, 60)
			})
		}
	}
}

// The cuts fall before, between and after the messages of the agreement.
func TestNobodyIsToldToStopUntilEveryClusterHasCommitted(t *testing.T) {
	for i := range 40 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s := onShift(t, sim.Options{Full: true})
			s.fill(20)
			s.send(30, hurried("u", on("a", 8), on("b", 8)))
			s.send(30+0.0003*float64(i), fault(trace.Isolate, "b", trace.WholeCluster, 10))
			r := s.finish(80)
			first := slices.IndexFunc(r.Holds, func(h record.Hold) bool { return h.Cluster == "b" && h.Committed != nil })
			r.wantPreempted(*r.Holds[first].Committed, 45, allFour...)
			r.wantStart("u", 50, 65)
		})
	}
}

func TestTheRoomThatWasFreedIsKeptForTheNextTry(t *testing.T) {
	s := onShift(t, sim.Options{Full: true})
	s.fill(20)
	s.send(30, hurried("u", on("a", 8), on("b", 8)))
	s.send(48, fault(trace.Isolate, "b", trace.WholeCluster, 18))
	r := s.finish(80)
	r.wantPreempted(30, 31, allFour...)
	r.wantStart("u", 66, 72)
}

func TestAnUrgentWorkflowsPrologsBeginAsSoonAsItsVictimsHaveGone(t *testing.T) {
	for _, hosts := range []string{"a[1-8]", "a[1-8],b[1-8]"} {
		t.Run(hosts, func(t *testing.T) {
			s := onShift(t, sim.Options{}, &trace.Line{At: -1, Prologs: trace.Prologs{Prolog: hosts, Takes: []float64{40, 40}}})
			s.fill(30)
			s.send(100, hurried("u", on("a", 8), on("b", 8)))
			r := s.finish(300)
			r.wantPreempted(100, 101, allFour...)
			r.wantStart("u", 170, 175)
		})
	}
}

func TestANodeThatFailsInTheGraceCostsOneMoreVictim(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, preemptible("old", 5, on("a", 2)))
	s.send(50, preemptible("young", 30, on("a", 5)))
	s.send(1000, hurried("u", on("a", 6)))
	s.send(1010, nodeDown("a6", hour))
	r := s.finish(1100)
	r.wantPreempted(1000, 1011, "old", "young")
	r.wantStart("u", 1030, 1035)
}

func TestAJobThatIsPreemptedAgainAndAgainStillFinishes(t *testing.T) {
	for _, pieces := range [][]trace.Piece{{on("a", 8)}, {on("a", 8), on("b", 8)}} {
		t.Run(fmt.Sprint(len(pieces)), func(t *testing.T) {
			s := onShift(t, sim.Options{})
			s.send(0, preemptible("p", 10, pieces...))
			for i := range 100 {
				s.send(float64(i+1)*2*minute, hurried(fmt.Sprint("u", i), on("a", 1)))
			}
			r := s.finish(200 * minute)
			r.wantCompleted("p")
			if runs := len(r.runs("p")); runs != 11*len(pieces) {
				t.Errorf("it has %d runs", runs)
			}
		})
	}
}

func TestAnAccountsRightCoversAllItsUnfinishedUrgentJobs(t *testing.T) {
	s := onShift(t, sim.Options{Full: true})
	s.send(0, preemptible("p", 30, on("a", 8)))
	for id, line := range map[string]struct {
		at      float64
		cluster string
		begin   float64
	}{
		"harmless": {10, "a", 800}, "beside": {11, "b", 0}, "evicting": {12.001, "a", 0}, "too-soon": {20, "b", 0}, "later": {470, "b", 0},
	} {
		u := hurried(id, on(line.cluster, 8))
		u.Account, u.Limit, u.Begin = "small", 450, &line.begin
		s.send(line.at, u)
	}
	s.send(12, &trace.Line{Cancel: "harmless"})
	s.send(15, &trace.Line{Cancel: "evicting"})
	s.send(16, fault(trace.Kill, parent, trace.Leader, 1))
	stranger := hurried("stranger", on("c", 1))
	stranger.User, stranger.Account = "sam", ""
	s.send(30, stranger)
	r := s.finish(480)
	for id, refused := range map[string]bool{"harmless": false, "beside": true, "evicting": false, "too-soon": true, "later": false, "stranger": true} {
		if submit := r.submit(id); strings.Contains(submit.Error, "urgent_node_hours") != refused {
			t.Errorf("%s was %s: %s", id, submit.Answer, submit.Error)
		}
	}
}

func TestTheUrgentAccountPaysForTheWorkThatIsLostAndTheVictimPaysHalf(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, preemptible("p", 20, on("a", 8)))
	s.send(980, hurried("u", on("a", 1)))
	s.send(1010, &trace.Line{Cancel: "p"})
	s.RunUntil(1100)
	for user, want := range map[string]float64{"pat": 4000, "hal": 8060} {
		if got := ask[*tuttiv1.ShareResponse](s, "a", &tuttiv1.ShareRequest{User: user}).Standings[0].Usage; got < want-20 || got > want+20 {
			t.Errorf("%s is charged %.0f, want %.0f", user, got, want)
		}
	}
}

// The workflow has run for 50 s on 8 nodes of each cluster by the end of its grace.
func TestTheUrgentAccountPaysOnceForEachClusterOfAVictim(t *testing.T) {
	for _, pieces := range [][]trace.Piece{{on("a", 1)}, {on("a", 1), on("b", 1)}} {
		for _, target := range []string{parent, "a", "c"} {
			for _, after := range []float64{0.004, 0.007, 0.01, 0.013, 5} {
				t.Run(fmt.Sprint(len(pieces), target, after), func(t *testing.T) {
					s := onShift(t, sim.Options{Full: true})
					s.send(0, preemptible("p", 20, on("a", 8), on("b", 8), on("c", 8)))
					s.send(30, hurried("u", pieces...))
					s.send(30+after, fault(trace.Kill, target, trace.Leader, 10))
					s.send(45, &trace.Line{Cancel: "u"})
					s.RunUntil(47)
					for _, cluster := range []string{"a", "b", "c"} {
						got := ask[*tuttiv1.ShareResponse](s, cluster, &tuttiv1.ShareRequest{User: "hal"}).Standings
						if len(got) != 1 || got[0].Usage < 8*49 || got[0].Usage > 8*55 {
							t.Errorf("on %s it is charged %v, want 400", cluster, got)
						}
					}
				})
			}
		}
	}
}

func TestANewLeaderTellsVictimsInTimeThoughAPartnerIsCutOff(t *testing.T) {
	s := onShift(t, sim.Options{Full: true})
	s.send(0, preemptible("p", 40, on("a", 8)))
	u := hurried("u", on("a", 8), on("b", 8))
	u.Begin = new(100.0)
	s.send(10, u)
	s.send(46, fault(trace.Isolate, "b", trace.WholeCluster, 20))
	s.send(54, fault(trace.Kill, "a", trace.Leader, 10))
	r := s.finish(120)
	r.wantPreempted(55, 60, "p")
	r.wantStart("u", 99, 101)
}

// The wide one is promised the old job's nodes for when the firm one has ended, so the plan is overbooked from then.
func TestAnUrgentJobStartsOnceItsVictimHasGoneThoughAWiderOneWaits(t *testing.T) {
	s := onShift(t, sim.Options{})
	prompt, u := preemptible("prompt", 0, on("a", 1)), hurried("u", on("a", 1))
	prompt.Grace, u.Limit, u.Runtime = nil, 2000, new(1999.0)
	s.send(0, job("firm", "fay", 1000, on("a", 2)))
	s.send(0, preemptible("old", 60, on("a", 5)))
	s.send(50, prompt)
	s.send(90, hurried("wide", on("a", 7)))
	s.send(100, u)
	r := s.finish(1100)
	r.wantStart("u", 100, 101)
	r.wantStart("wide", 1000, 1010)
	r.wantAppointmentsKept()
}

// The wide one has two spares for its prologs, and the other needs one of those nodes for longer.
func TestTheSparesOfAnUrgentJobThatWaitsDelayNoOther(t *testing.T) {
	s := onShift(t, sim.Options{}, &trace.Line{At: -1, Prologs: trace.Prologs{Prolog: "a[1-8]", Takes: []float64{2, 2}}})
	u := hurried("u", on("a", 1))
	u.Limit, u.Runtime = 2000, new(1999.0)
	s.send(0, job("firm", "fay", 1000, on("a", 3)))
	s.send(0, preemptible("p", 10, on("a", 5)))
	s.send(90, hurried("wide", on("a", 6)))
	s.send(100, u)
	r := s.finish(1700)
	r.wantStart("u", 110, 117)
	r.wantAppointmentsKept()
}

func TestTheAuditKnowsAVictimThatIsInItsGraceAtTheStop(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, preemptible("p", 60, on("a", 8), on("b", 2)))
	s.send(100, hurried("u", on("a", 1)))
	other := job("other", "pat", 1, on("b", 1))
	other.Priority = 1
	s.send(120, other)
	s.finish(130).wantCompleted("other")
}

func TestTheAuditKnowsAVictimThatRunsAgainAtOnce(t *testing.T) {
	s := onShift(t, sim.Options{})
	u := hurried("u", on("a", 8))
	u.Runtime = new(0.5)
	s.send(0, preemptible("p", 5, on("a", 4)))
	s.send(45, u)
	s.send(54.7, job("other", "ann", 1, on("a", 1)))
	s.finish(1020).wantCompleted("other")
}

func TestAVictimIsToldInTimeThoughMaxGraceHasBeenLowered(t *testing.T) {
	config := shiftSite(t)
	s := stageOf(t, config, sim.Options{})
	s.send(0, preemptible("victim", 100, on("a", 8)))
	s.send(0, job("busy", "ann", 300, on("b", 8)))
	s.RunUntil(5)
	config.Policy.MaxGrace = 10 * time.Second
	s.send(10, hurried("urgent", on("a", 8), on("b", 8)))
	s.finish(3*hour).wantStart("urgent", 300, 315)
}
