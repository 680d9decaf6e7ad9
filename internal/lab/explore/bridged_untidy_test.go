package explore

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/lab/trace"
)

func (r *bridgedRun) wantCompletedOnce(t *testing.T, seconds float64, id *uint64) *tuttiv1.Job {
	t.Helper()
	job := r.jobAt(t, seconds, id)
	if job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.Attempt != 1 {
		t.Fatalf("at %g s, attempt %d is %v", seconds, job.Attempt, job.Summary)
	}
	return job
}

func TestAPieceThatCallsOutlastsListingsThatLackItsJob(t *testing.T) {
	t.Parallel()
	for _, unprivileged := range []bool{false, true} {
		r, a, b := twoSlurms(t, 12, unprivileged)
		r.sim.RunUntil(20)
		id := r.couple("ann", 4, a, b, func(spec *tuttiv1.JobSpec) { spec.Runtime = new(300.0) })
		r.sim.RunUntil(100)
		a.Unlisted = true
		r.sim.RunUntil(200)
		a.Unlisted = false
		r.wantCompletedOnce(t, 400, id)
	}
}

func TestPilotsThatSlurmTakesAndDoesNotListAreFew(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	r.occupy(a, 35*time.Minute)
	r.sim.RunUntil(20)
	a.Unlisted = true
	id := r.couple("ann", 4, a, b, nil)
	if r.sim.RunUntil(1820); a.Taken > 10 {
		t.Errorf("Slurm took %d in half an hour", a.Taken)
	}
	a.Unlisted = false
	r.wantCompletedOnce(t, 5400, id)
}

func TestALostAnswerToASubmissionHoldsNoWorkflowUp(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	r.sim.RunUntil(20)
	a.LostAnswers = 1
	first := r.couple("ann", 4, a, b, nil)
	r.sim.RunUntil(25)
	second := r.couple("ann", 4, a, b, nil)
	r.wantCompletedOnce(t, 110, first)
	if r.wantCompletedOnce(t, 110, second); a.Taken != 2 {
		t.Errorf("Slurm took %d pilots", a.Taken)
	}
}

func TestWorkflowsPastMaxSubmitJobsWaitAndLetTheOthersStart(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	a.MaxSubmitJobs = 2
	r.sim.RunUntil(20)
	var ids []*uint64
	for range 5 {
		ids = append(ids, r.couple("ann", 1, a, b, nil))
	}
	for _, id := range ids {
		r.wantCompletedOnce(t, 900, id)
	}
}

func TestAPilotAsksForLessUntilItFitsItsQOS(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	a.MaxWall = 30 * time.Minute
	r.sim.RunUntil(20)
	fits := r.couple("ann", 4, a, b, nil)
	whole := r.couple("ann", 4, a, b, func(spec *tuttiv1.JobSpec) { spec.Limit = a.MaxWall.Seconds() })
	r.wantCompletedOnce(t, 120, fits)
	if job := r.jobAt(t, 120, whole).Summary; job.State != tuttiv1.State_STATE_FAILED || !strings.Contains(job.Reason, "shorten its time limit") {
		t.Errorf("with no time to wait, it is %v", job)
	}
}

func TestAPilotDoesNotIdleForAStartThatIsFarOff(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	b.Conf.Settings.Unprivileged = false
	b.Run("dan", b.Nodes, 50*time.Minute, slurmsim.Sleep(r.clock, 49*time.Minute, false))
	r.sim.RunUntil(20)
	r.wantCompletedOnce(t, 3400, r.couple("ann", 4, a, b, nil))
	if idle := a.Stats.PilotSeconds/4 - 60; idle > 900 {
		t.Errorf("its early piece idled for %.0f s", idle)
	}
}

func TestAPilotWaitsOutTheLeadTimeOfAPartnerThatHasRoom(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	b.Conf.Settings.Unprivileged, b.Conf.Settings.LeadTime = false, 10*time.Minute
	r.sim.RunUntil(20)
	if r.wantCompletedOnce(t, 800, r.couple("ann", 4, a, b, nil)); a.Taken != 1 {
		t.Errorf("that took %d pilots", a.Taken)
	}
}

func TestIdleLeavesOutTheTimeThatItsBridgeWasDown(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	r.occupy(b, 10*time.Minute)
	r.sim.RunUntil(20)
	id := r.couple("ann", 4, a, b, nil)
	r.sim.RunUntil(100)
	r.sim.Inject(&trace.Line{Fault: trace.Kill, For: 3000, Target: a.Name, Who: trace.AllReplicas})
	if job := r.wantCompletedOnce(t, 9000, id); job.Runs[0].Idle > a.Stats.PilotSeconds/4-60+5 {
		t.Errorf("it is said to have idled for %.0f s, and its jobs ran for %.0f s", job.Runs[0].Idle, a.Stats.PilotSeconds/4)
	}
}

func TestASilenceKeepsItsDateWhileTheLeadChanges(t *testing.T) {
	t.Parallel()
	r, a, b := twoSlurms(t, 12, true)
	r.sim.RunUntil(20)
	id := r.couple("ann", 4, a, b, func(spec *tuttiv1.JobSpec) { spec.Runtime = new(500.0) })
	r.sim.RunUntil(130)
	b.CutOff, b.pilots.CutOff = true, true
	if since := r.jobAt(t, 400, id).Summary.Silence.GetSince() - r.sim.Zero().Seconds(); since < 128 || since > 130 {
		t.Errorf("a silence from 130 s is dated %.0f s", since)
	}
}
