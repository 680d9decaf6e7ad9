package child

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/lobby"
)

func TestATaskThatIsMadeAfterARestoreMayHaveRun(t *testing.T) {
	r := newRig(t)
	value, _ := proto.Marshal(&rows.ChildState{Jobs: 900})
	value, _, err := Restore(CounterKey, value, lobby.Restoration{Skip: 5000})
	if err != nil || proto.Unmarshal(value, r.state) != nil {
		t.Fatal(value, err)
	}
	for number, want := range map[uint64]uint32{900: 2, 5901: 1} {
		id := core.JobID(r.cluster.Group, number)
		if r.submitJob(id, spec("u", 1, 100, 1), nil, r.env.Now()); r.findJob(id).Attempt != want {
			t.Errorf("job %d begins with attempt %d, want %d", id, r.findJob(id).Attempt, want)
		}
	}
}
