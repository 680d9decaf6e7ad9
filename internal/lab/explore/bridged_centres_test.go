package explore

import (
	"fmt"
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

// runOne runs a workflow to its end, and returns it and how far off its first promise was.
func (r *bridgedRun) runOne(t *testing.T, c *slurmCluster, change func(*tuttiv1.JobSpec)) (job *tuttiv1.Job, notice float64) {
	t.Helper()
	spec := &tuttiv1.JobSpec{
		Key: fmt.Sprint(r.sim.Now()), User: "ann", Limit: 60, Runtime: new(5.0), Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}, {Cluster: c.Name, Nodes: 3}},
	}
	if change != nil {
		change(spec)
	}
	var id uint64
	r.insist(&tuttiv1.SubmitRequest{Spec: spec}, func(answer proto.Message) { id = answer.(*tuttiv1.SubmitResponse).Job.Id })
	for end := r.sim.Now() + 7200; !jobspec.Finished(job.GetSummary().GetState()); {
		if r.sim.RunUntil(r.sim.Now() + 20); r.sim.Now() > end {
			t.Fatalf("it is still %v", job)
		}
		answer, _ := sim.Ask[*tuttiv1.GetResponse](r.sim, core.ParentGroup, &tuttiv1.GetRequest{Id: id}) // It is asked again.
		job = answer.GetJob()
	}
	for _, event := range job.History {
		if event.Start != 0 && notice == 0 {
			notice = event.Start - event.At
		}
	}
	return job, notice
}

func TestAStartOnSlurmOutlastsLongPrologsAFailoverAndASickNode(t *testing.T) {
	t.Parallel()
	for _, how := range []slurmsim.Sickness{slurmsim.Fails, slurmsim.Hangs} {
		r, c := quietBridgedRun(t)
		c.Prolog, c.Epilog = func() time.Duration { return 140 * time.Second }, func() time.Duration { return 90 * time.Second }
		var notices []float64
		for i := range 12 {
			if i == 10 {
				r.sim.Inject(&trace.Line{Fault: trace.Kill, For: 5, Target: c.Name, Who: trace.AllReplicas})
				c.Sicken(1, how, 24*time.Hour)
			}
			job, notice := r.runOne(t, c, nil)
			if notices = append(notices, notice); job.Attempt != 1 || job.Summary.State != tuttiv1.State_STATE_COMPLETED {
				t.Fatalf("workflow %d has the history %v", i, job.History)
			}
			r.sim.RunUntil(r.sim.Now() + 100)
		}
		if t.Logf("the notices were %.0f", notices); notices[10] > 0.7*notices[0] {
			t.Errorf("the notices were %.0f", notices)
		}
	}
}

func TestAPrologThatOutgrowsAllGuessesCostsFewStarts(t *testing.T) {
	t.Parallel()
	r, c := quietBridgedRun(t)
	c.Prolog = func() time.Duration { return 15 * time.Minute }
	for _, attempts := range []uint32{2, 1} {
		if job, _ := r.runOne(t, c, nil); job.Attempt != attempts {
			t.Errorf("its history is %v", job.History)
		}
	}
}

func TestAStageInOnSlurmEndsBeforeTheStartOrFailsItsWorkflow(t *testing.T) {
	t.Parallel()
	r, c := quietBridgedRun(t)
	stage := func(spec *tuttiv1.JobSpec) { spec.Pieces[1].PrepareLimit = 600 }
	job, notice := r.runOne(t, c, stage)
	if wait := job.Runs[1].Started - job.Summary.Submitted; job.Attempt != 1 || notice < 600 || wait < 300 || wait > 330 {
		t.Errorf("it waited for %.0f s, and its history is %v", wait, job.History)
	}
	plain, _ := r.runOne(t, c, nil)
	staged := 300 * float64(job.Spec.Pieces[1].Nodes)
	if more := job.Summary.NodeSeconds - plain.Summary.NodeSeconds; more < staged || more > 1.05*staged {
		t.Errorf("a stage-in of %.0f node-seconds was charged %.0f", staged, more)
	}
	c.pilots.StageTrouble = "on b1: exit code 3"
	job, _ = r.runOne(t, c, stage)
	if runs, _ := r.runsOf(job.Summary.Id); runs != nil || job.Summary.State != tuttiv1.State_STATE_FAILED || !strings.Contains(job.Summary.Reason, "exit code 3") {
		t.Errorf("it is %v", job.Summary)
	}
	if charge := job.Summary.NodeSeconds; charge < staged || charge > 1.05*staged {
		t.Errorf("a stage-in that failed after %.0f node-seconds was charged %.0f", staged, charge)
	}
}

// A new leader has yet to hear from a pilot that has long been at its gate. That is no prolog that hangs, or that was slow.
func TestAFailoverAtTheGateCostsNoStartAndTeachesNothing(t *testing.T) {
	t.Parallel()
	r, c := quietBridgedRun(t)
	c.Prolog = func() time.Duration { return 140 * time.Second }
	var usual float64
	for range 8 {
		_, usual = r.runOne(t, c, nil)
	}
	for _, before := range []float64{300, 90, 30} {
		job, _ := r.runOne(t, c, func(spec *tuttiv1.JobSpec) {
			spec.Begin, spec.FixedStart = r.clock.Now().Seconds()+900, true
			r.sim.At(r.sim.Now()+900-before, func() { r.sim.Inject(&trace.Line{Fault: trace.Kill, For: 5, Target: c.Name, Who: trace.Leader}) })
		})
		if _, notice := r.runOne(t, c, nil); job.Attempt != 1 || notice > usual {
			t.Errorf("after a failover %g s before T the notice went from %.0f s to %.0f s, and the history is %v", before, usual, notice, job.History)
		}
	}
}

func TestAPrologThatHangsOnANewSiteLengthensOnlyTheNextLead(t *testing.T) {
	t.Parallel()
	r, c := quietBridgedRun(t)
	c.Prolog = func() time.Duration { return 20 * time.Second }
	c.Sicken(1, slurmsim.Hangs, 24*time.Hour)
	job, guess := r.runOne(t, c, nil)
	if _, notice := r.runOne(t, c, nil); job.Attempt != 2 || notice > guess+5 {
		t.Errorf("the notice went from %.0f s to %.0f s, after %v", guess, notice, job.History)
	}
}
