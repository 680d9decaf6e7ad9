package explore

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func TestSeedsWithSlurmAmongPartnersAndUrgentWorkflows(t *testing.T) {
	t.Parallel()
	Many(t.Context(), BridgedSeeds|facilitySeeds|urgentSeeds, 12, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
	})
}

// quietWith is quietBridgedRun for some bits of a seed. With facilities, the cluster is a partner's.
func quietWith(t *testing.T, bits uint64, tables ...string) (*bridgedRun, *slurmCluster) {
	r := &bridgedRun{dice: dice{rand.New(rand.NewPCG(1, 1))}, tables: strings.Join(tables, "")}
	if err := r.setUp(1|bits, nil); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.sim.Close)
	return r, r.slurms[slices.IndexFunc(r.slurms, func(c *slurmCluster) bool { return c.Name == "b" })]
}

func urgently(spec *tuttiv1.JobSpec) { spec.Urgent, spec.Account = true, "beamline" }

// fill starts preemptible jobs of some sizes, a minute apart, beside one that is not. It returns the sizes of those that get notice.
func (r *bridgedRun) fill(c *slurmCluster, sizes ...int) *[]int {
	told, left := &[]int{}, c.Nodes
	c.GraceTime, c.OnNotice = 30*time.Second, func(_ string, nodes int) { *told = append(*told, nodes) }
	for _, size := range sizes {
		c.MakePreemptible(c.Run("dan", size, time.Hour, slurmsim.Sleep(r.clock, time.Hour, false)))
		r.sim.RunUntil(r.sim.Now() + 60)
		left -= size
	}
	c.Run("dan", left, time.Hour, slurmsim.Sleep(r.clock, time.Hour, false))
	c.Run("dan", c.Nodes, time.Hour, slurmsim.Sleep(r.clock, time.Hour, false))
	r.sim.RunUntil(r.sim.Now() + 40)
	return told
}

func TestAnUrgentPieceOnSlurmPassesTheQueueAndLosesTheLeastWork(t *testing.T) {
	t.Parallel()
	for _, bits := range []uint64{0, facilitySeeds} {
		r, c := quietWith(t, urgentSeeds|bits)
		c.Grow(40)
		told := r.fill(c, 1, 1, 1, 3, 30)
		job, _ := r.runOne(t, c, urgently)
		if wait := job.Summary.Start - job.Summary.Submitted; job.Attempt != 1 || wait > 70 || !slices.Equal(*told, []int{3}) {
			t.Errorf("it waited %.0f s, and stopped jobs of %v nodes: %v", wait, *told, job.History)
		}
	}
}

func TestAnUrgentPieceOnSlurmWaitsOutAnExemption(t *testing.T) {
	t.Parallel()
	r, c := quietWith(t, urgentSeeds)
	c.ExemptTime = 5 * time.Minute
	r.fill(c, 3)
	if job, _ := r.runOne(t, c, urgently); job.Attempt != 1 || job.Summary.Start > r.sim.Zero().Seconds()+370 {
		t.Errorf("it ended as %v", job)
	}
}

func TestACancelAfterSlurmHasPreemptedGivesNoRightBack(t *testing.T) {
	t.Parallel()
	for lag, evicts := range map[float64]bool{3: false, 15: true} {
		r, c := quietWith(t, urgentSeeds)
		c.Grow(40)
		told := r.fill(c, 30)
		submit := func() (*tuttiv1.SubmitResponse, error) {
			spec := &tuttiv1.JobSpec{Key: fmt.Sprint(r.sim.Now()), User: "ann", Limit: 20 * 3600, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}, {Cluster: c.Name, Nodes: 30}}}
			urgently(spec)
			return sim.Ask[*tuttiv1.SubmitResponse](r.sim, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: spec})
		}
		first, err := submit()
		if r.sim.RunUntil(r.sim.Now() + lag); err != nil {
			t.Fatal(err)
		}
		r.cancel(&bridgedWorkflow{id: first.Job.Id})
		r.sim.RunUntil(r.sim.Now() + 40)
		if _, err := submit(); (err != nil) != evicts || (len(*told) > 0) != evicts || r.wrong != nil {
			t.Errorf("a cancel after %g s stopped %v, and the next got %v: %v", lag, *told, err, r.wrong)
		}
	}
}

func TestADeadlineOnSlurmIsKeptOrFailsItsWorkflowBeforeAnyoneIsStopped(t *testing.T) {
	t.Parallel()
	for left, want := range map[float64]tuttiv1.State{100: tuttiv1.State_STATE_FAILED, 300: tuttiv1.State_STATE_COMPLETED} {
		r, c := quietWith(t, urgentSeeds)
		told := r.fill(c, 3)
		deadline := r.clock.Now().Seconds() + left
		job, _ := r.runOne(t, c, func(spec *tuttiv1.JobSpec) { urgently(spec); spec.Deadline = deadline })
		missed := strings.HasPrefix(job.Summary.Reason, jobspec.MissedDeadline)
		r.sim.RunUntil(r.sim.Now() + 30)
		if r.checkNothingIsLeft(); job.Summary.State != want || job.Ended > deadline || missed != (len(*told) == 0) || r.wrong != nil {
			t.Errorf("with %g s left it stopped %v, and ended as %v: %v", left, *told, job.Summary, r.wrong)
		}
	}
}

func TestAGuestOnSlurmKeepsItsStartWhileItsHomesClockDrifts(t *testing.T) {
	t.Parallel()
	for _, by := range []float64{20, -20} {
		r, c := quietWith(t, facilitySeeds)
		r.sim.At(2, func() {
			r.sim.Inject(&trace.Line{Fault: trace.Skew, By: by, For: 2000, Target: "north", Who: trace.WholeCluster})
		})
		job, _ := r.runOne(t, c, func(spec *tuttiv1.JobSpec) { spec.Begin, spec.FixedStart = r.sim.Zero().Seconds()+900, true })
		runs, _ := r.runsOf(job.Summary.Id)
		if drift := r.sim.SiteAhead(core.ParentGroup, 900) - r.sim.SiteAhead(core.ParentGroup, 1); drift*drift < 0.1 {
			t.Fatalf("the home's time moved by only %.2f s", drift)
		}
		if gap := runs[len(runs)-1].from.Sub(runs[0].from); job.Attempt != 1 || gap.Abs() > 200*time.Millisecond {
			t.Errorf("its pieces started %v apart: %v", gap, job.History)
		}
	}
}

func TestAGuestLeavesSlurmWithin30sOfLosingItsHome(t *testing.T) {
	t.Parallel()
	for _, cut := range []float64{1, 4, 20} {
		r, c := quietWith(t, facilitySeeds)
		spec := &tuttiv1.JobSpec{Key: "w", User: "ann", Limit: 60, FixedStart: true, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}, {Cluster: c.Name, Nodes: 3}}}
		_, err := sim.Ask[*tuttiv1.SubmitResponse](r.sim, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: spec})
		r.sim.RunUntil(r.sim.Now() + cut)
		had := strings.Join(c.Leftovers(), ", ")
		r.sim.At(r.sim.Now(), func() {
			r.sim.Sever(r.sim.Pick(core.ParentGroup, trace.AllReplicas), r.sim.Pick(c.facility.Parent(), trace.AllReplicas), 100)
		})
		if r.sim.RunUntil(r.sim.Now() + 30); !strings.Contains(had, "reservation") || c.Leftovers() != nil {
			t.Errorf("it had %s, and has %v (%v)", had, c.Leftovers(), err)
		}
	}
}

func TestAWorkflowOnSlurmExpiresAndIsStillBilled(t *testing.T) {
	t.Parallel()
	r, c := quietWith(t, facilitySeeds, "[policy]\nkeep = '1m'\n")
	job, _ := r.runOne(t, c, nil)
	r.sim.RunUntil(r.sim.Now() + 300)
	_, err := sim.Ask[*tuttiv1.GetResponse](r.sim, core.ParentGroup, &tuttiv1.GetRequest{Id: job.Summary.Id})
	if r.checkNothingIsLeft(); jobspec.ExpiredIn(err) == nil || r.wrong != nil {
		t.Errorf("it gets %v: %v", err, r.wrong)
	}
	for parent, want := range map[int]float64{core.ParentGroup: 20, c.facility.Parent(): 15} {
		bill, err := sim.Ask[*tuttiv1.UsageResponse](r.sim, parent, &tuttiv1.UsageRequest{})
		for _, line := range bill.GetLines() {
			want -= line.NodeSeconds
		}
		if want*want > 0.1 {
			t.Errorf("the bill is %v (%v)", bill, err)
		}
	}
}

func TestASlurmClusterRefusesWhatItCannotDoWithAReason(t *testing.T) {
	t.Parallel()
	r, c := quietWith(t, urgentSeeds|facilitySeeds, "[[account]]\nname = 'small'\nopen = true\nmax_job_nodes = 1\n")
	for _, test := range []struct {
		want, cluster string
		change        func(*tuttiv1.JobSpec)
	}{
		{"a preemptible job cannot use it", "a", func(spec *tuttiv1.JobSpec) { spec.Preemptible = true }},
		{"a preemptible job cannot use it", "b", func(spec *tuttiv1.JobSpec) { spec.Preemptible = true }},
		{"max_job_nodes", "a", func(spec *tuttiv1.JobSpec) { spec.Account = "small" }},
		{"cannot name another", "a", func(spec *tuttiv1.JobSpec) { urgently(spec); spec.Pieces[0].Partition = slurmsim.Upper }},
		{"named no urgent_partition", "a", func(spec *tuttiv1.JobSpec) { urgently(spec); r.site.Cluster("a").Slurm.UrgentPartition = "" }},
	} {
		spec := &tuttiv1.JobSpec{Key: "w", User: "ann", Limit: 60, Pieces: []*tuttiv1.Piece{{Cluster: test.cluster, Nodes: 1}, {Cluster: test.cluster, Nodes: 1}}}
		test.change(spec)
		if _, err := sim.Ask[*tuttiv1.SubmitResponse](r.sim, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: spec}); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("on %s it got %v, want %q", test.cluster, err, test.want)
		}
	}
	shift := &tuttiv1.Reservation{Name: "shift", User: "ann", Account: "beamline", Begin: r.clock.Now().Seconds() + 600, Length: 600, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}}}
	_, err := sim.Ask[*tuttiv1.ReserveResponse](r.sim, core.ParentGroup, &tuttiv1.ReserveRequest{Key: "r", Change: &tuttiv1.ReserveRequest_Add{Add: shift}})
	if err == nil || !strings.Contains(err.Error(), "keeps its own Slurm") {
		t.Errorf("a reservation got %v", err)
	}
	r.site.Cluster("a").Slurm.UrgentPartition, r.site.Cluster("b").Slurm.UrgentPartition = slurmsim.Urgent, ""
	if job, _ := r.runOne(t, c, urgently); !strings.Contains(job.Summary.Reason, "named no urgent_partition") {
		t.Errorf("at a partner it ended as %v", job.Summary)
	}
}

func TestAServiceOnSlurmWhoseNodeDiedBeforeTheWorkEndedCompletesNothing(t *testing.T) {
	t.Parallel()
	r, c := quietWith(t, 0)
	r.sim.On(sim.Started, func(sim.Sighting) { r.clock.After(20*time.Second, func() { c.Fail(0, 100*time.Second, time.Hour) }) })
	spec := &tuttiv1.JobSpec{Key: "w", User: "ann", Limit: 600, Runtime: new(50.0), Pieces: []*tuttiv1.Piece{
		{Cluster: "a", Nodes: 1}, {Cluster: c.Name, Nodes: 1, Service: true},
	}}
	submitted, err := sim.Ask[*tuttiv1.SubmitResponse](r.sim, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: spec})
	if r.sim.RunUntil(300); err != nil {
		t.Fatal(err)
	}
	answer, err := sim.Ask[*tuttiv1.GetResponse](r.sim, core.ParentGroup, &tuttiv1.GetRequest{Id: submitted.Job.Id})
	if job := answer.GetJob(); !strings.Contains(job.GetSummary().GetReason(), "so it is held") {
		t.Errorf("it is %v (%v)", job.GetSummary(), err)
	}
}
