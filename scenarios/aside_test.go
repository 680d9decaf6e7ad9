package scenarios

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The tasks need the whole cluster, of which half is busy. A slow disk draws the change out.
func TestALargeCancelHoldOrReleaseKeepsNobodyFromStarting(t *testing.T) {
	changes := map[string]*tuttiv1.ChangeRequest{"cancel": {Cancel: true}, "hold": {Held: new(true)}, "release": {Held: new(false)}}
	for home, pieces := range map[string][]trace.Piece{"a": {on("a", 8)}, parent: {on("a", 8), on("b", 1)}} {
		for name, change := range changes {
			t.Run(name+" at "+home, func(t *testing.T) {
				s, array := replicated(t), job("array", "bob", hour, pieces...)
				array.Tasks, array.Held = 6000, new(name == "release")
				s.send(0, job("busy", "bob", day, on("a", 4)))
				s.send(1, array)
				slow := fault(sim.SlowDisk, home, trace.AllReplicas, 30)
				slow.By = 0.3
				s.send(15, slow)
				s.send(17, job("later", "zed", minute, on("a", 1)))
				s.RunUntil(16)
				request, answered := proto.CloneOf(change), 0.0
				request.Ids = []uint64{s.Number("array")}
				s.Call(core.GroupOf(request.Ids[0]), "bob", request, func(_ proto.Message, err error) {
					if err == nil {
						answered = s.Now()
					}
				})
				s.RunUntil(40)
				later := s.get("later").Summary
				if start := later.Start - s.Zero().Seconds(); later.State != running || start > answered-1 {
					t.Errorf("the change was made by %.1f s, and the other job is %v from %.1f s", answered, later.State, start)
				}
			})
		}
	}
}
