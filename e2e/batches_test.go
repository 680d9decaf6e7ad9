package e2e

import (
	"context"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestASingletonWaitsForANamesakeInItsOwnBatch(t *testing.T) {
	s := newSite(t)
	first, second := s.spec(1, time.Minute, "true"), s.spec(1, time.Minute, "true")
	first.Name, first.Held = "chain", true
	second.Name, second.After = "chain", []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_SINGLETON}}
	results := s.client.SubmitBatch(s.ctx, []*tuttiv1.JobSpec{first, second})
	if got := results[1]; got.Job.GetCause() != tuttiv1.Cause_CAUSE_DEPENDENCY {
		t.Errorf("the singleton is %v, %v", got.Job, got.Err)
	}
}

func TestADependencyOnASilentSchedulerFailsOnlyItsOwnJobOfABatch(t *testing.T) {
	s := newSite(t)
	far, plain, dependent := s.spec(1, time.Minute, "true"), s.spec(1, time.Minute, "true"), s.spec(1, time.Minute, "true")
	far.Pieces[0].Cluster, far.Held = "birch", true
	dependent.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: s.submit(far).Id}}
	s.kill(birch, trace.AllReplicas)
	ctx, cancel := context.WithTimeout(s.ctx, 15*time.Second)
	defer cancel()
	if results := s.client.SubmitBatch(ctx, []*tuttiv1.JobSpec{plain, dependent}); results[0].Err != nil || results[1].Err == nil {
		t.Errorf("the results are %v", results)
	}
}
