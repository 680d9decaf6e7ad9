//go:build slurm

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// queue gives ash a job that runs to its limit, and returns its id.
func (s *bridgedSite) queue(options ...string) string {
	return s.slurm(ash, append([]string{"sbatch", "--parsable", "--output=/dev/null", "--wrap=sleep 36000"}, options...)...)
}

// plan returns when backfill has a job start, or the zero time.
func (s *bridgedSite) plan(id string) time.Time {
	at, _ := time.ParseInLocation("2006-01-02T15:04:05", s.slurm(ash, "squeue", "--noheader", "--jobs="+id, "--format=%S"), time.Local) // It may be N/A.
	return at
}

func (s *bridgedSite) awaitPlan(id string) (at time.Time) {
	s.eventually("a plan for job "+id, func() bool {
		at = s.plan(id)
		return !at.IsZero()
	})
	return at
}

// The plain job is the same piece of the same owner's, so backfill's plan for it is the answer.
func TestBridgeQuotesWhereBackfillPlansTheOwnersOwnJob(t *testing.T) {
	s := newBridgedSite(t, true, "PriorityType=priority/multifactor", "PriorityWeightPartition=1000")
	s.awaitPlan(s.queue("--nodes=3", "--time=10"))
	lower, higher := s.queue("--nodes=3", "--time=300", "--nice=100"), s.queue("--nodes=2", "--time=40", "--nice=-100")
	plain := s.queue("--nodes=2", "--time=3", "--uid="+owner)
	want, before := s.awaitPlan(plain), s.awaitPlan(higher)
	s.slurm(ash, "scancel", plain)

	id := s.submit(s.workflow("true", "true")).Id
	start := timeOf(s.await(id, "a promise", inState(tuttiv1.State_STATE_PROMISED)).Summary.Start)
	// It leaves the higher job a minute to overrun, and then needs its lead. Backfill rounds to minutes.
	if late := start.Sub(want) - time.Minute - 75*time.Second; late.Abs() > time.Minute {
		t.Errorf("it was promised %v, and the plain job was planned for %v", start, want)
	}
	s.eventually("the lower job to be planned behind it", func() bool { return s.plan(lower).After(start.Add(3*time.Minute - time.Second)) })
	if after := s.plan(higher); after.After(before) {
		t.Errorf("the higher job's plan went from %v to %v", before, after)
	}
}

func TestBridgeHoldGoesWithinACycleIfItDelaysAHigherJob(t *testing.T) {
	s := newBridgedSite(t, true)
	s.slurm(ash, "scontrol", "update", "NodeName=ash3", "AvailableFeatures=rare", "ActiveFeatures=rare")
	s.awaitPlan(s.queue("--nodes=2", "--nodelist=ash[2-3]", "--time=10"))
	due := time.Now().Add(10 * time.Minute)
	// Just after one of backfill's passes, nothing says which nodes the next job needs: the bridge reads no constraint in brackets.
	marker := s.queue("--nodes=3", "--time=1")
	s.awaitPlan(marker)
	higher := s.queue("--constraint=[rare|rare]", "--time=30")
	s.slurm(ash, "scancel", marker)
	id := s.submit(s.workflow("true", "true")).Id
	first, held := s.reservation(), time.Now()
	gone := s.eventually("the hold to go", func() bool {
		return !strings.Contains(s.slurm(ash, "scontrol", "show", "reservation"), "ReservationName="+first+" ")
	})
	// The bridge looks once a second, and then acts.
	s.within("the hold's going", held, gone, 32*time.Second)
	s.await(id, "the reason", func(job *tuttiv1.Job) bool {
		return job.Summary.State == tuttiv1.State_STATE_WAITING && strings.Contains(job.Summary.Reason, "delayed Slurm's job "+higher)
	})
	job := s.await(id, "a promise, of another hold", func(job *tuttiv1.Job) bool {
		return job.Attempt > 1 && job.Summary.State == tuttiv1.State_STATE_PROMISED
	})
	if slices.ContainsFunc(job.History, func(e *tuttiv1.Event) bool {
		return e.Start != 0 && timeOf(e.At).Before(gone) || strings.HasPrefix(e.Text, "gave up")
	}) {
		t.Errorf("the hold that went had been promised: %v", job.History)
	}
	time.Sleep(35 * time.Second)
	if at := s.plan(higher); at.After(due.Add(time.Minute)) {
		t.Errorf("the higher job is planned %v late", at.Sub(due))
	}
}

func TestBridgeWaitsForThePlanOfAHigherJobThatCameFirst(t *testing.T) {
	s := newBridgedSite(t, true)
	_, lateBy := s.promiseBesideAnUnplannedJob(func(spec *tuttiv1.JobSpec) func() uint64 {
		return func() uint64 { return s.submit(spec).Id }
	})
	if late := lateBy(); late > time.Minute {
		t.Errorf("the higher job is planned %v late", late)
	}
}

func TestBridgeGivesWayToAHigherJobThatCameWhileAWorkflowWaited(t *testing.T) {
	s := newBridgedSite(t, true)
	id, lateBy := s.promiseBesideAnUnplannedJob(func(spec *tuttiv1.JobSpec) func() uint64 {
		revive, id := s.kill(birch, trace.AllReplicas), s.submit(spec).Id
		return func() uint64 {
			check(t, revive())
			return id
		}
	})
	job := s.await(id, "a start, or a second attempt", func(job *tuttiv1.Job) bool {
		return job.Attempt > 1 || job.Summary.State != tuttiv1.State_STATE_PROMISED
	})
	if job.Summary.State == tuttiv1.State_STATE_RUNNING {
		t.Fatalf("it has started, and the higher job is planned %v late", lateBy())
	}
	s.eventually("the higher job to have its start back", func() bool { return lateBy() <= time.Minute })
}

// promiseBesideAnUnplannedJob returns a workflow, and how late a higher job is planned. What prepare returns lets it be held, just after that job has come.
func (s *bridgedSite) promiseBesideAnUnplannedJob(prepare func(*tuttiv1.JobSpec) func() uint64) (id uint64, lateBy func() time.Duration) {
	s.queue("--nodes=2", "--nodelist=ash[1-2]", "--time=2")
	// It looks as if the two nodes that are soon free would do for this one,
	// since the bridge reads no list that names only some of a job's nodes.
	higher := s.queue("--nodes=2", "--nodelist=ash3", "--time=30", "--begin=now+1day")
	spec := s.workflow("sleep 600", "sleep 600")
	spec.Limit, spec.Pieces[0].Nodes = 3600, 1
	proceed := prepare(spec)
	time.Sleep(2 * time.Second) // Slurm's times are whole seconds.
	// It comes just after a pass.
	marker := s.queue("--nodes=3", "--time=1")
	s.awaitPlan(marker)
	due := time.Now().Add(2 * time.Minute)
	s.slurm(ash, "scontrol", "update", "JobId="+higher, "StartTime=now")
	s.slurm(ash, "scancel", marker)
	id = proceed()
	s.await(id, "a promise", func(job *tuttiv1.Job) bool { return job.Summary.State != tuttiv1.State_STATE_WAITING })
	return id, func() time.Duration { return s.awaitPlan(higher).Sub(due) }
}

// wrongBehind says if a workflow for ash's two idle nodes is not promised them, behind a job that waits for what one on ash1 has.
func (s *bridgedSite) wrongBehind(scarce string) error {
	s.awaitPlan(s.queue("--nodelist=ash1", "--time=600", scarce))
	s.awaitPlan(s.queue("--time=240", scarce))
	return s.wrongOnIdleNodes()
}

func (s *bridgedSite) wrongOnIdleNodes() error {
	time.Sleep(3 * time.Second) // A quote may come from a scan of 2 s ago.
	id := s.submit(s.workflow("sleep 600", "sleep 600")).Id
	start := timeOf(s.await(id, "a promise", func(job *tuttiv1.Job) bool { return job.Summary.State != tuttiv1.State_STATE_WAITING }).Summary.Start)
	if wait := time.Until(start); wait > 10*time.Minute {
		return fmt.Errorf("on idle nodes it waits for %v", wait)
	}
	return nil
}

func TestBridgeKeepsNoIdleNodeForAJobThatWaitsForALicence(t *testing.T) {
	check(t, newBridgedSite(t, true, "Licenses=solver:1", "SchedulerParameters=bf_licenses,bf_interval=2").wrongBehind("--licenses=solver"))
}

func TestBridgeKeepsNoIdleNodeForAJobThatWaitsForAGenericResource(t *testing.T) {
	s := newBridgedSite(t, true, "GresTypes=fpga", "SchedulerParameters=bf_interval=2")
	s.slurm(ash, "scontrol", "update", "NodeName=ash1", "Gres=fpga:1")
	check(t, s.wrongBehind("--gres=fpga:1"))
}

func TestBridgeKeepsNoIdleNodeForAJobThatWaitsForACountOfAFeature(t *testing.T) {
	s := newBridgedSite(t, true, "SchedulerParameters=bf_interval=2")
	s.slurm(ash, "scontrol", "update", "NodeName=ash1", "AvailableFeatures=rare", "ActiveFeatures=rare")
	s.awaitPlan(s.queue("--nodelist=ash1", "--time=600"))
	s.queue("--constraint=rare*1", "--nodes=2", "--time=240") // Backfill never plans such a job.
	check(t, s.wrongOnIdleNodes())
}

func TestBridgeKeepsAnAdminsReservationOffAHoldThatHasMoved(t *testing.T) {
	s := newBridgedSite(t, true)
	first := s.queue("--nodes=3", "--time=30")
	s.awaitPlan(first)
	spec := s.workflow("true", "true")
	spec.Limit, spec.Pieces[0].Nodes = 3600, 3
	id := s.submit(spec).Id
	s.await(id, "a promise", inState(tuttiv1.State_STATE_PROMISED))
	old := s.reservation()
	s.slurm(ash, "scontrol", "update", "JobId="+first, "TimeLimit=10")
	s.eventually("the move", func() bool { return !strings.Contains(s.slurm(ash, "scontrol", "show", "reservation"), old+" ") })
	time.Sleep(3 * time.Second)
	if _, err := s.slurms[ash].Run("scontrol", "create", "reservation", "Users=root", "Nodes=ash1", "StartTime=now+1200", "Duration=10"); err == nil {
		t.Error("an admin's reservation took its node")
	}
	s.slurm(ash, "scancel", first)
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
		t.Errorf("its history is %v", job.History)
	}
	s.nothingLeft()
}
