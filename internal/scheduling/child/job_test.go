package child

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

func TestBackfillDelaysNoHigherJob(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 12, 100, 100))
	wide := r.submit(spec("u", 16, 100, 100))
	long := r.submit(spec("u", 4, 101, 50))
	short := r.submit(spec("u", 4, 90, 90))
	r.want(wide, "pending", 105)
	r.want(long, "pending", 210)
	r.want(short, "running", 0)
	r.until(300)
	r.want(wide, "completed", 100)
	r.want(long, "completed", 200)
}

func TestAnOvertakenJobShowsItsNewEstimate(t *testing.T) {
	r := newRig(t)
	r.submit(spec("busy", 16, 100, 100))
	overtaken := r.submit(spec("busy", 16, 100, 100))
	r.want(overtaken, "pending", 105)
	r.want(r.submit(spec("new", 16, 50, 50)), "pending", 105)
	r.want(overtaken, "pending", 160)
	planned := call[*tuttiv1.PlanResponse](r, &tuttiv1.PlanRequest{Spec: spec("busy", 1, 10, 10)})
	if planned.Start != zero.Seconds()+265 || r.planner.Tree.Len() != 2 {
		t.Errorf("plan = %v, with %d queued", planned, r.planner.Tree.Len())
	}
}

func TestANewLeaderCarriesOn(t *testing.T) {
	r := newRig(t)
	keyed := spec("busy", 16, 100, 40)
	keyed.Key = "once"
	first := r.submit(keyed)
	r.until(50)
	running := r.submit(spec("other", 16, 100, 10))
	second, fresh := r.submit(spec("busy", 16, 100, 100)), r.submit(spec("fresh", 16, 100, 100))

	r.agent.Disconnected(parent)
	r.lead(r.site)
	if again := r.submit(keyed); again != first {
		t.Errorf("a retry made job %d beside %d", again, first)
	}
	other := spec("busy", 2, 100, 40)
	other.Key = "once"
	if answer := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: other}); answer.Err == nil {
		t.Errorf("a different job with a used key got %v", answer.Response)
	}
	r.want(running, "running", 50)
	r.until(70)
	r.want(fresh, "running", 60)
	r.want(second, "pending", 165)
}

func TestAMissingAgentCostsANewLeadersAnswersOnlyTheirEstimates(t *testing.T) {
	r := newRig(t)
	r.submit(spec("busy", 16, 100, 100))
	queued := r.submit(spec("busy", 16, 100, 100))
	r.leadAlone(r.site)
	answer := coretest.Call(r.Child, "admin", &tuttiv1.GetRequest{Id: queued})
	if r.until(0.1); answer.Done {
		t.Fatalf("the agent had no time to report before %v", answer.Response)
	}
	if r.until(0.5); !answer.Done || answer.Err != nil {
		t.Fatalf("done %v, error %v", answer.Done, answer.Err)
	}
	if got := answer.Response.(*tuttiv1.GetResponse).Job.Summary; got.State != tuttiv1.State_STATE_PENDING || got.Start != 0 || got.Reason != "queued" {
		t.Errorf("the answer is %v", got)
	}
}

func TestAJobThatLosesANodeIsRequeued(t *testing.T) {
	r := newRig(t)
	id := r.submit(spec("u", 16, 100, 100))
	r.until(10)
	r.agent.SetDown([]string{"a03"}, true)
	r.until(20)
	if job := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job; job.Attempt != 2 || job.Summary.Reason != "too many nodes are down to find 16" {
		t.Errorf("job = %v", job)
	}
	r.agent.SetDown([]string{"a03"}, false)
	r.until(200)
	r.want(id, "completed", 20)
}

func TestCancelFreesTheNodesAndTheRows(t *testing.T) {
	r := newRig(t)
	running, queued := r.submit(spec("u", 16, 100, 100)), r.submit(spec("u", 16, 100, 100))
	next := r.submit(spec("u", 16, 100, 200))
	r.until(10)
	call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: queued})
	call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: running})
	r.until(200)
	r.want(running, "cancelled", 0)
	r.want(next, "timeout", 10)
	for key := range r.host.Rows {
		if key.Table() == tableJobs {
			t.Errorf("row %q is still live", key)
		}
	}
}

func TestALongQueueAnswersBeforeItIsPlanned(t *testing.T) {
	r := newRig(t)
	r.submit(spec("busy", 16, 100, 100))
	var last uint64
	for range longQueue {
		last, _ = r.lobby.Submit(&core.Call{Admin: true, Request: &tuttiv1.SubmitRequest{Spec: spec("busy", 16, 100, 100)}})
	}
	first := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: last}).Job.Summary
	if !strings.HasPrefix(first.Reason, "about ") || first.Start < zero.Seconds()+100*longQueue {
		t.Errorf("before a forecast: %v", first)
	}
	r.want(last, "pending", 105*longQueue)

	urgent := spec("busy", 16, 100, 100)
	urgent.Priority = 1
	r.want(r.submit(urgent), "pending", 105)
}

// A tickingEnv's clock moves between any two readings, as a real one does.
type tickingEnv struct{ *coretest.Env }

func (e tickingEnv) Now() core.Time {
	e.Time++
	return e.Time
}

func TestAPlanOnAnIdleClusterSaysThatThereIsRoom(t *testing.T) {
	r := newRig(t)
	r.env = tickingEnv{r.host}
	if planned := call[*tuttiv1.PlanResponse](r, &tuttiv1.PlanRequest{Spec: spec("u", 2, 10, 10)}); planned.Reason != "there is room now" {
		t.Errorf("plan = %v", planned)
	}
}

func TestARunningJobNamesItsSilentNodes(t *testing.T) {
	r := newRig(t)
	id := r.submit(spec("u", 3, 100, 100))
	r.Disconnected(agentPeer)
	want := func(state tuttiv1.State, nodes string) {
		t.Helper()
		shown := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job.Summary
		for _, s := range []*tuttiv1.Summary{shown, call[*tuttiv1.ListResponse](r, &tuttiv1.ListRequest{}).Jobs[0]} {
			if s.State != state || s.Silence.GetNodes() != nodes || !strings.Contains(s.Reason, nodes) {
				t.Errorf("it is %v, want %v", s, state)
			}
		}
	}
	r.until(4.7)
	want(tuttiv1.State_STATE_RUNNING, "")
	r.until(4.8)
	want(tuttiv1.State_STATE_UNKNOWN, "a[01-03]")
	r.fleet.Kill(r.jobs.get(id).runID(), wire.Outcome_OUTCOME_COMPLETED)
	want(tuttiv1.State_STATE_UNKNOWN, "a[01-03]")
}

// orderUnheard submits a job whose start order never reaches the agent, and asks about it.
func (r *rig) orderUnheard() (uint64, *coretest.Answer) {
	r.Helper()
	submitted := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: spec("u", 1, 100, 100)})
	r.host.Settle(r.Child)
	r.host.Drain()
	id := submitted.Response.(*tuttiv1.SubmitResponse).Job.Id
	asked := coretest.Call(r.Child, "admin", &tuttiv1.GetRequest{Id: id})
	if r.host.Settle(r.Child); asked.Done {
		r.Fatalf("before the agent had heard of it, the job was %v", asked.Response)
	}
	return id, asked
}

func TestAJobThatNeverRunsIsNotShownRunning(t *testing.T) {
	r := newRig(t)
	id, asked := r.orderUnheard()
	call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: id})
	r.until(launchPatience.Seconds())
	if got, _ := asked.Response.(*tuttiv1.GetResponse); got.GetJob().GetSummary().GetState() != tuttiv1.State_STATE_CANCELLED {
		t.Errorf("got %v, %v", got, asked.Err)
	}
}

func TestAnUnconfirmedStartIsSoonShownAsUnknown(t *testing.T) {
	r := newRig(t)
	_, asked := r.orderUnheard()
	listed := coretest.Call(r.Child, "admin", &tuttiv1.ListRequest{})
	if r.host.Settle(r.Child); listed.Done {
		t.Fatalf("before the agent had heard of it, the listing was %v", listed.Response)
	}
	r.until(launchPatience.Seconds())
	if got, _ := asked.Response.(*tuttiv1.GetResponse); got.GetJob().GetSummary().GetState() != tuttiv1.State_STATE_UNKNOWN {
		t.Errorf("got %v, %v", asked.Response, asked.Err)
	}
	if got, _ := listed.Response.(*tuttiv1.ListResponse); len(got.GetJobs()) != 1 || got.Jobs[0].State != tuttiv1.State_STATE_UNKNOWN || got.Jobs[0].Silence.Nodes != "a01" {
		t.Errorf("listed %v, %v", got, listed.Err)
	}
}
