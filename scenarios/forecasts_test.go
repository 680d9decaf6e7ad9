package scenarios

import (
	"fmt"
	"math"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAWaitingWorkflowHasOneForecastWhereverItIsAskedFor(t *testing.T) {
	s := replicated(t)
	for i := range 4 {
		s.send(float64(i), job(fmt.Sprint("j", i), "wendy", 2*hour, on("a", 8)))
	}
	s.send(4, job("short", "sam", 600, on("b", 8)))
	s.RunUntil(5)
	spec := &tuttiv1.JobSpec{User: "wendy", Limit: hour, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 8}, {Cluster: "b", Nodes: 8}}}
	forecasts := map[string]*tuttiv1.Forecast{"plan": ask[*tuttiv1.PlanResponse](s, parent, &tuttiv1.PlanRequest{Spec: spec}).Forecast}
	submitted := ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec}).Job
	forecasts["submission"] = submitted.Forecast
	for _, group := range []string{"a", parent} {
		s.Inject(fault(trace.Kill, group, trace.Leader, 5))
		s.RunUntil(s.Now() + 8)
		forecasts["status after "+group] = ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: submitted.Id}).Job.Summary.Forecast
		forecasts["listing after "+group] = ask[*tuttiv1.ListResponse](s, parent, &tuttiv1.ListRequest{}).Jobs[0].Forecast
	}
	// A site with no history takes jobs to use half their limits, where the reserved start is 8 h off.
	for source, f := range forecasts {
		if likely := f.GetLikely() - s.Zero().Seconds(); math.Abs(likely-4*hour) > 5*minute || f.Latest < f.Likely+2*hour {
			t.Errorf("the %s gives %.0f s: %v", source, likely, f)
		}
	}
}

func TestThePlanOfAWorkflowBehindOneJobHasABound(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, job("running", "wendy", 2*hour, on("a", 8)))
	s.send(1, job("queued", "wendy", 2*hour, on("a", 4)))
	s.RunUntil(5)
	spec := &tuttiv1.JobSpec{User: "wendy", Limit: hour, Begin: s.Zero().Seconds() + hour, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 8}, {Cluster: "b", Nodes: 8}}}
	for _, user := range []string{"wendy", "newcomer"} {
		spec.User = user
		if plan := ask[*tuttiv1.PlanResponse](s, parent, &tuttiv1.PlanRequest{Spec: spec}); plan.Forecast.Likely >= plan.Start || plan.Forecast.Latest <= plan.Forecast.Likely {
			t.Errorf("%s is told %v", user, plan)
		}
	}
}

func TestAnArrayThatIsCutShortDoesNotShortenOthersForecasts(t *testing.T) {
	for name, exit := range map[string]int32{"cancelled": 0, "failed": 1} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 64, sim.Options{})
			array := job("array", "ann", hour, on("a", 1))
			array.Tasks, array.Exit = 200, exit
			if exit == 0 {
				s.send(3, &trace.Line{Cancel: "array"})
			} else {
				array.Runtime = new(1.0)
			}
			s.send(0, array)
			for i := range 4 {
				s.send(float64(20+i), job(fmt.Sprint("j", i), "bob", hour, on("a", 64)))
			}
			s.send(25, job("w", "bob", hour, on("a", 64), on("b", 8)))
			if f := s.wantAt(26, "w", waiting).Forecast; f.GetLikely()-s.Zero().Seconds() < hour || f.Latest-s.Zero().Seconds() < 4*hour {
				t.Errorf("behind four hours of work it is likely in %.0f s, at the latest %.0f s", f.GetLikely()-s.Zero().Seconds(), f.GetLatest()-s.Zero().Seconds())
			}
		})
	}
}

// With so many runs there is no rehearsal, and a job's limit weighs heavily.
func TestAPlanOnALargeClusterAgreesWithTheSubmission(t *testing.T) {
	var backlog []*trace.Line
	for i := range 600 {
		backlog = append(backlog, job(fmt.Sprint("j", i), "wendy", 10*hour, on("a", 1)))
		backlog[i].At = -1
	}
	s := newStage(t, 200, sim.Options{}, backlog...)
	s.RunUntil(5)
	spec := &tuttiv1.JobSpec{User: "wendy", Limit: 3 * hour, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 8}, {Cluster: "b", Nodes: 8}}}
	planned := ask[*tuttiv1.PlanResponse](s, parent, &tuttiv1.PlanRequest{Spec: spec}).Forecast
	submitted := ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec}).Job.Forecast
	if math.Abs(planned.Likely-submitted.Likely) > 5*minute {
		t.Errorf("planned %v, submitted %v", planned, submitted)
	}
}
