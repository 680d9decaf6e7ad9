package audit

import (
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func TestARestoreUndoesOnlyTheAnswersSinceItsBackup(t *testing.T) {
	undone := func() draft {
		d := draft{&record.Record{Site: good().Site, Stop: &record.Stop{At: 100}}}
		d.addJob("j", "ann", 0, record.Unknown, trace.Piece{Cluster: "a", Nodes: 1})
		d.ask("j", 5, record.Pending)
		d.Cancels = []record.Cancel{{ID: "j", Due: 20, Replied: 20.1, Answer: record.OK}}
		d.Faults = []record.Fault{{At: 40, For: 10, Fault: trace.Kill, Target: "a", Who: trace.AllReplicas, Backup: new(10.0)}}
		d.Halts = []record.Halt{{ID: "j", At: 50}}
		d.ask("j", 60, record.Pending)
		return d
	}
	verdicts{
		"as it is":                      {false, func(draft) {}},
		"it is pending before the loss": {true, func(d draft) { d.ask("j", 30, record.Pending) }},
		"the backup has the cancel":     {true, func(d draft) { d.Faults[0].Backup = new(25.0) }},
		"the restore did not hold it":   {true, func(d draft) { d.Halts = nil }},
	}.check(t, undone, "fit no single order")
}
