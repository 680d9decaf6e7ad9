package scenarios

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/apitest"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// changeAll makes a change through the Go client, as the commands do. Its calls reach the schedulers half a second
// apart, that of the first job first. before, unless it is nil, sees each and may fail it.
func (s *stage) changeAll(request *tuttiv1.ChangeRequest, before func(group int, _ *tuttiv1.ChangeRequest) error, names ...string) client.Outcomes {
	for _, name := range names {
		request.Ids = append(request.Ids, s.Number(name))
	}
	return s.client(core.GroupOf(request.Ids[0]), before).Change(s.t.Context(), 0, request)
}

// client returns one that can only change jobs, and that reaches the first scheduler soonest.
func (s *stage) client(first int, before func(group int, _ *tuttiv1.ChangeRequest) error) *client.Client {
	var mu sync.Mutex
	c, err := client.Open(apitest.StartVerbatim(s.t, func(call apitest.Call) (proto.Message, error) {
		switch call.Request.(type) {
		case *tuttiv1.ChangeRequest, *tuttiv1.CancelRequest, *tuttiv1.UpdateRequest:
		default:
			return nil, errSilent
		}
		if call.Group != first {
			time.Sleep(50 * time.Millisecond)
		}
		mu.Lock()
		defer mu.Unlock()
		if change, ok := call.Request.(*tuttiv1.ChangeRequest); ok && before != nil {
			if err := before(call.Group, change); err != nil {
				return nil, err
			}
		}
		defer func() { s.RunUntil(s.Now() + 0.5) }()
		return sim.Ask[proto.Message](s.Sim, call.Group, call.Request)
	}).Credential)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { c.Close() })
	return c
}

// errSilent makes the client give up at once, so that no test waits in real time.
var errSilent = connect.NewError(connect.CodeResourceExhausted, "it takes no calls")

func (s *stage) mustChange(request *tuttiv1.ChangeRequest, names ...string) {
	s.t.Helper()
	if err := s.changeAll(request, nil, names...).Err(); err != nil {
		s.t.Error(err)
	}
}

func (s *stage) setHeld(held bool, names ...string) {
	s.t.Helper()
	s.mustChange(&tuttiv1.ChangeRequest{Held: &held}, names...)
}

// Dee has used nothing, but her account has used more than Bob.
func TestAReleaseOfSeveralJobsGoesByAccounts(t *testing.T) {
	s := physicsStage(t)
	s.send(0, job("used-ann", "ann", 100, on("a", 1)))
	s.send(0, job("used-bob", "bob", 1, on("a", 1)))
	for i, user := range []string{"dee", "bob"} {
		line := job(user, user, 20, on("a", 2))
		line.Held = new(true)
		s.send(float64(1+i), line)
	}
	s.RunUntil(110)
	s.setHeld(false, "dee", "bob")
	s.wantAt(115, "bob", running)
}

// The wide job keeps the narrow one off an idle node with a GPU, and is planned to start after it.
func TestAHoldOfSeveralJobsStartsNoneThatFitsTwoKindsOfNode(t *testing.T) {
	t.Parallel()
	const nodes = "[[cluster.nodes]]\ncpus = 1\nmemory = '1G'\n"
	config, err := site.Parse("stage.toml", []byte("name = 'stage'\n[[cluster]]\nname = 'a'\n"+nodes+"names = 'a1'\n"+nodes+"names = 'g[1-2]'\ngpus = 1\n"))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{})
	s.send(0, job("plain", "zed", 500, on("a", 1)))
	s.send(0, job("gpu", "zed", 1000, trace.Piece{Cluster: "a", Nodes: 1, GPUs: 1}))
	s.send(1, job("wide", "bob", hour, trace.Piece{Cluster: "a", Nodes: 2, GPUs: 1}))
	s.send(2, job("narrow", "ann", hour, on("a", 1)))
	s.wantAt(10, "narrow", pending)
	s.setHeld(true, "wide", "narrow")
	s.wantAt(20, "narrow", pending)
}

func held(line *trace.Line) *trace.Line {
	line.Held = new(true)
	return line
}

// entangled has a job that fills a, a workflow that waits for its nodes, and a job on b that waits for its end.
func entangled(t *testing.T) *stage {
	s := replicated(t)
	s.send(0, job("first", "ann", hour, on("a", 8)))
	s.send(1, job("flow", "ann", 60, on("a", 8), on("b", 1)))
	heir := job("heir", "ann", 60, on("b", 1))
	heir.AfterAny = []string{"first"}
	s.send(2, heir)
	s.RunUntil(5)
	return s
}

func TestACancelOnOneSchedulerStartsNothingThatItNamesOnAnother(t *testing.T) {
	s := entangled(t)
	s.mustChange(&tuttiv1.ChangeRequest{Cancel: true}, "first", "flow", "heir")
	for _, name := range []string{"flow", "heir"} {
		s.wantCancelledUnstarted(name)
	}
}

func (s *stage) wantCancelledUnstarted(name string) {
	s.t.Helper()
	if got := s.get(name).Summary; got.State != tuttiv1.State_STATE_CANCELLED || got.Start != 0 {
		s.t.Errorf("%s is %v", name, got)
	}
}

func TestADependentThatMissesTheSecondRoundIsCancelledHoweverLateItHears(t *testing.T) {
	for _, cutFor := range []float64{1, 100} {
		t.Run(fmt.Sprint(cutFor), func(t *testing.T) {
			s := entangled(t)
			s.Inject(fault(trace.Kill, parent, trace.AllReplicas, cutFor))
			s.changeAll(&tuttiv1.ChangeRequest{Cancel: true}, func(group int, request *tuttiv1.ChangeRequest) error {
				return map[bool]error{true: errSilent}[group == 2 && request.Step == 0]
			}, "first", "heir")
			s.send(60, fault(trace.Kill, "b", trace.Leader, 5))
			s.RunUntil(130)
			s.wantCancelledUnstarted("heir")
		})
	}
}

func TestAFirstRoundThatIsNotFollowedUpLeavesNothingHeld(t *testing.T) {
	for name, request := range map[string]*tuttiv1.ChangeRequest{"cancel": {Cancel: true}, "hold": {Held: new(true)}, "release": {Held: new(false)}} {
		t.Run(name, func(t *testing.T) {
			s := replicated(t)
			s.send(0, job("first", "zed", 8, on("a", 8)))
			s.send(1, job("job", "ann", hour, on("a", 4)))
			flow := job("flow", "ann", hour, on("a", 4), on("b", 4))
			flow.AfterOK = []string{"first"}
			s.send(2, flow)
			s.RunUntil(5)
			request.Key, request.Step = "k", tuttiv1.ChangeRequest_STEP_PREPARE
			for _, id := range []uint64{s.Number("job"), s.Number("flow")} {
				request.Ids = []uint64{id}
				ask[*tuttiv1.ChangeResponse](s, groups[core.GroupOf(id)], request)
			}
			s.send(10, fault(trace.Kill, "a", trace.Leader, 5))
			s.wantAt(15, "job", pending)
			s.wantAt(16, "flow", tuttiv1.State_STATE_WAITING)
			s.wantAt(30, "job", running)
			s.wantAt(31, "flow", running)
		})
	}
}

func TestAReleaseOnSeveralSchedulersStartsTheHighest(t *testing.T) {
	for _, names := range [][]string{{"job", "flow"}, {"flow", "job"}} {
		t.Run(names[1], func(t *testing.T) {
			s, priority := replicated(t), map[string]int32{names[1]: 5}
			s.send(0, held(ranked(priority["job"], job("job", "ann", hour, on("a", 8)))))
			s.send(0, held(ranked(priority["flow"], job("flow", "ann", hour, on("a", 8), on("b", 8)))))
			s.RunUntil(5)
			s.setHeld(false, names...)
			s.wantAt(15, names[1], running)
		})
	}
}

// The two promised workflows are many slices apart. A cluster that saw one go alone would give its nodes to the short job.
func TestAClusterSeesACancelOfManyWorkflowsAsOne(t *testing.T) {
	s := replicated(t)
	between := held(job("between", "ann", hour, on("b", 1), on("c", 1)))
	between.Tasks = 10_000
	left, right := job("left", "ann", day, on("a", 4), on("b", 1)), job("right", "ann", day, on("a", 4), on("b", 1))
	left.Begin, right.Begin = new(60.0), new(60.0)
	s.send(0, left)
	s.send(1, between)
	s.send(3, right)
	s.send(5, job("wide", "bob", hour, on("a", 8)))
	s.send(6, job("short", "bob", hour, on("a", 4)))
	s.RunUntil(10)
	s.mustChange(&tuttiv1.ChangeRequest{Cancel: true}, "left", "between", "right")
	s.wantAt(20, "wide", running)
}

func TestACallForEachJobInAnOrderStartsNoneThatItCancels(t *testing.T) {
	s := entangled(t)
	c, ids := s.client(1, nil), []uint64{s.Number("first"), s.Number("flow"), s.Number("heir")}
	if jobs, err := client.ChangeInOrder(t.Context(), 0, c.Cancel, c.CancelOrder(t.Context(), 0, ids, nil)); len(jobs) != 3 || err != nil {
		t.Errorf("it changed %v: %v", jobs, err)
	}
	s.wantCancelledUnstarted("flow")
	s.wantCancelledUnstarted("heir")
}

func TestACallForEachJobInAnOrderStartsTheHighestThatItReleases(t *testing.T) {
	s := replicated(t)
	s.send(0, held(job("job", "ann", hour, on("a", 8))))
	s.send(0, held(ranked(5, job("flow", "ann", hour, on("a", 8), on("b", 8)))))
	s.RunUntil(5)
	c, ids := s.client(1, nil), []uint64{s.Number("job"), s.Number("flow")}
	release := func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
		return c.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
	}
	if _, err := client.ChangeInOrder(t.Context(), 0, release, c.ReleaseOrder(t.Context(), 0, ids, nil)); err != nil {
		t.Error(err)
	}
	s.wantAt(15, "flow", running)
}
