package child

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

func maintenance(name, nodes string, from, until float64) *tuttiv1.MaintainRequest {
	return &tuttiv1.MaintainRequest{Window: &tuttiv1.Window{
		Name: name, Nodes: nodes, From: core.Time(at(from)).Seconds(), Until: core.Time(at(until)).Seconds(),
	}}
}

func (r *rig) maintain(name, nodes string, from, until float64) []uint64 {
	r.Helper()
	return call[*tuttiv1.MaintainResponse](r, maintenance(name, nodes, from, until)).Overlapping
}

func (r *rig) drain(nodes, reason string) {
	r.Helper()
	call[*tuttiv1.DrainResponse](r, &tuttiv1.DrainRequest{Nodes: nodes, Reason: reason, Resume: reason == ""})
}

func (r *rig) wantOn(id uint64, nodes string) {
	r.Helper()
	if runs := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job.Runs; len(runs) != 1 || runs[0].Nodes != nodes {
		r.Fatalf("job %d has %v, want %s", id, runs, nodes)
	}
}

func (r *rig) wantNodes(want ...string) {
	r.Helper()
	var got []string
	for _, set := range call[*tuttiv1.NodesResponse](r, &tuttiv1.NodesRequest{}).Sets {
		busy := map[bool]string{true: "busy"}[set.Busy]
		got = append(got, strings.Join(strings.Fields(fmt.Sprintln(set.Names, busy, set.Reason, set.Window)), " "))
	}
	if !slices.Equal(got, want) {
		r.Fatalf("the nodes are %q, want %q", got, want)
	}
}

func TestADrainedNodeFinishesItsJobAndTakesNoOther(t *testing.T) {
	r := newRig(t)
	first := r.submit(spec("u", 4, 100, 100))
	r.drain("a[03-06]", "fan")
	r.drain("a06", "disk")
	wide, narrow := r.submit(spec("u", 13, 100, 100)), r.submit(spec("u", 12, 100, 100))
	r.lead(r.site)
	r.wantNodes("a[01-02] busy", "a[03-04] busy fan", "a05 fan", "a06 disk", "a[07-12]", "a[13-16]")
	// The wide job keeps the other nodes for as long as the drain may be a short one.
	r.until(700)
	r.want(narrow, "pending", 855)
	r.until(900)
	r.want(first, "completed", 0)
	r.wantOn(narrow, "a[01-02,07-16]")
	r.drain("a[01-16]", "")
	r.want(wide, "running", 900)
	r.lead(r.site)
	r.wantNodes("a[01-12] busy", "a13 busy", "a[14-16]")
}

func TestAJobThatLosesItsDrainedNodesStartsOnOthersAtOnce(t *testing.T) {
	r := newRig(t)
	job := r.submit(spec("u", 4, 1000, 1000))
	r.drain("a[01-04]", "fan")
	r.until(10)
	// An agent that restarts costs the job no try, and so nothing else about it changes.
	r.agent = agent.New(r.agentHost, r.site.Group(1), 1, nil)
	r.agent.Connected(core.Peer{Group: 1})
	r.until(11)
	r.wantOn(job, "a[05-08]")
}

func TestShortJobsUseAWindowsNodesUntilItOpens(t *testing.T) {
	r := newRig(t)
	r.maintain("rack", "a[05-08]", 1000, 2000)
	short, long := r.submit(spec("u", 4, 900, 900)), r.submit(spec("u", 12, 5000, 5000))
	r.wantOn(short, "a[05-08]")
	r.wantOn(long, "a[01-04,09-16]")
	late, fits := r.submit(spec("u", 4, 100, 100)), r.submit(spec("u", 4, 80, 80))
	r.want(late, "pending", 2000)
	r.want(fits, "pending", 905)
	const reason = "maintenance rack: waiting for nodes to come free"
	if got := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: late}).Job.Summary.Reason; got != reason {
		t.Errorf("the reason is %q", got)
	}
	r.submit(spec("v", 4, 5000, 5000))
	if start, got := r.roughEstimate(&r.jobs.of("v")[0].Entry); int64(start) < at(2000) {
		t.Errorf("the rough estimate is %v: %s", start.Sub(zero), got)
	}
	call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: r.jobs.of("v")[0].ID})
	r.until(1500)
	r.lead(r.site)
	r.wantNodes("a[01-04,09-12] busy", "a[05-08] rack", "a[13-16] busy")
	r.until(2001)
	r.want(late, "running", 2000)
	if windows := call[*tuttiv1.NodesResponse](r, &tuttiv1.NodesRequest{}).Windows; len(windows) != 0 || r.lots != nil {
		t.Errorf("%v is left, and lots %v", windows, r.lots)
	}
}

// By the count of its class, the long job fits now and through the window.
func TestALongJobWaitsWhileOnlyAWindowsNodesAreFree(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 8, 100, 100))
	r.maintain("rack", "a[09-16]", 1000, 2000)
	long := r.submit(spec("u", 8, 5000, 5000))
	r.want(long, "pending", 105)
	if q := r.quote(r.partOf(1000, "u", 9, time.Hour)); q.Estimate < at(2000) {
		t.Errorf("quote = %v", q)
	}
	if r.tryHold(r.partOf(2000, "u", 1, time.Hour), 1, 50) {
		t.Error("a hold was placed into the window")
	}
	r.planner.WithdrawAll()
	r.until(101)
	r.wantOn(long, "a[01-08]")
}

func TestAWindowReportsRunningJobsAndLeavesThem(t *testing.T) {
	r := newRig(t)
	long := r.submit(spec("u", 2, 500, 500))
	r.submit(spec("u", 2, 50, 50))
	r.submit(spec("u", 2, 500, 500))
	r.drain("a[01-02]", "fan")
	for range 2 {
		if got := r.maintain("rack", "a[02-04]", 100, 200); !slices.Equal(got, []uint64{long}) {
			t.Errorf("overlapping = %v", got)
		}
	}
	r.until(501)
	r.want(long, "completed", 0)
}

func TestAWindowReportsAJobThatIsStillBeingStopped(t *testing.T) {
	r := newRig(t)
	id := r.submit(spec("u", 16, 500, 500))
	r.until(1)
	r.Disconnected(core.Peer{Group: 1, Agent: 1})
	call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: id})
	if got := r.maintain("all", "", 100, 200); !slices.Equal(got, []uint64{id}) {
		t.Errorf("overlapping = %v", got)
	}
}

func TestAHoldKeepsItsStartIfOtherNodesAreLeft(t *testing.T) {
	r := newRig(t)
	r.book(r.partOf(1000, "w", 10, time.Hour), 1, 100)
	r.maintain("rack", "a[01-04]", 1000, 2000)
	r.maintain("brief", "a[04-07]", 10, 20)
	r.drain("a[05-06]", "fan")
	r.until(30)
	r.lead(r.site)
	r.until(99)
	r.wantPhase(wire.Phase_PHASE_READY)
	r.wantNodes("a[01-04]", "a[05-06] fan", "a[07-12] busy", "a[13-16] busy")
}

func TestAHoldThatLosesItsNodesIsReleasedAtOnce(t *testing.T) {
	for _, request := range []proto.Message{maintenance("rack", "a[01-07]", 1000, 2000), &tuttiv1.DrainRequest{Nodes: "a[01-07]"}} {
		r := newRig(t)
		r.book(r.partOf(1000, "w", 10, time.Hour), 1, 100)
		r.book(r.partOf(2000, "w", 6, time.Minute), 1, 50)
		call[proto.Message](r, request)
		r.wantPhase(wire.Phase_PHASE_ENDED)
		if len(r.planner.Placed()) != 1 {
			t.Errorf("after %v, %d holds are left", request, len(r.planner.Placed()))
		}
	}
}

func TestAGuessedClockNeitherOpensAWindowsNodesNorEndsIt(t *testing.T) {
	r := newRig(t)
	r.maintain("rack", "a[01-08]", 100, 200)
	r.host.Guessed, r.host.OutOfStep = true, map[int]bool{core.ParentGroup: true}
	r.host.Time, r.agentHost.Time = core.Time(at(300)), core.Time(at(300))
	r.agent = agent.New(r.agentHost, r.site.Group(1), 1, nil)
	r.lead(r.site)
	narrow, wide := r.submit(spec("u", 8, 1, 1)), r.submit(spec("u", 16, 1, 1))
	r.until(310)
	r.wantOn(narrow, "a[09-16]")
	if got := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: wide}).Job.Summary.Reason; got != unsureReason {
		t.Errorf("the reason is %q", got)
	}
	r.host.OutOfStep = nil
	r.until(320)
	r.want(wide, "completed", 310.25)
	if len(r.windows) != 1 {
		t.Error("the window was dropped on a guess")
	}
	r.host.Guessed = false
	if r.until(321); len(r.windows) != 0 {
		t.Error("the window outlived the guess")
	}
}

// By the agent's clock 1,000 s have passed, and the guess is off by so much.
func TestAnAgentThatHasNotBootedBoundsAGuessedTime(t *testing.T) {
	for name, test := range map[string]struct {
		from, off float64
		starts    bool
	}{
		"a right guess":                         {1200, 0, true},
		"a right guess, just before the window": {1050, 0, false},
		"a wrong guess, long before the window": {1e6, -900, true},
		"a guess that hides the window's start": {950, -900, false},
		"a guess that is past the window's end": {950, 5000, false},
		"a right guess, after the window's end": {100, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.maintain("rack", "", test.from, test.from+500)
			r.until(1)
			r.host.Guessed, r.host.OutOfStep = true, map[int]bool{core.ParentGroup: true}
			r.host.Time, r.agentHost.Time = core.Time(at(1000+test.off)), core.Time(at(1000))
			r.lead(r.site)
			id := r.submit(spec("u", 1, 60, 60))
			for range 4 {
				r.host.Time, r.agentHost.Time = r.host.Time.Add(guessPoll), r.agentHost.Time.Add(guessPoll)
				r.settle()
			}
			if starts := !r.jobs.get(id).queued(); starts != test.starts {
				t.Errorf("the job has started: %v", starts)
			}
		})
	}
}

func TestBadUpkeepIsRefused(t *testing.T) {
	r := newRig(t)
	r.maintain("taken", "", 100, 200)
	for want, request := range map[string]proto.Message{
		`no node "a17"`:       &tuttiv1.DrainRequest{Nodes: "a[16-17]"},
		"host list is empty":  maintenance("w", " ", 1, 2),
		"control character":   &tuttiv1.DrainRequest{Nodes: "a01", Reason: "\x1b[2J"},
		"needs a name":        &tuttiv1.MaintainRequest{},
		"end after it begins": maintenance("w", "", 2, 2),
		"already ended":       maintenance("w", "", -2, -1),
		"another window":      maintenance("taken", "", 100, 300),
	} {
		if err := coretest.Call(r.Child, "admin", request).Err; err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", request, err, want)
		}
		if err := coretest.Call(r.Child, "ada", request).Err; connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("%v from a user: %v", request, err)
		}
	}
	for i := 1; i < maxWindows; i++ {
		r.maintain(fmt.Sprint(i), fmt.Sprintf("a%02d", 1+i%16), float64(10*i), 1000)
	}
	if err := coretest.Call(r.Child, "admin", maintenance("more", "", 1, 2)).Err; connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("one window too many: %v", err)
	}
	r.wantNodes("a[01-12]", "a[13-16]")
}

// The new nodes are a lot of their own, which takes the number that the hold's had.
func TestAHoldOutlivesNodesBeingAddedBesideAWindow(t *testing.T) {
	r := newRig(t)
	r.maintain("rack", "a[01-12]", 1000, 2000)
	r.book(r.partOf(1000, "w", 4, time.Hour), 1, 100)
	grown, err := site.Parse("rig.toml", []byte(rigSite+"[[cluster.nodes]]\nnames = 'a[17-18]'\ncpus = 8\nmemory = '8G'\n"))
	if err != nil {
		t.Fatal(err)
	}
	r.lead(grown)
	if take := r.planner.Placed()[0].Row.Committed.Take; !slices.Equal(take, []int32{0, 2, 2}) && !slices.Equal(take, []int32{0, 0, 4}) {
		t.Errorf("the hold takes %v", take)
	}
	r.until(99)
	r.wantPhase(wire.Phase_PHASE_READY)
	r.wantNodes("a[01-12]", "a[13-16] busy", "a[17-18]")
}
