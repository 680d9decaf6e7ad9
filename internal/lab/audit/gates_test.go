package audit

import (
	"strings"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func (d draft) updateTwo(at float64, u record.Update) {
	u.ID, u.Due, u.Sent, u.Replied, u.Answer = "two", at, at, at+0.1, record.OK
	d.Updates = append(d.Updates, u)
}

func (d draft) array(throttle int32, ids ...string) {
	for _, id := range ids {
		d.submit(id).Array, d.submit(id).Throttle = "array", throttle
	}
}

func (d draft) setFinal(id, state string) {
	for i := range d.Finals {
		if d.Finals[i].ID == id {
			d.Finals[i].State = state
		}
	}
}

// failAlone has "w" fail after only one piece ran, to its limit.
func failAlone(d draft) {
	d.unstart("w", "b")
	d.end("w", "a", 110, record.Timeout)
	d.setFinal("w", record.Failed)
	d.fault(99, "isolate", "b", "cluster", 10)
	d.Queries = nil
}

// passed adds a job that is cancelled in the queue, though "two" takes the same nodes at 50.1, and lets the caller gate it.
func passed(priority int32, gate func(d draft, s *record.Submit)) func(d draft) {
	return func(d draft) {
		d.addJob("early", "ann", 0.5, record.Pending, trace.Piece{Cluster: "a", Nodes: 2})
		d.cancel("early", 95)
		d.submit("early").Priority, d.submit("two").Job, d.Passes, d.Queries = priority, 99, nil, nil
		gate(d, d.submit("early"))
	}
}

func releasedAt(at float64) func(draft, *record.Submit) {
	return func(d draft, s *record.Submit) {
		s.Held = new(true)
		d.Updates = append(d.Updates, record.Update{ID: s.ID, Due: at, Sent: at, Replied: at + 0.1, Answer: record.OK, Held: new(false)})
	}
}

func after(id string) func(draft, *record.Submit) {
	return func(_ draft, s *record.Submit) { s.AfterAny = []string{id} }
}

func throttledBehind(id string) func(draft, *record.Submit) {
	return func(d draft, s *record.Submit) { d.array(1, id, s.ID) }
}

// failsAfter has a job that is not to be requeued fail, with a fault on one of a's agents.
func failsAfter(id string, fault float64, held bool) func(d draft) {
	return func(d draft) {
		d.submit(id).NoRequeue, d.submit(id).Held, d.final(id).State = true, &held, record.Failed
		d.submit("last").Begin = &fault
		d.fault(fault, trace.Kill, "a", trace.OneAgent, 5)
		d.Queries, d.Passes = nil, nil
	}
}

// Each case changes the good record. An empty want means that it must still pass.
func TestGatesAreAudited(t *testing.T) {
	hold, release := record.Update{Held: new(true)}, record.Update{Held: new(false)}
	for name, c := range map[string]struct {
		want   string
		change func(d draft)
	}{
		"met dependency":         {"", func(d draft) { d.submit("w").AfterOK = []string{"one", "two"} }},
		"early dependent":        {`before "one" had ended`, func(d draft) { d.submit("stopped").AfterAny = []string{"one"} }},
		"unfinished":             {`before "last" had ended`, func(d draft) { d.submit("w").AfterAny = []string{"last"} }},
		"wrong end":              {"did not end as it needed", func(d draft) { d.submit("w").AfterNotOK = []string{"one"} }},
		"array's wrong end":      {"did not end as it needed", func(d draft) { d.array(0, "one", "gone"); d.submit("w").AfterOK = []string{"array"} }},
		"let down":               {"", func(d draft) { d.submit("last").AfterOK = []string{"gone"}; d.setFinal("last", record.Cancelled) }},
		"cancelled for naught":   {"nobody cancelled it", func(d draft) { d.submit("last").AfterOK = []string{"one"}; d.setFinal("last", record.Cancelled) }},
		"within throttle":        {"", func(d draft) { d.array(1, "one", "two") }},
		"over throttle":          {"over its throttle", func(d draft) { d.array(1, "one", "stopped") }},
		"never released":         {"while it was held", func(d draft) { d.submit("w").Held = new(true) }},
		"released":               {"", func(d draft) { d.updateTwo(35, hold); d.updateTwo(45, release) }},
		"held again":             {"while it was held", func(d draft) { d.updateTwo(35, release); d.updateTwo(45, hold) }},
		"held in the plan":       {"although it is held", func(d draft) { d.updateTwo(25, hold); d.updateTwo(45, release) }},
		"old priority":           {"has priority 0", func(d draft) { d.updateTwo(25, record.Update{Priority: new(int32(-1))}) }},
		"fails alone":            {"no run had failed", failAlone},
		"not requeued, alone":    {"", func(d draft) { failAlone(d); d.submit("w").NoRequeue = true }},
		"not requeued, whole":    {"no run had failed", func(d draft) { d.setFinal("w", record.Failed); d.submit("w").NoRequeue = true }},
		"lost as it ended":       {"", failsAfter("two", 89, false)},
		"lost at its launch":     {"", failsAfter("last", 500, false)},
		"lost before its start":  {"no run had failed", failsAfter("w", 10, false)},
		"lost after its end":     {"no run had failed", failsAfter("two", 500, false)},
		"lost while held":        {"no run had failed", failsAfter("last", 500, true)},
		"passed while held":      {"", passed(0, releasedAt(49))},
		"passed once released":   {"earlier job", passed(0, releasedAt(10))},
		"urgent, and released":   {"higher priority", passed(1, releasedAt(10))},
		"passed while dependent": {"", passed(0, after("one"))},
		"passed once free":       {"earlier job", passed(0, after("stopped"))},
		"passed while throttled": {"", passed(0, throttledBehind("one"))},
		"passed in its turn":     {"earlier job", passed(0, throttledBehind("stopped"))},
		"left out once released": {"left out", func(d draft) {
			d.addJob("urgent", "dan", 10, record.Pending, trace.Piece{Cluster: "a", Nodes: 3})
			d.submit("urgent").Priority = 1
			releasedAt(20)(d, d.submit("urgent"))
		}},
		"requeued regardless": {"not to be requeued", func(d draft) {
			d.end("two", "a", 70, record.NodeFailure)
			d.addRun("two", 2, "a[1-2]", 71, 90, record.Completed)
			d.submit("two").NoRequeue = true
		}},
	} {
		d := good()
		c.change(d)
		if report := Check(d.Record); report.OK() != (c.want == "") || !strings.Contains(report.String(), c.want) {
			t.Errorf("%s: want %q, got\n%v", name, c.want, report)
		}
	}
}

func TestASchedulerLiftsOnlyItsOwnHold(t *testing.T) {
	for _, byUser := range []bool{false, true} {
		d := good()
		d.Halts = []record.Halt{{ID: "two", At: 20}, {ID: "two", At: 40, Lifted: true}}
		if byUser {
			d.updateTwo(30, record.Update{Held: new(true)})
		}
		if held := newHistory(d.Record).job("two").surelyHeld(45, 50); held != byUser {
			t.Errorf("with a user's hold %v, it counts as held: %v", byUser, held)
		}
	}
}
