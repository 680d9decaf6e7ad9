package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// behindARestoresFence returns a script for three nodes that waits for the fourth's fence, and a later job that waits for that.
func behindARestoresFence(t *testing.T) (fenced, later *tuttiv1.Summary) {
	s := machines(t)
	s.restore("a", 10, 30, 35)
	s.RunUntil(5)
	submit := func(held bool) uint64 {
		pieces := []*tuttiv1.Piece{{Cluster: "a", Nodes: 3, Script: &tuttiv1.Script{Text: "true", Dir: "/"}}}
		return ask[*tuttiv1.SubmitResponse](s, "a", &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{User: "ann", Limit: 60, Held: held, Pieces: pieces}}).Job.Id
	}
	get := func(id uint64) *tuttiv1.Summary {
		return ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: id}).Job.Summary
	}
	first := submit(true)
	s.RunUntil(29)
	s.silence(trace.Isolate, "a4", hour)
	s.RunUntil(50)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: first, Held: new(false)})
	second := submit(false)
	s.RunUntil(60)
	fenced, later = get(first), get(second)
	s.RunUntil(300)
	if get(first).State != pending {
		t.Fatalf("it has not waited: %v", get(first))
	}
	if get(second).State != pending || later.Start > s.Zero().Seconds()+300 {
		later = nil // Its start was not too early.
	}
	return fenced, later
}

func TestAJobBehindARestoresFenceIsGivenNoStart(t *testing.T) {
	if fenced, _ := behindARestoresFence(t); fenced.Start != 0 || fenced.Forecast != nil {
		t.Errorf("it is shown as %v", fenced)
	}
}

func TestALaterJobIsGivenNoStartBeforeARestoresFence(t *testing.T) {
	if _, later := behindARestoresFence(t); later.GetStart() != 0 {
		t.Errorf("it still waits, minutes after its reserved start: %v", later)
	}
}
