package scenarios

import (
	"math"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// keeping returns a stage that keeps jobs for 20 s. It has no cluster c.
func keeping(t *testing.T, backlog ...*trace.Line) *stage {
	return keepingOn(t, []string{"a", "b"}, backlog...)
}

func keepingOn(t *testing.T, clusters []string, backlog ...*trace.Line) *stage {
	t.Parallel()
	text := "name = 'stage'\n[policy]\nkeep = '20s'\nnode_timeout = '10s'\n"
	for _, name := range clusters {
		text += "[[cluster]]\nname = '" + name + "'\nnodes_per_agent = 1\n[[cluster.nodes]]\nnames = '" + name + "[1-3]'\ncpus = 1\nmemory = '1G'\n"
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, sim.Options{Full: true}, backlog...)
}

func (s *stage) wantExpired(at float64, want bool, ids ...string) {
	s.t.Helper()
	s.RunUntil(at)
	for _, id := range ids {
		number := s.Number(id)
		group := core.GroupOf(number)
		_, err := sim.Ask[*tuttiv1.GetResponse](s.Sim, group, &tuttiv1.GetRequest{Id: number})
		listed := ask[*tuttiv1.ListResponse](s, groups[group], &tuttiv1.ListRequest{Ids: []uint64{number}})
		details := ask[*tuttiv1.DetailsResponse](s, groups[group], &tuttiv1.DetailsRequest{Ids: []uint64{number}})
		for _, gone := range []bool{err != nil, jobspec.ExpiredIn(err) != nil, listed.Expired != nil, len(listed.Jobs) == 0, details.Expired != nil, details.Jobs == nil} {
			if gone != want {
				s.t.Fatalf("at %.0f, %s gets %v, is listed as %v, and has the details %v", at, id, err, listed, details)
			}
		}
	}
}

func (s *stage) billed(group string, since, until float64) (jobs int64, nodeSeconds float64) {
	zero := s.Zero().Seconds()
	for _, line := range ask[*tuttiv1.UsageResponse](s, group, &tuttiv1.UsageRequest{Since: zero + since, Until: zero + until}).Lines {
		jobs, nodeSeconds = jobs+line.Jobs, nodeSeconds+line.NodeSeconds
	}
	return jobs, nodeSeconds
}

func TestAnExpiredJobIsStillBilledAndCanBeWaitedFor(t *testing.T) {
	good, bad := job("good", "ann", 3, on("a", 2), on("b", 1)), job("bad", "ann", 3, on("a", 1))
	bad.Exit = 1
	s := keeping(t, good, bad, gated(job("array", "ann", 1, on("b", 1)), trace.Gates{Tasks: 2}))
	s.wantExpired(20, false, "good", "bad", "array")
	s.wantExpired(35, true, "good", "bad", "array")
	if jobs, used := s.billed(parent, 0, 35); jobs != 1 || math.Abs(used-9) > 0.01 {
		t.Errorf("the bill has %d workflows and %v node-seconds", jobs, used)
	}
	_, err := sim.Ask[*tuttiv1.GetResponse](s.Sim, 1, &tuttiv1.GetRequest{Id: s.Number("bad") + core.MaxGroups})
	if connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("an id that was never given out gets %v", err)
	}
	_, err = sim.Ask[*tuttiv1.SubmitResponse](s.Sim, 1, &tuttiv1.SubmitRequest{Spec: bad.Submission(s.Zero(), s.Number)})
	if jobspec.ExpiredIn(err).GetId() != s.Number("bad") {
		t.Errorf("a repeat of an expired job's key gets %v", err)
	}
	s.send(36, gated(job("met", "ann", 1, on("b", 1)), trace.Gates{AfterOK: []string{"good", "array"}, AfterNotOK: []string{"bad"}}))
	s.send(36, gated(job("unmet", "ann", 1, on("a", 1)), trace.Gates{AfterOK: []string{"bad"}}))
	r := s.finish(45)
	r.wantCompleted("met")
	r.wantFinal("unmet", record.Cancelled)
}

func TestAJobStaysWhileAnUnfinishedOneNamesIt(t *testing.T) {
	s := keeping(t, job("flow", "ann", 1, on("a", 1), on("b", 1)), job("far", "ann", 1, on("a", 1)), gated(job("near", "ann", 1, on("b", 1)), trace.Gates{Tasks: 2}))
	named := []string{"flow", "far", "near"}
	s.send(10, gated(job("later", "bob", 1, on("b", 1)), trace.Gates{AfterOK: named, Held: new(true)}))
	s.send(12, fault(trace.Kill, "b", trace.AllReplicas, 40))
	s.wantExpired(80, false, named...)
	s.send(81, holding("later", false))
	s.wantExpired(95, true, named...)
	s.finish(96).wantCompleted("later")
}

func TestTasksStayUntilTheirArrayIsOld(t *testing.T) {
	s := keeping(t, gated(job("array", "ann", 30, on("a", 1)), trace.Gates{Tasks: 3, Throttle: 1}))
	s.wantExpired(85, false, "array")
	s.wantExpired(105, false, "array")
	s.wantExpired(120, true, "array")
	s.finish(121)
}

func TestAJobStaysUntilItsSilentMachineHasCorrectedItsCharge(t *testing.T) {
	for group, pieces := range map[string][]trace.Piece{"a": {on("a", 1)}, parent: {on("a", 1), on("b", 1)}} {
		t.Run(group, func(t *testing.T) {
			s := keeping(t, job("j", "ann", hour, pieces...))
			s.RunUntil(30)
			s.silence(trace.Isolate, s.nodeOf("j", 0), 900)
			s.send(40, &trace.Line{Cancel: "j"})
			s.send(600, fault(trace.Kill, group, trace.Leader, 5))
			s.wantExpired(920, false, "j")
			_, first := s.billed(group, 0, 920)
			s.wantExpired(945, false, "j")
			whole := s.get("j").Summary.NodeSeconds
			s.wantExpired(980, true, "j")
			_, again := s.billed(group, 0, 920)
			if jobs, late := s.billed(group, 920, 980); again != first || jobs != 0 || late < 1 || math.Abs(first+late-whole) > 1e-6 {
				t.Errorf("of %v node-seconds, the first bill had %v and has %v, and the next has %v in %d jobs", whole, first, again, late, jobs)
			}
			s.finish(981)
		})
	}
}

func TestJobsExpireAndAreBilledOnceThoughOneSchedulerIsRestored(t *testing.T) {
	s := keeping(t, job("old", "ann", 3, on("a", 1), on("b", 1)), job("named", "ann", 3, on("a", 1)))
	s.send(10, gated(job("keeper", "ann", 1, on("a", 1), on("b", 1)), trace.Gates{Held: new(true), AfterOK: []string{"named"}}))
	s.restore(parent, 15, 60, 100)
	s.send(30, job("later", "ann", 40, on("a", 1), on("b", 1)))
	s.wantExpired(50, true, "old")
	s.wantExpired(110, false, "named", "later")
	s.wantExpired(140, true, "old", "later")
	s.wantExpired(140, false, "named")
	if jobs, used := s.billed(parent, 0, 200); jobs != 2 || math.Abs(used-86) > 0.5 {
		t.Errorf("%d workflows are billed %.1f node-seconds", jobs, used)
	}
}
