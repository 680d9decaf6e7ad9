package explore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// twoSlurms returns a site with no work, and two of its Slurm clusters, each with so many nodes.
func twoSlurms(t *testing.T, nodes int, unprivileged bool) (r *bridgedRun, a, b *slurmCluster) {
	r, b = quietBridgedRun(t)
	a = r.slurms[len(r.slurms)-2]
	for _, c := range []*slurmCluster{a, b} {
		c.Conf.Settings.Unprivileged, c.Priorities = unprivileged, map[string]int64{"ann": 30, "bob": 20, "dan": 10}
		c.Grow(nodes)
	}
	return r, a, b
}

// couple submits a workflow that runs for a minute on so many nodes of each cluster. Its id is set once it has one.
func (r *bridgedRun) couple(user string, nodes int32, a, b *slurmCluster, change func(*tuttiv1.JobSpec)) *uint64 {
	id, spec := new(uint64), &tuttiv1.JobSpec{
		Key: fmt.Sprint(r.Uint64()), User: user, Limit: 600, Runtime: new(60.0), Pieces: []*tuttiv1.Piece{{Cluster: a.Name, Nodes: nodes}, {Cluster: b.Name, Nodes: nodes}},
	}
	if change != nil {
		change(spec)
	}
	r.insist(&tuttiv1.SubmitRequest{Spec: spec}, func(answer proto.Message) { *id = answer.(*tuttiv1.SubmitResponse).Job.Id })
	return id
}

// jobAt returns a workflow as it is at some time.
func (r *bridgedRun) jobAt(t *testing.T, seconds float64, id *uint64) *tuttiv1.Job {
	t.Helper()
	r.sim.RunUntil(max(seconds, r.sim.Now()))
	answer, err := sim.Ask[*tuttiv1.GetResponse](r.sim, core.ParentGroup, &tuttiv1.GetRequest{Id: *id})
	if err != nil {
		t.Fatal(err)
	}
	return answer.Job
}

// occupy has an ordinary job take all of a cluster for some time.
func (r *bridgedRun) occupy(c *slurmCluster, d time.Duration) {
	c.Run("dan", c.Nodes, 2*d, slurmsim.Sleep(r.clock, d, false))
}

func (r *bridgedRun) startOf(job *tuttiv1.Job) float64 {
	return job.Summary.Start - r.sim.Zero().Seconds()
}

func TestAWorkflowOnIdleSlurmClustersStartsWithinSeconds(t *testing.T) {
	t.Parallel()
	for _, unprivileged := range []bool{false, true} {
		r, a, b := twoSlurms(t, 12, unprivileged)
		var waits float64
		for i := range 10 {
			r.sim.RunUntil(20 + 100.3*float64(i))
			job := r.jobAt(t, r.sim.Now()+90, r.couple("ann", 4, a, b, nil))
			if job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.Attempt != 1 {
				t.Fatal(job)
			}
			waits += job.Summary.Start - job.Summary.Submitted
		}
		if t.Logf("the mean wait is %.1f s", waits/10); waits/10 > 10 {
			t.Errorf("that is too long, with unprivileged %v", unprivileged)
		}
	}
}

func TestAnEarlyPilotGivesItsNodesBackAndReturnsForItsPartner(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	r.occupy(b, time.Hour)
	r.sim.RunUntil(20)
	id := r.couple("ann", 4, a, b, nil)
	if job := r.jobAt(t, 60, id); job.Summary.State != tuttiv1.State_STATE_WAITING || !strings.Contains(job.Summary.Reason, "waits in Slurm's queue") {
		t.Errorf("while its partner is queued, it is %v", job.Summary)
	}
	r.sim.RunUntil(200)
	if left := a.Leftovers(); left != nil {
		t.Errorf("after its patience it still has %v", left)
	}
	scans := b.Scans
	if r.sim.RunUntil(3500); b.Scans-scans > 3300/60 {
		t.Errorf("Slurm was scanned %d times in 55 minutes of waiting", b.Scans-scans)
	}
	job := r.jobAt(t, 3800, id)
	if job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.Attempt != 1 || r.startOf(job) > 3630 {
		t.Fatalf("it started at %.0f s: %v", r.startOf(job), job)
	}
	if idle := a.Stats.PilotSeconds/4 - 60; idle > 900 {
		t.Errorf("its early piece has idled for %.0f s of the hour", idle)
	}
	if r.checkNothingIsLeft(); r.wrong != nil || a.Denied != nil || b.Denied != nil {
		t.Error(r.wrong, a.Denied, b.Denied)
	}
}

func TestWorkflowsThatClustersRankInOppositeOrdersBothRun(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	b.Priorities = map[string]int64{"ann": 20, "bob": 30, "dan": 10}
	r.occupy(a, time.Hour)
	r.occupy(b, time.Hour)
	r.sim.RunUntil(20)
	older := r.couple("ann", 12, a, b, nil)
	r.sim.RunUntil(30)
	younger := r.couple("bob", 12, a, b, nil)
	// Each gets all of one cluster after an hour, and could then wait for another.
	first, second := r.jobAt(t, 4300, older), r.jobAt(t, 4300, younger)
	for _, job := range []*tuttiv1.Job{first, second} {
		if job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.Attempt != 1 {
			t.Errorf("%v", job.Summary)
		}
	}
	if r.startOf(first) > 3600+180 || first.Summary.Start > second.Summary.Start {
		t.Errorf("the older started at %.0f s, and the younger at %.0f s", r.startOf(first), r.startOf(second))
	}
}

func TestAQueuedPilotKeepsItsPlaceThroughOutages(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	r.occupy(a, 30*time.Minute)
	r.occupy(b, 30*time.Minute)
	r.sim.RunUntil(20)
	id := r.couple("ann", 4, a, b, nil)
	r.sim.RunUntil(100)
	queued := fmt.Sprint(a.Leftovers(), b.Leftovers())
	for _, target := range []string{a.Name, r.site.GroupName(core.ParentGroup)} {
		r.sim.Inject(&trace.Line{Fault: trace.Kill, For: 300, Target: target, Who: trace.AllReplicas})
		r.sim.RunUntil(r.sim.Now() + 400)
	}
	if now := fmt.Sprint(a.Leftovers(), b.Leftovers()); now != queued || len(a.Leftovers()) != 1 {
		t.Errorf("its jobs were %s, and are %s", queued, now)
	}
	if job := r.jobAt(t, 1900, id); job.Summary.State != tuttiv1.State_STATE_COMPLETED {
		t.Error(job)
	}
}

func TestANewLeaderCanWeighADeferredPieceBeforeItsFirstScan(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	a.Run("dan", a.Nodes-6, time.Hour, slurmsim.Sleep(r.clock, 30*time.Minute, false))
	r.occupy(b, 30*time.Minute)
	r.sim.RunUntil(20)
	id := r.couple("ann", 4, a, b, func(spec *tuttiv1.JobSpec) {
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: a.Name, Nodes: 4})
	})
	r.sim.RunUntil(200)
	if left := a.Leftovers(); len(left) != 1 {
		t.Fatalf("one piece should have left its gate while the other is queued, but Slurm has %v", left)
	}
	a.CutOff = true
	r.sim.Inject(&trace.Line{Fault: trace.Kill, For: 5, Target: a.Name, Who: trace.AllReplicas})
	r.sim.RunUntil(300)
	a.CutOff = false
	if job := r.jobAt(t, 2400, id); job.Summary.State != tuttiv1.State_STATE_COMPLETED {
		t.Error(job)
	}
}

func TestAWorkflowSaysThatItsPilotsCannotReachTheBridge(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	a.pilots.CutOff = true
	r.sim.RunUntil(20)
	id := r.couple("ann", 4, a, b, nil)
	for at := 200.0; at < 600; at += 37 {
		if job := r.jobAt(t, at, id); !strings.Contains(job.Summary.Reason, "could not reach the bridge's replicas") {
			t.Errorf("at %g s its reason is %q", at, job.Summary.Reason)
		}
	}
	a.pilots.CutOff = false
	if job := r.jobAt(t, 1500, id); job.Summary.State != tuttiv1.State_STATE_COMPLETED {
		t.Error(job)
	}
}

func TestPilotsThatCannotReachTheBridgeAreTriedLessAndLessOften(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	a.pilots.CutOff = true
	r.sim.RunUntil(20)
	id := r.couple("ann", 4, a, b, nil)
	r.sim.RunUntil(3600)
	before := a.Stats.PilotSeconds
	r.sim.RunUntil(7200)
	if second := a.Stats.PilotSeconds - before; second > before/2 {
		t.Errorf("its pilots took %.0f node-seconds in the first hour, and %.0f in the second", before, second)
	}
	if job := r.jobAt(t, 4*3600, id); job.Summary.State != tuttiv1.State_STATE_FAILED || !strings.Contains(job.Summary.Reason, "could not reach the bridge's replicas") {
		t.Errorf("after four hours it is %v", job.Summary)
	}
}

func TestAPilotIdlesNoLongerThanItsMaxIdleAndSaysHowLongItDid(t *testing.T) {
	t.Parallel()
	for maxIdle, leaves := range map[float64]bool{0: false, 60: true} {
		r, a, b := twoSlurms(t, 12, true)
		r.occupy(b, 100*time.Second)
		r.sim.RunUntil(20)
		id := r.couple("ann", 4, a, b, func(spec *tuttiv1.JobSpec) { spec.MaxIdle = maxIdle })
		r.sim.RunUntil(40)
		first := fmt.Sprint(a.Leftovers())
		if r.sim.RunUntil(90); leaves != (fmt.Sprint(a.Leftovers()) != first) {
			t.Errorf("with a max_idle of %g s it had %s, and 50 s later %s", maxIdle, first, a.Leftovers())
		}
		job := r.jobAt(t, 400, id)
		if idle := a.Stats.PilotSeconds/4 - 60; job.Summary.State != tuttiv1.State_STATE_COMPLETED || math.Abs(job.Runs[0].Idle-idle) > 5 {
			t.Errorf("its first piece idled for %.0f s: %v", idle, job)
		}
	}
}

func TestAPieceRunsOnWhileItsLoginIsClosed(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	r.sim.RunUntil(20)
	id := r.couple("ann", 4, a, b, func(spec *tuttiv1.JobSpec) { spec.Limit, spec.Runtime = 1500, new(1200.0) })
	r.sim.RunUntil(100)
	b.CutOff, b.pilots.CutOff = true, true
	r.sim.RunUntil(1100)
	b.CutOff, b.pilots.CutOff = false, false
	if job := r.jobAt(t, 1300, id); job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.Attempt != 1 {
		t.Error(job)
	}
}

func TestAPlainAccountRefusesALimitThatLeavesNoTimeToWait(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	r.sim.RunUntil(20)
	limited := func(seconds float64) *uint64 {
		return r.couple("ann", 1, a, b, func(spec *tuttiv1.JobSpec) { spec.Limit = seconds })
	}
	whole, shorter := limited(86400), limited(86400-60)
	if job := r.jobAt(t, 200, whole); job.Summary.State != tuttiv1.State_STATE_FAILED || !strings.Contains(job.Summary.Reason, "shorten its time limit") {
		t.Errorf("with the partition's own limit, it is %v", job.Summary)
	}
	if job := r.jobAt(t, 200, shorter); job.Summary.State != tuttiv1.State_STATE_COMPLETED {
		t.Errorf("with a minute less, it is %v", job.Summary)
	}
}

func TestABurstOnALargeSlurmClusterIsPromisedAndLeavesBackfillAlone(t *testing.T) {
	t.Parallel()
	r, small, big := twoSlurms(t, 300, false)
	big.Grow(1000)
	// A pass then takes as long, and yields as often, as on 6,000 nodes.
	big.Conf.Continue, big.Conf.Resolution, big.Conf.YieldInterval = true, 10*time.Minute, 100*time.Millisecond
	big.Conf.QueueDepth = 1000
	big.NeverCrashes = true
	d := dice{rand.New(rand.NewPCG(1, 2))}
	for range 12_000 {
		limit := time.Duration(d.between(30, 1440)) * time.Minute
		big.Run("dan", pick(d, 1, 1, 2, 4, 8, 16, 64), limit, slurmsim.Sleep(r.clock, time.Duration((0.2+d.Float64())*float64(limit)/2), false))
	}
	r.sim.RunUntil(200)
	before := big.Stats
	var ids []*uint64
	for i := range 150 {
		r.sim.RunUntil(200 + float64(i)/5)
		user := fmt.Sprint("user", i) // Each may have only one hold beyond the horizon.
		big.Priorities[user] = 30
		ids = append(ids, r.couple(user, 2, small, big, func(spec *tuttiv1.JobSpec) {
			spec.Limit, spec.Runtime, spec.Pieces[1].Nodes = 3600, nil, pick[int32](d, 2, 4, 8, 32)
		}))
	}
	r.sim.RunUntil(440)
	depth, calls := (big.Stats.Depth-before.Depth)/(big.Stats.Passes-before.Passes), float64(big.Stats.Calls-before.Calls)/240
	t.Logf("backfill's depth is %d, with %.1f calls a second, %d scans and %d changes", depth, calls, big.Scans, big.Stats.ReservationChanges)
	if depth < 400 || calls > 5 {
		t.Error("that costs too much")
	}
	for _, id := range ids {
		if job := r.jobAt(t, 440, id).Summary; job.State == tuttiv1.State_STATE_WAITING || jobspec.Finished(job.State) {
			t.Fatal(job)
		}
	}
}
