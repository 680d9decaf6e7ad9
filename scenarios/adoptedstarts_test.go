package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// begunAfterTheBackup has a job start on a1 and on, between the backup of its cluster and the restore, which is at 20 s.
func begunAfterTheBackup(t *testing.T, spec *tuttiv1.JobSpec) (*stage, uint64) {
	s := machines(t)
	s.restore("a", 5, 15, 20)
	s.RunUntil(1)
	spec.Limit, spec.Held = 3600, true
	id := s.submitTo(clusterA, spec)
	s.RunUntil(10)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
	s.wantAllAt(14, tuttiv1.State_STATE_RUNNING, id)
	return s, id
}

func TestAJobThatIsReleasedAfterARestoreDoesNotRunBesideItsSilentSelf(t *testing.T) {
	s, id := begunAfterTheBackup(t, &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}}})
	s.RunUntil(40)
	s.silence(trace.Isolate, "a1", 60)
	s.RunUntil(60)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
	s.wantAllAt(80, tuttiv1.State_STATE_UNKNOWN, id)
	s.wantAllAt(120, tuttiv1.State_STATE_RUNNING, id)
	if job := ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: id}).Job; job.Attempt != 1 {
		t.Errorf("it has been started again: %v", job)
	}
}

func TestAJobOfWhichOnlyAPartIsFoundAfterARestoreIsStoppedAndNotRunAgain(t *testing.T) {
	s, id := begunAfterTheBackup(t, &tuttiv1.JobSpec{NoRequeue: true, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 2}}})
	s.silence(trace.Isolate, "a2", 300)
	s.RunUntil(40)
	if job := ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: id}).Job; !strings.Contains(job.Summary.Reason, "it had been started") {
		t.Errorf("a plain release would run it again: %v", job)
	}
	all := s.submitTo(clusterA, &tuttiv1.JobSpec{Limit: 10, Runtime: new(1.0), Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 4}}})
	s.wantAllAt(340, tuttiv1.State_STATE_COMPLETED, all)
	s.wantAllAt(340, tuttiv1.State_STATE_PENDING, id)
}

func TestAnAdoptedJobsFalseStartIsNoRestart(t *testing.T) {
	s := machines(t)
	s.restore("a", 5, 40, 45)
	s.RunUntil(1)
	id := s.submitTo(clusterA, &tuttiv1.JobSpec{Limit: 3600, Held: true, NoRequeue: true, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 4}}})
	s.RunUntil(10)
	s.silence(trace.Isolate, "a1", 10)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
	s.wantAllAt(60, tuttiv1.State_STATE_RUNNING, id)
	if job := ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: id}).Job; job.Attempt != 2 || job.FalseStarts != 1 {
		t.Errorf("it came back as %v", job)
	}
}
