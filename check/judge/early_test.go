package judge

import (
	"testing"

	"tutti/check/record"
)

// The start is given up 18 s into the silence. Both agents are back long before T, so the hold could have been filled.
func TestAShortageThatEndsBeforeTheStartDoesNotCoverGivingItUp(t *testing.T) {
	f := shortage()
	for i := range f.Faults {
		f.Faults[i].From, f.Faults[i].To = 80, 99
	}
	script := f.note(plain)
	script.Launch, script.Start, script.Last = 79, 79, 81
	f.end(flow).History = []record.Event{{At: 81, T: 110}, {At: 98}, {At: 115, T: 140}, {At: 140}}
	if len(Judge(&f.Record).failures[kept]) == 0 {
		t.Error("it is excused")
	}
}
