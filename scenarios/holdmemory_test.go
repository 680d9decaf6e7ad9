package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
)

func TestAWorkflowIsToldThatItWaitsForMemory(t *testing.T) {
	t.Parallel()
	config, err := site.Parse("stage.toml", []byte("name = 'stage'\n[[cluster]]\nname = 'a'\nnodes = [{ names = 'a[1-4]', cpus = 1, memory = '1G' }]\n"))
	if err != nil {
		t.Fatal(err)
	}
	config.Policy.MachineMemory = 40 << 20
	s := stageOf(t, config, sim.Options{})
	s.RunUntil(2)
	piece := func(bytes int) *tuttiv1.Piece {
		return &tuttiv1.Piece{Cluster: "a", Nodes: 1, Script: &tuttiv1.Script{Text: "#!/bin/sh\n" + strings.Repeat("#", bytes), Dir: "/"}}
	}
	submit := func(spec *tuttiv1.JobSpec) uint64 {
		return ask[*tuttiv1.SubmitResponse](s, map[int]string{1: "a", 2: "parent"}[len(spec.Pieces)], &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
	}
	var arrays []uint64
	for user := range 32 {
		arrays = append(arrays, submit(&tuttiv1.JobSpec{
			User: fmt.Sprint("u", user), Limit: 60, Held: true, Array: &tuttiv1.Array{Indices: "1"}, Pieces: []*tuttiv1.Piece{piece(500_000)},
		}))
	}
	id := submit(&tuttiv1.JobSpec{User: "ann", Limit: 60, Pieces: []*tuttiv1.Piece{piece(500_000), piece(500_001)}})
	for _, at := range []float64{20, 5 * minute} {
		s.RunUntil(at)
		if job := ask[*tuttiv1.GetResponse](s, "parent", &tuttiv1.GetRequest{Id: id}).Job.Summary; !strings.Contains(job.Reason, "no memory left") {
			t.Fatalf("at %v it is %v, and says %q", at, job.State, job.Reason)
		}
		if job := ask[*tuttiv1.ListResponse](s, "parent", &tuttiv1.ListRequest{}).Jobs[0]; !strings.Contains(job.Reason, "no memory left") {
			t.Errorf("at %v the queue says %q", at, job.Reason)
		}
	}
	ask[*tuttiv1.ChangeResponse](s, "a", &tuttiv1.ChangeRequest{Ids: arrays, Cancel: true})
	s.RunUntil(6 * minute)
	if job := ask[*tuttiv1.GetResponse](s, "parent", &tuttiv1.GetRequest{Id: id}).Job.Summary; job.State == tuttiv1.State_STATE_WAITING {
		t.Errorf("with memory free, it says %q", job.Reason)
	}
}
