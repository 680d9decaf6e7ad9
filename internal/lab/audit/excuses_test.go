package audit

import (
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func TestARestoreMayFailOnlyAWorkflowThatItLacksAndThatNeedsAStart(t *testing.T) {
	failed := func() draft {
		d := good()
		d.unstart("w", "a", "b")
		d.final("w").State = record.Failed
		d.Faults = []record.Fault{{At: 70, Fault: trace.Kill, Target: trace.Parent, Who: trace.AllReplicas, For: 5, Backup: new(4.0)}}
		return d
	}
	ran := func(outcome string) func(draft) {
		return func(d draft) {
			d.addRun("w", 1, "a[1-4]", 100, 150, outcome)
			d.addRun("w", 1, "b[1-2]", 100, 150, outcome)
		}
	}
	verdicts{
		"it was only promised":      {false, func(d draft) { d.ask("w", 80, record.Failed) }},
		"it was preempted":          {false, ran(record.Preempted)},
		"it completed":              {true, ran(record.Completed)},
		"it failed before the loss": {true, func(d draft) { d.ask("w", 60, record.Failed) }},
		"the backup has it":         {true, func(d draft) { d.Faults[0].Backup = new(6.0) }},
		"it came after the loss":    {true, func(d draft) { d.Faults[0].At = 4.5 }},
		"a cluster was restored":    {true, func(d draft) { d.Faults[0].Target = "a" }},
	}.check(t, failed, "no run had failed")
}

func TestADeadlineExcusesNoFailureThatCameBeforeIt(t *testing.T) {
	seenAt := func(at float64) func(draft) {
		return func(d draft) {
			d.submit("w").Deadline = new(600.0)
			d.ask("w", at, record.Failed)
		}
	}
	failed := func() draft {
		d := good()
		d.forget("w")
		d.final("w").State = record.Failed
		d.end("w", "a", 150, record.Failed)
		return d
	}
	all := verdicts{"no deadline": {true, func(draft) {}}, "before its last start": {true, seenAt(400)}, "after it": {false, seenAt(501)}}
	all.check(t, func() draft {
		d := failed()
		d.run("w", "a").Nodes = "a[1-3]"
		return d
	}, "failed for good")
	all.check(t, func() draft {
		d, u := failed(), record.Update{ID: "w", Due: 140, Sent: 140, Replied: 141, Answer: record.OK}
		u.Requeue = true
		d.Updates = append(d.Updates, u)
		return d
	}, "with no other run")
}

func TestAReservationHasAnotherNodeOnlyWhileOneOfItsOwnIsAway(t *testing.T) {
	// It has three nodes. "one" has a1 and a2 when "two" takes two more, at 40.
	overfull := func() draft {
		d := good()
		d.reserve(3, 0, 900, 0)
		d.submit("one").Reservation, d.submit("two").Reservation = "v", "v"
		d.run("two", "a").Start, d.run("two", "a").Nodes = 40, "a[3-4]"
		return d
	}
	keptUp := func(steps ...trace.Upkeep) func(draft) {
		return func(d draft) {
			for i, step := range steps {
				d.keepUp(float64(10+i), step, 0)
				d.Upkeep[i].Cluster = "a"
			}
		}
	}
	silentFor := func(length float64) func(draft) {
		return func(d draft) {
			d.Faults = []record.Fault{{At: 10, NodeDown: "a1", Nodes: "a1", How: trace.Isolate, For: length}}
		}
	}
	verdicts{
		"drained":            {false, keptUp(trace.Upkeep{Drain: "a1"})},
		"another is drained": {true, keptUp(trace.Upkeep{Drain: "a8"})},
		"resumed":            {true, keptUp(trace.Upkeep{Drain: "a1"}, trace.Upkeep{Resume: "a1"})},
		"silent":             {false, silentFor(35)},
		"heard again":        {true, silentFor(5)},
	}.check(t, overfull, `the jobs of "v" had`)
}
