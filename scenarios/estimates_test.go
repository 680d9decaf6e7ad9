package scenarios

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// listed returns a job's line in a listing of its scheduler.
func (s *stage) listed(id string, request *tuttiv1.ListRequest) *tuttiv1.Summary {
	s.t.Helper()
	number := s.Number(id)
	for _, job := range ask[*tuttiv1.ListResponse](s, groups[core.GroupOf(number)], request).Jobs {
		if job.Id == number {
			return job
		}
	}
	s.t.Fatalf("%s is not listed", id)
	return nil
}

// wantListedStart allows for the seconds of arming and grace. It wants no start at all for 0.
func (s *stage) wantListedStart(id string, request *tuttiv1.ListRequest, want float64) {
	s.t.Helper()
	job := s.listed(id, request)
	if want == 0 && job.Start != 0 || want != 0 && math.Abs(job.Start-s.Zero().Seconds()-want) > minute {
		s.t.Errorf("at %.0f, {%v} lists %s at %.0f (%s), want %.0f", s.Now(), request, id, job.Start-s.Zero().Seconds(), job.Reason, want)
	}
}

func TestAListingFollowsAWorkflowThatIsOvertaken(t *testing.T) {
	s := replicated(t)
	w, urgent := job("w", "wendy", hour, on("a", 8), on("b", 8)), job("urgent", "ursula", 10*hour, on("a", 8))
	w.Begin, urgent.Priority = new(2*hour), 5
	s.send(0, w)
	s.RunUntil(1)
	s.wantListedStart("w", &tuttiv1.ListRequest{}, 2*hour)
	s.send(2, urgent)
	s.RunUntil(3)
	for _, request := range []*tuttiv1.ListRequest{{}, {User: "wendy"}, {Ids: []uint64{s.Number("w")}}} {
		s.wantListedStart("w", request, 10*hour)
	}
	s.wantListedStart("w", &tuttiv1.ListRequest{SkipEstimates: true}, 0)

	// A new leader has only the row, with the start that the submitter was told.
	s.Inject(fault(trace.Kill, parent, trace.Leader, 5))
	s.RunUntil(10)
	s.wantListedStart("w", &tuttiv1.ListRequest{}, 10*hour)
	s.send(11, &trace.Line{Cancel: "urgent"})
	s.RunUntil(12)
	s.wantListedStart("w", &tuttiv1.ListRequest{}, 2*hour)
}

func TestEveryWorkflowOfALongListingHasItsOwnStart(t *testing.T) {
	const count = 2500
	backlog := []*trace.Line{job("first", "fred", 10*hour, on("a", 8))}
	for i := range count {
		backlog = append(backlog, job(fmt.Sprint("w", i), "wendy", hour, on("a", 8), on("b", 1)))
	}
	for _, line := range backlog {
		line.At = -1
	}
	s := newStage(t, 8, sim.Options{}, backlog...)
	s.RunUntil(10)
	jobs := ask[*tuttiv1.ListResponse](s, parent, &tuttiv1.ListRequest{}).Jobs
	for i := 1; i < count; i++ {
		if gap := jobs[i].Start - jobs[i-1].Start; gap < hour || gap > hour+minute {
			t.Fatalf("%v follows %v", jobs[i], jobs[i-1])
		}
	}
}

// A long queue is not planned afresh for every answer.
func TestALongQueuesListingShowsAtOnceWhatWasDoneToAJobOrTheNodes(t *testing.T) {
	const count = 1200
	var backlog []*trace.Line
	for i := range count {
		backlog = append(backlog, job(fmt.Sprint("j", i), "jo", hour-6, on("a", 8)))
		backlog[i].At = -1
	}
	s := newStage(t, 8, sim.Options{}, backlog...)
	last, all := fmt.Sprint("j", count-1), &tuttiv1.ListRequest{}
	s.RunUntil(10)
	s.wantListedStart(last, all, (count-1)*hour)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: s.Number(last), Priority: new(int32(1))})
	s.wantListedStart(last, all, hour)
	s.wantListedStart("j1", all, 2*hour)

	window := &tuttiv1.Window{Name: "power", From: s.Zero().Seconds() + 1.5*hour, Until: s.Zero().Seconds() + 5*hour}
	ask[*tuttiv1.MaintainResponse](s, "a", &tuttiv1.MaintainRequest{Window: window})
	s.wantListedStart(last, all, 5*hour)
	ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: "a1"})
	ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: s.Number("j0")})
	s.RunUntil(10.1)
	s.wantListedStart(last, all, 0)
}

func TestAPromiseSaysWhatSetsItsStart(t *testing.T) {
	urgent := job("urgent", "ursula", 50, on("b", 8))
	urgent.Priority = 1
	for want, before := range map[string][]*trace.Line{
		"b sets T: it needs 8 nodes there, and running jobs may keep too many until then": {
			job("x", "xi", 50, on("a", 8)), job("y", "yi", 100, on("b", 1)),
		},
		"b sets T: it needs 8 nodes there, and jobs that rank ahead or are already promised come first": {
			job("x", "xi", 100, on("a", 8)), job("y", "yi", 80, on("b", 8)), urgent,
		},
		"its begin time sets T": nil,
	} {
		t.Run(want, func(t *testing.T) {
			s := replicated(t)
			for i, line := range before {
				s.send(float64(i), line)
			}
			w := job("w", "wendy", hour, on("a", 8), on("b", 8))
			w.Begin = new(40.0)
			s.send(5, w)
			s.RunUntil(6)
			s.Inject(fault(trace.Kill, parent, trace.Leader, 5))
			s.RunUntil(10)
			if job := s.get("w").Summary; job.State != tuttiv1.State_STATE_PROMISED || job.Reason != want {
				t.Errorf("got %v", job)
			}
		})
	}
}

// The start gains too little to move when b comes free.
func TestAPromiseDoesNotBlameAClusterThatHasBecomeIdle(t *testing.T) {
	for want, fixed := range map[string]bool{"a sets T: ": false, "b set T, which is fixed": true} {
		t.Run(want, func(t *testing.T) {
			s := newStage(t, 8, sim.Options{})
			s.send(0, job("x", "xi", 980, on("a", 8)))
			s.send(0, job("y", "yi", 1000, on("b", 8)))
			w := job("w", "wendy", hour, on("a", 8), on("b", 8))
			w.FixedStart = fixed
			s.send(1, w)
			s.send(5, &trace.Line{Cancel: "y"})
			if reason := s.wantAt(10, "w", tuttiv1.State_STATE_PROMISED).Reason; !strings.HasPrefix(reason, want) {
				t.Errorf("the reason is %q", reason)
			}
		})
	}
}

func TestAFarBeginTimeIsPutDownToNoCluster(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, from(day, job("w", "wendy", hour, on("a", 8), on("b", 8))))
	for _, at := range []float64{0.01, minute} {
		if reason := s.wantAt(at, "w", waiting).Reason; reason != "its begin time has not come" {
			t.Errorf("at %v the reason is %q", at, reason)
		}
	}
}

func TestAPartialListingKeepsTheWorkflowsOfHealthyClusters(t *testing.T) {
	s := replicated(t)
	s.send(0, job("healthy", "hal", hour, on("a", 1), on("c", 1)))
	s.send(0, job("cut", "cat", hour, on("a", 1), on("b", 1)))
	s.RunUntil(5)
	s.Inject(fault(trace.Kill, "b", trace.AllReplicas, 60))
	s.RunUntil(10)
	partial := &tuttiv1.ListRequest{Partial: true}
	healthy, cut := s.listed("healthy", partial), s.listed("cut", partial)
	if healthy.State != tuttiv1.State_STATE_RUNNING || cut.State != tuttiv1.State_STATE_UNKNOWN || !strings.Contains(cut.Reason, "cluster b") {
		t.Errorf("listed %v and %v", healthy, cut)
	}
}
