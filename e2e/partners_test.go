package e2e

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// toldLimit is how long a stubborn piece may outlive the news of its partner's
// failure: the kill grace, and as long again for the news to travel.
const toldLimit = 10 * time.Second

const failsWhenTold = "until [ -e fail ]; do sleep 0.1; done; exit 7"

func (s *site) failedOnBirch(id uint64, reason string) {
	s.Helper()
	job := s.finish(id, tuttiv1.State_STATE_FAILED)
	if job.Attempt != 1 || !strings.Contains(job.Summary.Reason, "piece 1 on birch") || !strings.Contains(job.Summary.Reason, reason) {
		s.Errorf("job = %v", job)
	}
}

// unlaunchable returns a workflow whose second piece has no folder to run in.
func (s *site) unlaunchable() *tuttiv1.JobSpec {
	spec := s.spec(4, 10*time.Minute, stubborn, "true")
	spec.Pieces[1].Script.Dir = "/no/such/folder"
	return spec
}

func TestFailureAtLaunchEndsThePartner(t *testing.T) {
	s := newSite(t)
	promise := s.promise(s.unlaunchable(), 3*time.Second)
	s.failedOnBirch(promise.Id, "working folder")
	after := s.finish(s.submit(s.spec(4, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	s.within("freeing the partner's nodes", timeOf(promise.Start), timeOf(after.Runs[0].Started), toldLimit)
}

func TestFailureAtLaunchEndsThePartnerWithTheParentDown(t *testing.T) {
	s := newSite(t)
	promise := s.promise(s.unlaunchable(), 4*time.Second)
	s.await(promise.Id, "go", armed)
	// By now the children have go, and the pieces have not started.
	time.Sleep(time.Until(timeOf(promise.Start)) - time.Second)
	restart := s.kill(parent, trace.AllReplicas)
	s.within("the death of the partner", timeOf(promise.Start), s.deathOfStubborn(), aloneLimit)
	check(t, restart())
	s.failedOnBirch(promise.Id, "working folder")
}

func TestFailureMidRunEndsThePartner(t *testing.T) {
	s := newSite(t)
	id := s.submit(s.spec(4, 10*time.Minute, stubborn, failsWhenTold)).Id
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.read("pid")
	s.touch("fail")
	s.within("the death of the partner", time.Now(), s.deathOfStubborn(), toldLimit)
	s.failedOnBirch(id, "exit code 7")
}

func TestFailureMidRunEndsThePartnerOnceTheParentIsBack(t *testing.T) {
	s := newSite(t)
	id := s.submit(s.spec(4, 10*time.Minute, stubborn, failsWhenTold)).Id
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	time.Sleep(time.Second)
	restart := s.kill(parent, trace.AllReplicas)
	s.touch("fail")
	time.Sleep(time.Second)
	check(t, restart())
	must(s.Leader(s.ctx, parent))(t)
	s.within("the death of the partner", time.Now(), s.deathOfStubborn(), toldLimit)
	s.failedOnBirch(id, "exit code 7")
}

func TestCancelEndsEveryPiece(t *testing.T) {
	s := newSite(t)
	id := s.submit(s.spec(4, 10*time.Minute, "sleep 600", stubborn)).Id
	s.read("pid")
	must(s.client.Cancel(s.ctx, id))(t)
	s.within("the death of a piece", time.Now(), s.deathOfStubborn(), toldLimit)
	s.finish(id, tuttiv1.State_STATE_CANCELLED)
	s.finish(s.submit(s.spec(4, time.Minute, "true", "true")).Id, tuttiv1.State_STATE_COMPLETED)
}
