package lobby

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

func TestAnArrayThatEndedWhileItWaitedShowsNothingByADetachedTasksStart(t *testing.T) {
	for _, unmet := range [][]*tuttiv1.Dependency{nil, {{Job: 1001}}} {
		row := &rows.LobbyArray{After: unmet, Over: newTally()}
		row.Over.Started = 1
		value, err := proto.Marshal(row)
		if err != nil {
			t.Fatal(err)
		}
		if waits, err := WaitsOf(core.NumberKey(finishedTable, 2001), value); err != nil || waits.Ran != (unmet == nil) {
			t.Errorf("with %v unmet, it says %+v: %v", unmet, waits, err)
		}
	}
}
