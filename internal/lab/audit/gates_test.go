package audit

import (
	"strings"
	"testing"

	"tutti/internal/lab/record"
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

// Each case changes the good record. An empty want means that it must still pass.
func TestGatesAreAudited(t *testing.T) {
	hold, release := record.Update{Held: new(true)}, record.Update{Held: new(false)}
	for name, c := range map[string]struct {
		want   string
		change func(d draft)
	}{
		"met dependency":       {"", func(d draft) { d.submit("w").AfterOK = []string{"one", "two"} }},
		"early dependent":      {`before "one" had ended`, func(d draft) { d.submit("stopped").AfterAny = []string{"one"} }},
		"unfinished":           {`before "last" had ended`, func(d draft) { d.submit("w").AfterAny = []string{"last"} }},
		"wrong end":            {"did not end as it needed", func(d draft) { d.submit("w").AfterNotOK = []string{"one"} }},
		"array's wrong end":    {"did not end as it needed", func(d draft) { d.array(0, "one", "gone"); d.submit("w").AfterOK = []string{"array"} }},
		"let down":             {"", func(d draft) { d.submit("last").AfterOK = []string{"gone"}; d.setFinal("last", record.Cancelled) }},
		"cancelled for naught": {"nobody cancelled it", func(d draft) { d.submit("last").AfterOK = []string{"one"}; d.setFinal("last", record.Cancelled) }},
		"within throttle":      {"", func(d draft) { d.array(1, "one", "two") }},
		"over throttle":        {"over its throttle", func(d draft) { d.array(1, "one", "stopped") }},
		"never released":       {"while it was held", func(d draft) { d.submit("w").Held = new(true) }},
		"released":             {"", func(d draft) { d.updateTwo(35, hold); d.updateTwo(45, release) }},
		"held again":           {"while it was held", func(d draft) { d.updateTwo(35, release); d.updateTwo(45, hold) }},
		"held in the plan":     {"although it is held", func(d draft) { d.updateTwo(25, hold); d.updateTwo(45, release) }},
		"old priority":         {"has priority 0", func(d draft) { d.updateTwo(25, record.Update{Priority: new(int32(-1))}) }},
		"fails alone":          {"no run had failed", failAlone},
		"not requeued, alone":  {"", func(d draft) { failAlone(d); d.submit("w").NoRequeue = true }},
		"not requeued, whole":  {"no run had failed", func(d draft) { d.setFinal("w", record.Failed); d.submit("w").NoRequeue = true }},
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
