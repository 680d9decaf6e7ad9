package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// A large array is changed a slice at a time. Each change here meets the loss of the leader.
func TestAChangeToALargeArrayIsWholeOrAbsent(t *testing.T) {
	const tasks = 1500
	for group, pieces := range map[string][]*tuttiv1.Piece{
		"a":    {{Cluster: "a", Nodes: 1}},
		parent: {{Cluster: "a", Nodes: 1}, {Cluster: "b", Nodes: 1}},
	} {
		for _, after := range []float64{0.0005, 0.002, 0.004} {
			t.Run(fmt.Sprint(group, " after ", after), func(t *testing.T) {
				s := replicated(t)
				interrupt := func() {
					s.RunUntil(s.Now() + 3)
					s.At(s.Now()+after, func() { s.Inject(fault(trace.Kill, group, trace.Leader, 1)) })
				}
				want := func(id uint64, test func(*tuttiv1.Summary) bool) {
					t.Helper()
					jobs := ask[*tuttiv1.ListResponse](s, group, &tuttiv1.ListRequest{Ids: []uint64{id}, SkipEstimates: true}).Jobs
					if len(jobs) != tasks {
						t.Fatalf("it has %d tasks", len(jobs))
					}
					for i, job := range jobs {
						if job.ArrayIndex != uint32(i+1) || job.Submitted != jobs[0].Submitted || !test(job) {
							t.Fatalf("task %d of %d is %v", i+1, len(jobs), job)
						}
					}
				}
				interrupt()
				spec := &tuttiv1.JobSpec{Key: "k", Limit: 1, Begin: s.Zero().Seconds() + hour, Pieces: pieces, Array: &tuttiv1.Array{Indices: fmt.Sprint("1-", tasks), Throttle: 3}}
				id := ask[*tuttiv1.SubmitResponse](s, group, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
				want(id, func(job *tuttiv1.Summary) bool {
					return (job.Cause == tuttiv1.Cause_CAUSE_THROTTLE) == (job.ArrayIndex > 3)
				})
				interrupt()
				ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: id, Key: "h", Held: new(true), Priority: new(int32(2))})
				want(id, func(job *tuttiv1.Summary) bool { return job.Cause == tuttiv1.Cause_CAUSE_HELD && job.Priority == 2 })
				interrupt()
				ask[*tuttiv1.CancelResponse](s, group, &tuttiv1.CancelRequest{Id: id})
				want(id, func(job *tuttiv1.Summary) bool { return job.State == tuttiv1.State_STATE_CANCELLED })
			})
		}
	}
}
