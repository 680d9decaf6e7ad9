package judge

import (
	"testing"

	"tutti/check/record"
)

// The start is given up 18 s into the silence. The agent is back long before T, so the hold could have been filled.
func TestAShortageThatEndsBeforeTheStartDoesNotCoverGivingItUp(t *testing.T) {
	f := shortage()
	f.Faults[0].From, f.Faults[0].To = 80, 99
	f.end(flow).History = []record.Event{{At: 81, T: 110}, {At: 98}, {At: 115, T: 140}, {At: 140}}
	if len(Judge(&f.Record).failures[kept]) == 0 {
		t.Error("it is excused")
	}
}
