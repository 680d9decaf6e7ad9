package audit

import (
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// A part has the number of "w" and the priority of "rival". Both were sent at 5, and answered after a failover at 6.
func TestAnUnsavedPartMustBeSomeWorkflows(t *testing.T) {
	for name, c := range map[string]struct {
		change func(d draft)
		passes bool
	}{
		"the rival's":                        {func(draft) {}, true},
		"with no failure":                    {func(d draft) { d.Faults = nil }, false},
		"with a priority that nobody has":    {func(d draft) { d.submit("rival").Priority = 2 }, false},
		"of a rival that was sent later":     {func(d draft) { d.submit("rival").Due, d.submit("rival").Replied = 11, 12 }, false},
		"of a rival that was already saved":  {func(d draft) { d.submit("rival").Replied = 5.1 }, false},
		"with a number that was given first": {func(d draft) { d.submit("w").Replied = 5.1 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := good()
			d.addJob("rival", "dan", 5, record.Waiting, d.submit("w").Pieces...)
			d.submit("rival").Priority, d.submit("rival").Replied, d.submit("w").Replied = 3, 8, 8
			d.fault(6, trace.Kill, trace.Parent, trace.Leader, 1)
			c.change(d)
			part := &wire.Pass_Entry{Job: d.submit("w").Job, Part: true, Priority: 3, Submitted: 5 * second, Length: 105 * second}
			r := newHistory(d.Record).newRoll("a")
			r.advance(7)
			if err := r.checkEntries(&wire.Pass{Now: 7 * second, Entries: []*wire.Pass_Entry{part}}); (err == nil) != c.passes {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestOnlyACancelledJobOnASilentMachineCountsUntilItsLastWord(t *testing.T) {
	for name, c := range map[string]struct {
		node                  string
		back, cancelled, want float64
	}{
		"still silent":    {"a1", 200, 20, 10},
		"heard again":     {"a1", 90, 20, 50},
		"another machine": {"a2", 200, 20, 50},
		"cancelled later": {"a1", 200, 150, 50},
		"refused":         {"a1", 200, 20, 50},
	} {
		r := &roll{history: &history{faults: faults{{from: 10, back: c.back, group: "a", harm: silent, nodes: []string{c.node}}}}, now: 100}
		j := &job{cancels: []*record.Cancel{{Due: c.cancelled, Replied: c.cancelled, Answer: record.OK}}}
		if name == "refused" {
			j.cancels[0].Answer = record.Refused
		}
		if got := r.chargedUntil(j, &attempt{firstEnd: 50, runs: []*record.Run{{Cluster: "a", Nodes: "a1"}}}); got != c.want {
			t.Errorf("%s: it counts until %v", name, got)
		}
	}
}
