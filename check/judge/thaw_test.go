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

// The job starts at 100, and its limit and grace end at 165. Its script lives until the thaw, and it is charged nothing.
func TestACancelledJobIsGivenUpWithoutAnEvent(t *testing.T) {
	for name, test := range map[string]struct {
		excused               bool
		state                 string
		ended, freeze, thawed float64
		agent                 string
	}{
		"frozen until long after":  {true, record.Cancelled, 101, 100.5, 175, "a-agent-1"},
		"thawed just after":        {false, record.Cancelled, 101, 100.5, 167, "a-agent-1"},
		"thawed before":            {false, record.Cancelled, 101, 100.5, 160, "a-agent-1"},
		"frozen only after":        {false, record.Cancelled, 101, 166, 175, "a-agent-1"},
		"another agent":            {false, record.Cancelled, 101, 100.5, 175, "a-agent-2"},
		"cancelled after the thaw": {false, record.Cancelled, 175.5, 100.5, 175, "a-agent-1"},
		"not cancelled":            {false, record.Completed, 175.5, 100.5, 175, "a-agent-1"},
	} {
		f := honest()
		f.note(plain).Last = test.thawed
		f.fault(record.Freeze, test.freeze, test.thawed, test.agent)
		end := f.end(plain)
		end.State, end.Ended, end.NodeSeconds, end.History = test.state, test.ended, 0, []record.Event{{At: test.ended}}
		if test.state == record.Cancelled {
			f.call(record.Cancel, test.ended, "plain").ID = plain
		}
		if excused := len(Judge(&f.Record).failures[notUnder]) == 0; excused != test.excused {
			t.Errorf("%s: excused is %v", name, excused)
		}
	}
}
