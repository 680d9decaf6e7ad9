package audit

import (
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func TestARestoreExcusesOnlyTheSecondRunThatItCouldNotKnowOf(t *testing.T) {
	ranTwice := func() draft {
		d := good()
		d.Faults = []record.Fault{{At: 95, Fault: trace.Kill, Target: "a", Who: trace.AllReplicas, For: 2, Backup: new(40.0)}}
		d.Halts = []record.Halt{{ID: "two", At: 98}}
		d.Updates = []record.Update{{ID: "two", Due: 290, Sent: 290, Replied: 290.1, Answer: record.OK, Held: new(false)}}
		d.addRun("two", 2, "a[1-2]", 300, 340, record.Completed)
		return d
	}
	verdicts{
		"its cluster was restored":     {false, func(draft) {}},
		"the backup had its start":     {false, func(d draft) { d.Faults[0].Backup = new(60.0) }},
		"the backup had its end":       {true, func(d draft) { d.Faults[0].Backup = new(94.0) }},
		"another cluster was restored": {true, func(d draft) { d.Faults[0].Target = "b" }},
		"the parent was restored":      {true, func(d draft) { d.Faults[0].Target = trace.Parent }},
		"the release was refused":      {true, func(d draft) { d.Updates[0].Answer = record.Refused }},
	}.check(t, ranTwice, "and ran again")
	verdicts{
		"the backup lacked its start": {false, func(draft) {}},
		"the backup had its start":    {true, func(d draft) { d.Faults[0].Backup = new(60.0) }},
		"a second run was asked for":  {false, func(d draft) { d.Faults[0].Backup, d.Updates[0].Rerun = new(60.0), true }},
	}.check(t, func() draft {
		d := ranTwice()
		d.submit("two").NoRequeue = true
		return d
	}, "although it was not to be requeued")
}
