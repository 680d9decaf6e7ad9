package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestAStartSinceTheBackupShowsThatWhatItWaitedForHadEnded(t *testing.T) {
	for _, group := range []string{"a", parent} {
		t.Run(group, func(t *testing.T) {
			s := replicated(t)
			submit := func(runtime float64, array *tuttiv1.Array, after ...uint64) uint64 {
				spec := &tuttiv1.JobSpec{User: "ann", Limit: runtime + 1, Runtime: &runtime, Array: array, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}}}
				if group == parent {
					spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: "b", Nodes: 1})
				}
				for _, id := range after {
					spec.After = append(spec.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: id})
				}
				return ask[*tuttiv1.SubmitResponse](s, group, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
			}
			get := func(id uint64) *tuttiv1.Summary {
				return ask[*tuttiv1.GetResponse](s, group, &tuttiv1.GetRequest{Id: id}).Job.Summary
			}
			first := submit(15, nil)
			second := submit(5, nil, first)
			array := submit(100, &tuttiv1.Array{Indices: "1-3", Throttle: 2}, second)
			s.restore(group, 8, 40, 50)
			s.RunUntil(80)
			for _, id := range []uint64{second, first} {
				if job := get(id); job.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
					t.Errorf("it would be released with all the others: %v", job)
				}
				ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: id, Settle: completed})
			}
			s.RunUntil(90)
			ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: array, Held: new(false)})
			s.RunUntil(310)
			if job := get(array); job.State != tuttiv1.State_STATE_COMPLETED {
				t.Errorf("the array is %v", job)
			}
		})
	}
}

func TestAStartAfterAnyEndShowsNothingOfWhatThatJobWaitedFor(t *testing.T) {
	s := replicated(t)
	s.send(0, notBefore(hour, job("late", "ann", 5, on("a", 1))))
	s.send(1, gated(job("merge", "ann", 5, on("a", 1)), trace.Gates{AfterOK: []string{"late"}}))
	s.send(2, gated(job("alert", "ann", 100, on("a", 1)), trace.Gates{AfterAny: []string{"merge"}}))
	s.restore("a", 5, 20, 25)
	s.RunUntil(10)
	ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: s.Number("merge")})
	s.RunUntil(40)
	s.wantFate("merge", tuttiv1.State_STATE_PENDING, "a job that waited for it shows that it has ended")
	s.wantFate("late", tuttiv1.State_STATE_PENDING, "held after a restore")
}
