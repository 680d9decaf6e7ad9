//go:build slurm

package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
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
	// Just after one of backfill's passes, nothing says which nodes the next job needs: the bridge reads no constraint with a count.
	marker := s.queue("--nodes=3", "--time=1")
	s.awaitPlan(marker)
	higher := s.queue("--constraint=rare*1", "--time=30")
	s.slurm(ash, "scancel", marker)
	id := s.submit(s.workflow("true", "true")).Id
	first, held := s.reservation(), time.Now()
	gone := s.eventually("the hold to go", func() bool {
		return !strings.Contains(s.slurm(ash, "scontrol", "show", "reservation"), "ReservationName="+first+" ")
	})
	// The bridge looks once a second, and then acts.
	s.within("the hold's going", held, gone, 32*time.Second)
	job := s.await(id, "another promise", func(job *tuttiv1.Job) bool {
		return job.Attempt > 1 && job.Summary.State == tuttiv1.State_STATE_PROMISED
	})
	if !slices.ContainsFunc(job.History, func(e *tuttiv1.Event) bool { return strings.Contains(e.Text, "delayed Slurm's job "+higher) }) {
		t.Errorf("its history is %v", job.History)
	}
	time.Sleep(35 * time.Second)
	if at := s.plan(higher); at.After(due.Add(time.Minute)) {
		t.Errorf("the higher job is planned %v late", at.Sub(due))
	}
}
