package judge

import (
	"testing"

	"tutti/check/record"
)

// The job's limit and grace end at 165. Its agent wakes at 166, before anybody has given it up.
func TestAFreezeExcusesNothingIfTheJobEndsAfterIt(t *testing.T) {
	f := honest()
	f.note(plain).Last, f.note(plain).Exit = 166, nil
	f.task("a01", 180)
	f.fault(record.Freeze, 164, 166, "a-agent-1")
	f.end(plain).Ended, f.end(plain).History = 166.1, []record.Event{{At: 166.1}}
	f.upkeep(record.Book, 175, 176)
	if len(Judge(&f.Record).failures[reported]) == 0 {
		t.Error("its task need not be reported to a window")
	}
	f.Notes = f.Notes[:len(f.Notes)-1]
	f.end(plain).NodeSeconds = 0
	if len(Judge(&f.Record).failures[notUnder]) == 0 {
		t.Error("it may be free")
	}
}
