package parent

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

func wantError(t *testing.T, answer *coretest.Answer, code connect.Code, text string) {
	t.Helper()
	if answer.Err == nil || connect.CodeOf(answer.Err) != code || !strings.Contains(answer.Err.Error(), text) {
		t.Fatalf("got %v, want %v %q", answer.Err, code, text)
	}
}

// waiting submits the first workflow, whose turn on b is at 500 s.
func waiting(t *testing.T, s *tuttiv1.JobSpec) *rig {
	r := newRig(t)
	r.submit(s)
	r.expect("a ask, b ask")
	r.quote(a, first, room(0, 10))
	r.quote(b, first, &wire.Quote{Estimate: at(500), Reason: "busy"})
	r.expect("a decline")
	return r
}

func TestAKeyMakesOneWorkflowForEachUser(t *testing.T) {
	keyed := func() *tuttiv1.JobSpec {
		s := spec("a", "b")
		s.Key = "k"
		return s
	}
	r := waiting(t, keyed())
	r.failOver()
	r.until(5)
	id := func(user string) uint64 {
		return response[*tuttiv1.SubmitResponse](t, r.call(user, &tuttiv1.SubmitRequest{Spec: keyed()})).Job.Id
	}
	live := id("ann")
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	if finished, other := id("ann"), id("bob"); live != first || finished != first || other != 2*first {
		t.Errorf("ids = %d, %d, %d", live, finished, other)
	}
}

func TestBadSubmissionSavesNothing(t *testing.T) {
	r := newRig(t)
	wantError(t, r.submit(spec("a", "nowhere")), connect.CodeInvalidArgument, "nowhere")
	if len(r.env.Rows) != 0 {
		t.Errorf("rows = %v", r.env.Rows)
	}
}

func TestALostClusterAffectsOnlyItsOwnWorkflows(t *testing.T) {
	r := newRig(t)
	r.cut(b)
	job := response[*tuttiv1.SubmitResponse](t, r.submit(spec("a", "b"))).Job
	r.wantSummary(job, tuttiv1.State_STATE_WAITING, "cluster b is out of reach")
	r.call("bob", &tuttiv1.SubmitRequest{Spec: spec("a", "c")})
	r.expect("a ask, c ask")
	wantError(t, r.call("ann", &tuttiv1.GetRequest{Id: first}), connect.CodeUnavailable, "cluster b")
	wantError(t, r.call("ann", &tuttiv1.ListRequest{}), connect.CodeUnavailable, "cluster b")
	wantError(t, r.call("ann", &tuttiv1.PlanRequest{Spec: spec("b", "c")}), connect.CodeUnavailable, "cluster b")
	listing := r.call("bob", &tuttiv1.ListRequest{User: "bob"})
	r.expect("a estimates, c estimates")
	r.estimate(a)
	r.estimate(c)
	if jobs := response[*tuttiv1.ListResponse](t, listing).Jobs; len(jobs) != 1 {
		t.Errorf("bob's jobs = %v", jobs)
	}
	if status := response[*tuttiv1.StatusResponse](t, r.call("bob", &tuttiv1.StatusRequest{})); status.Queued != 2 || len(status.Warnings) != 1 {
		t.Errorf("status = %v", status)
	}
	r.open(b)
	r.expect("b watch, a ask, b ask")
}

func TestNewLeaderGivesItsSessionsAMoment(t *testing.T) {
	r := promised(t)
	r.failOver()
	get := r.call("ann", &tuttiv1.GetRequest{Id: first})
	plan := r.call("ann", &tuttiv1.PlanRequest{Spec: spec("a", "c")})
	r.open(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.open(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.wantSummary(response[*tuttiv1.GetResponse](t, get).Job.Summary, tuttiv1.State_STATE_PROMISED, "")
	r.until(openingTime.Seconds())
	wantError(t, plan, connect.CodeUnavailable, "cluster c")
}

func TestASubmissionRidesOutAChangeOfTheChildsLeader(t *testing.T) {
	r := newRig(t)
	answer := r.submit(spec("a", "b"))
	r.until(1)
	r.Disconnected(core.Peer{Group: b})
	r.Connected(core.Peer{Group: b})
	r.until(1.1)
	r.open(b)
	r.expect("a ask, b ask, a decline, b watch, a ask, b ask")
	if answer.Done {
		t.Errorf("answered %v, just before the link opened", answer.Response)
	}
}

func TestGetRefreshesTheEstimateOnceForAllWhoAsk(t *testing.T) {
	r := waiting(t, spec("a", "b"))
	answers := []*coretest.Answer{r.call("ann", &tuttiv1.GetRequest{Id: first}), r.call("bob", &tuttiv1.GetRequest{Id: first})}
	r.expect("a ask dry, b ask dry")
	r.quote(a, first, &wire.Quote{Estimate: at(900), Reason: "overtaken"})
	r.quote(b, first, room(0, 10))
	r.expect("")
	for _, answer := range answers {
		if job := response[*tuttiv1.GetResponse](t, answer).Job.Summary; job.Start != zero.Seconds()+900 || job.Reason != "a: overtaken" {
			t.Errorf("job = %v", job)
		}
	}
}

// estimate answers the last slice of an inquiry.
func (r *rig) estimate(group int, quotes ...*wire.Quote) {
	r.hear(group, &wire.ToParent{Body: &wire.ToParent_Estimates{Estimates: &wire.Estimates{Id: r.agreeing.lastPoll, Quotes: quotes}}})
}

func TestListShowsOnlyTheEstimatesThatItAskedFor(t *testing.T) {
	r := waiting(t, spec("a", "b"))
	r.until(600)
	list := func(answering ...int) *tuttiv1.Summary {
		answer := r.call("ann", &tuttiv1.ListRequest{})
		r.expect("a estimates, b estimates")
		for _, group := range answering {
			r.estimate(group, &wire.Quote{Job: first, Estimate: at(700 * float64(group)), Reason: "overtaken"})
		}
		r.until(since(int64(r.env.Time)) + 3)
		return response[*tuttiv1.ListResponse](t, answer).Jobs[0]
	}
	if job := list(a, b); job.Start != zero.Seconds()+1400 || job.Reason != "b: overtaken" {
		t.Errorf("job = %v", job)
	}
	if job := list(a); job.Start != 0 || job.State != tuttiv1.State_STATE_WAITING {
		t.Errorf("with no word from b, job = %v", job)
	}
}

func TestListDoesNotWaitForASessionThatHasEnded(t *testing.T) {
	r := waiting(t, spec("a", "b"))
	answer := r.call("ann", &tuttiv1.ListRequest{})
	r.estimate(a, &wire.Quote{Job: first, Estimate: at(700)})
	r.cut(b)
	r.until(since(int64(r.env.Time)) + 0.05)
	if job := response[*tuttiv1.ListResponse](t, answer).Jobs[0]; job.Start != 0 {
		t.Errorf("job = %v", job)
	}
}

func TestPlanSavesNothing(t *testing.T) {
	r := newRig(t)
	answer := r.call("ann", &tuttiv1.PlanRequest{Spec: spec("a", "b")})
	r.expect("a ask dry, b ask dry")
	r.quote(a, 0, room(0, 10, 5, 0, 30, 10))
	r.quote(b, 0, room(10, 10))
	r.expect("")
	if plan := response[*tuttiv1.PlanResponse](t, answer); plan.Start != zero.Seconds()+30 || !plan.Promisable || len(r.env.Rows) != 0 {
		t.Errorf("plan = %v, rows = %v", plan, r.env.Rows)
	}
}

func TestAPlanOutlivesAClustersLeader(t *testing.T) {
	r := newRig(t)
	answer := r.call("ann", &tuttiv1.PlanRequest{Spec: spec("a", "b")})
	r.expect("a ask dry, b ask dry")
	r.quote(a, 0, room(0, 10))
	for _, group := range []int{a, b} {
		r.cut(group)
		r.open(group)
	}
	r.expect("b ask dry")
	r.quote(b, 0, room(10, 10))
	if plan := response[*tuttiv1.PlanResponse](t, answer); plan.Start != zero.Seconds()+10 {
		t.Errorf("plan = %v", plan)
	}
}

func TestADependencyIsAskedAboutUntilItsLinkOpens(t *testing.T) {
	r := newRig(t)
	r.cut(a)
	s := spec("b", "c")
	s.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: first + a}}
	answer := r.submit(s)
	r.until(0.3)
	r.env.Drain()
	r.open(a)
	r.until(0.45)
	for _, sent := range r.env.Drain() {
		if probe := sent.Message.GetToChild().GetJobNews().GetProbe(); probe != nil {
			probe.Answered, probe.Last = true, probe.Job
			r.hear(a, &wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: &wire.JobNews{Probe: probe}}})
		}
	}
	response[*tuttiv1.SubmitResponse](t, answer)
}

func TestOthersCanNeitherCancelNorReadScripts(t *testing.T) {
	s := spec("a", "b")
	s.Pieces[0].Script = &tuttiv1.Script{Text: "secret", Dir: "/"}
	r := waiting(t, s)
	wantError(t, r.call("bob", &tuttiv1.CancelRequest{Id: first}), connect.CodePermissionDenied, "")
	for range 2 {
		seen := response[*tuttiv1.GetResponse](t, r.call("bob", &tuttiv1.GetRequest{Id: first, SkipEstimates: true}))
		if strings.Contains(seen.String(), "secret") || !strings.Contains(r.job().String(), "secret") {
			t.Errorf("bob sees %v", seen)
		}
		r.call("admin", &tuttiv1.CancelRequest{Id: first})
	}
	r.expect("a withdraw, b withdraw")
}

func TestCancelDuringARoundAnswersTheSubmitter(t *testing.T) {
	r := newRig(t)
	answer := r.holding(spec("a", "b"))
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	r.expect("a abort 1.1, b abort 1.1, a release 1 cancelled, b release 1 cancelled, a withdraw, b withdraw")
	r.wantSummary(response[*tuttiv1.SubmitResponse](t, answer).Job, tuttiv1.State_STATE_CANCELLED, "by ann")
}

func TestCancelIsFinalAndReachesAClusterThatReturns(t *testing.T) {
	r := started(t)
	r.cut(b)
	response[*tuttiv1.CancelResponse](t, r.call("ann", &tuttiv1.CancelRequest{Id: first}))
	r.expect("a release 1 cancelled")
	r.failOver()
	r.open(b, running(b, core.LeaseStep))
	r.expect("b release 1 cancelled")
	r.report(b, over(b, wire.Outcome_OUTCOME_COMPLETED, 110))
	r.expect("b forget 1")
	r.wantState(tuttiv1.State_STATE_CANCELLED, "")
	if runs := r.job().Runs; runs[1].Ended != zero.Seconds()+110 {
		t.Errorf("runs = %v", runs)
	}
}

func TestHistoryIsBounded(t *testing.T) {
	r := promised(t)
	for i := range 2 * maxHistory {
		r.note(r.live[first], 0, "event %d", i)
	}
	if h := r.job().History; len(h) != maxHistory || h[0].Text != "submitted" || h[maxHistory-1].Text != "event 127" {
		t.Errorf("history = %v", h)
	}
}

// BenchmarkFailover loads 25,000 waiting workflows and opens their links.
func BenchmarkFailover(bench *testing.B) {
	r := newRig(bench)
	r.cut(a)
	for range 25_000 {
		r.submit(spec("a", "b"))
	}
	for bench.Loop() {
		r.failOver()
		r.open(a)
		r.open(b)
	}
}

func TestARetryIsRefusedWhileAClusterThatMayHaveStartedIsOutOfReach(t *testing.T) {
	r := newRig(t)
	s := spec("a", "b")
	s.Key = "k"
	r.decided(s)
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.cut(b)
	if answer := r.submit(s); connect.CodeOf(answer.Err) != connect.CodeUnavailable {
		t.Errorf("answer = %v, %v", answer.Response, answer.Err)
	}
}

func TestCancelWithdrawsAPartThatAnAskBroughtBack(t *testing.T) {
	r := promised(t)
	r.nudge(a, 1)
	r.nudge(b, 1)
	r.expect("a ask, b ask")
	// b had given up its hold, so the ask queues the part again.
	ended := &wire.ToParent{Body: &wire.ToParent_Report{Report: reportIn(wire.Phase_PHASE_ENDED)}}
	r.Receive(core.Peer{Group: b}, &wire.Message{Body: &wire.Message_ToParent{ToParent: ended}})
	r.call("admin", &tuttiv1.CancelRequest{Id: first})
	r.expect("a decline, b decline, a release 1 cancelled, b forget 1, b withdraw")
}

func TestAWorkflowSaysWhichEndedPieceItWaitsFor(t *testing.T) {
	r := started(t)
	r.report(a, over(a, wire.Outcome_OUTCOME_COMPLETED, 101))
	lingering := running(b, core.LeaseStep)
	lingering.Pieces[0].Outcome = wire.Outcome_OUTCOME_COMPLETED
	r.report(b, lingering)
	r.wantState(tuttiv1.State_STATE_RUNNING, "piece 1 has ended, but b has not heard from all of its nodes")
}

func TestAJobOfAnotherSchedulerIsNotCalledMissing(t *testing.T) {
	r := newRig(t)
	wantError(t, r.call("admin", &tuttiv1.GetRequest{Id: 1001}), connect.CodeInvalidArgument, `the scheduler "a"`)
	wantError(t, r.call("admin", &tuttiv1.CancelRequest{Id: 1001}), connect.CodeInvalidArgument, `the scheduler "a"`)
	wantError(t, r.call("admin", &tuttiv1.GetRequest{Id: 1999}), connect.CodeNotFound, "no job 1999")
}

func TestAKeyIsRefusedForOtherArguments(t *testing.T) {
	r := newRig(t)
	for _, argument := range []string{"monday", "tuesday"} {
		s := spec("a", "b")
		s.Key, s.Held, s.Pieces[0].Script = "k", true, &tuttiv1.Script{Text: "true", Args: []string{argument}}
		if err := r.submit(s).Err; (err == nil) != (argument == "monday") {
			t.Errorf("%s gave %v", argument, err)
		}
	}
}

func TestAKeyIsRefusedForOtherKindsOfNode(t *testing.T) {
	r := newRig(t)
	plain, choosy := spec("a", "b"), spec("a", "b")
	plain.Key, choosy.Key, choosy.Pieces[1].Cpus = "k", "k", 1
	r.submit(plain)
	wantError(t, r.submit(choosy), connect.CodeInvalidArgument, "a different job")
}

func TestNoAnswerLagsBehindAnInventory(t *testing.T) {
	r := started(t)
	r.report(a, over(a, wire.Outcome_OUTCOME_COMPLETED, 101))
	r.cut(b)
	r.Connected(core.Peer{Group: b})
	parked := r.call("admin", &tuttiv1.GetRequest{Id: first})
	inventory := &wire.Inventory{Reports: []*wire.Report{over(b, wire.Outcome_OUTCOME_COMPLETED, 101)}}
	r.Receive(core.Peer{Group: b}, &wire.Message{Body: &wire.Message_ToParent{
		ToParent: &wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: inventory}},
	}})
	sameBatch := r.call("admin", &tuttiv1.GetRequest{Id: first})
	for _, answer := range []*coretest.Answer{parked, sameBatch} {
		r.wantSummary(response[*tuttiv1.GetResponse](t, answer).Job.Summary, tuttiv1.State_STATE_COMPLETED, "")
	}
}

func TestAStartThatNobodyHasConfirmedIsNotShownAsPromised(t *testing.T) {
	r := going(t)
	r.report(a, running(a, core.LeaseStep))
	r.until(104.1)
	for _, s := range []*tuttiv1.Summary{r.job().Summary, response[*tuttiv1.ListResponse](t, r.call("admin", &tuttiv1.ListRequest{})).Jobs[0]} {
		if s.State != tuttiv1.State_STATE_UNKNOWN || s.Silence.GetSince() != core.Time(at(100)).Seconds() {
			t.Errorf("it is %v", s)
		}
	}
	r.report(b, running(b, core.LeaseStep))
	r.wantState(tuttiv1.State_STATE_RUNNING, "")
}

func TestAPlanOfWhatAClusterCanNeverRunIsRefused(t *testing.T) {
	r := newRig(t)
	answer := r.call("ann", &tuttiv1.PlanRequest{Spec: spec("a", "b")})
	r.expect("a ask dry, b ask dry")
	r.quote(a, 0, room(0, 10))
	r.quote(b, 0, &wire.Quote{Refused: true, Reason: "too wide"})
	wantError(t, answer, connect.CodeInvalidArgument, "b: too wide")
}
