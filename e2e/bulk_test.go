package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func TestEveryTaskOfTheLargestArrayIsChangedByName(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	sh.run(0, "submit", "-M", "ash", "-t", "1m", "--begin", "+1h", "--array", fmt.Sprint("1-", jobspec.MaxTasks))
	var tasks []string
	for index := range jobspec.MaxTasks {
		tasks = append(tasks, fmt.Sprint("1000001001_", index+1))
	}
	for _, step := range [][2]string{{"hold", "held"}, {"cancel", "cancelled"}} {
		if out := sh.run(0, append(step[:1:1], tasks...)...); strings.Count(out, "\n") != len(tasks) || strings.Count(out, step[1]) < len(tasks) {
			t.Errorf("%s printed %d lines:\n%.500s", step[0], strings.Count(out, "\n"), out)
		}
	}
}

// chain submits a held job on the first cluster, and an ensemble that waits for it to end in any way.
func (s *site) chain(tasks string) (job, ensemble uint64) {
	first, second := s.spec(1, time.Minute, "true"), s.spec(1, time.Minute, "true", "true")
	first.Held = true
	job = s.submit(first).Id
	second.Array, second.After = &tuttiv1.Array{Indices: tasks}, []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: job}}
	return job, s.submit(second).Id
}

func TestACancelOnTwoSchedulersStartsNothingThoughALeaderDies(t *testing.T) {
	s := newSite(t)
	job, ensemble := s.chain("1-5000")
	done := make(chan client.Outcomes)
	go func() {
		done <- s.client.Change(s.ctx, 0, &tuttiv1.ChangeRequest{Ids: []uint64{job, ensemble}, Cancel: true, Describe: true})
	}()
	s.finish(job, tuttiv1.State_STATE_CANCELLED)
	s.kill(parent, trace.Leader)
	for _, o := range <-done {
		if o.Job.GetState() != tuttiv1.State_STATE_CANCELLED || o.Job.Start != 0 {
			t.Errorf("job %d is %v: %v", o.ID, o.Job, o.Err)
		}
	}
}

func TestACancelEndsNothingWhileASchedulerOfItsJobsIsDown(t *testing.T) {
	s := newSite(t)
	job, ensemble := s.chain("1")
	s.kill(parent, trace.AllReplicas)
	outcomes := s.client.Change(s.ctx, 3*time.Second, &tuttiv1.ChangeRequest{Ids: []uint64{job, ensemble}, Cancel: true})
	if got := must(s.client.Peek(s.ctx, job))(t).Summary; !errors.Is(outcomes[0].Err, client.ErrUnavailable) || got.State != tuttiv1.State_STATE_PENDING {
		t.Errorf("the job is %v, and the cancel said: %v", got.State, outcomes.Err())
	}
	must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: job, Held: new(false)}))(t)
	s.finish(job, tuttiv1.State_STATE_COMPLETED)
}
