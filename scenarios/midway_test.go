package scenarios

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// A slow disk draws the change out, and no pass runs on the cluster meanwhile.
func TestALongChangeCostsNobodyAPromisedStart(t *testing.T) {
	promiseThrough(t, &tuttiv1.ChangeRequest{Priority: new(int32(1))})
}

func TestALongCancelCostsNobodyAPromisedStart(t *testing.T) {
	promiseThrough(t, &tuttiv1.ChangeRequest{Cancel: true})
}

func promiseThrough(t *testing.T, like *tuttiv1.ChangeRequest) {
	for home, pieces := range map[string][]trace.Piece{"a": {on("a", 1)}, parent: {on("a", 1), on("b", 1)}} {
		for _, lost := range []string{"a", parent} {
			t.Run(home+", and the leader of "+lost, func(t *testing.T) {
				s, array := replicated(t), held(job("array", "bob", hour, pieces...))
				array.Tasks = 20_000
				s.send(0, array)
				s.book(20, 60, 4)
				slow := fault(sim.SlowDisk, home, trace.AllReplicas, 30)
				slow.By = 0.3
				s.send(15, slow)
				s.send(17, fault(trace.Kill, lost, trace.Leader, 5))
				s.send(17, job("later", "zed", hour, on("a", 1)))
				s.RunUntil(16)
				change := proto.CloneOf(like)
				change.Ids, change.Key = []uint64{s.Number("array")}, "k"
				s.Call(core.GroupOf(change.Ids[0]), "root", change, func(proto.Message, error) {})
				s.RunUntil(60)
				promised, later := s.get("w").Summary, s.get("later").Summary
				if promised.State != running || promised.Start > s.Zero().Seconds()+25 {
					t.Errorf("the workflow is %v", promised)
				}
				// A cluster does not wait for a parent that is so slow to find a new leader.
				if waited := later.Start > promised.Start; later.State != running || waited == (like.Cancel || home == parent && lost == parent) {
					t.Errorf("the job that came midway is %v", later)
				}
			})
		}
	}
}
