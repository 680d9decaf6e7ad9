package child

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

func TestARestoreChargesAPreemptiblePieceAtItsRate(t *testing.T) {
	const runTable, second = 'm', int64(time.Second)
	for preemptible, want := range map[bool]float64{false: 400, true: 100} {
		arrears := NewArrears(core.Time(101*second), time.Hour, 0.25)
		drop := func(key core.Key, row proto.Message) {
			value, err := proto.Marshal(row)
			if err = errors.Join(err, arrears.Drop(key, value)); err != nil {
				t.Fatal(err)
			}
		}
		drop(holdKey(7, 1), &rows.ChildHold{Part: &wire.Part{Job: 7, Pieces: []*tuttiv1.Piece{{Nodes: 4}}}, Tasks: []*wire.Task{{}}})
		drop(core.NumberKey(runTable, 7, 1<<32), &rows.FleetRun{Job: 7, Attempt: 1, Task: &wire.Task{Preemptible: preemptible}, Status: &wire.RunStatus{Started: second}})
		changes, err := arrears.Rest()
		got := &rows.ChildUsage{}
		if err != nil || len(changes) != 1 || proto.Unmarshal(changes[0].Value, got) != nil || got.NodeSeconds != want {
			t.Errorf("it owes %v, want %v node-seconds (%v)", got, want, err)
		}
	}
}
