package audit

import (
	"strings"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// An empty want means that the record must pass.
func TestWhatAReplacementMustKeepTo(t *testing.T) {
	for name, c := range map[string]struct {
		want   string
		change func(draft)
	}{
		"it is sound":              {"", func(draft) {}},
		"it was not asked for":     {"did not ask", func(d draft) { d.submit("w").Pieces[0].OnNodeLoss = trace.Continue }},
		"the old node still runs":  {"had not stopped", func(d draft) { d.Runs[0].End, d.Faults[0].How = new(520.0), trace.Isolate }},
		"it replaces another node": {"had not stopped", func(d draft) { d.Runs[2].Replaces = "a3" }},
		"it is said to run after its end": {"had ended", func(d draft) {
			d.Runs[1].End, d.Runs[2].End = new(600.0), new(600.0)
			d.ask("w", 700, record.Running)
		}},
		"the partner is stopped": {"should have outlived", func(d draft) { *d.Record = *askingToOutlive().Record }},
	} {
		d := askingToOutlive()
		d.Promises, d.Runs = d.Promises[:1], d.Runs[:2]
		d.end("w", "b", 2000, record.Completed)
		d.addRun("w", 1, "a2", 500, 2000, record.Completed)
		d.Runs[2].Replaces = "a1"
		c.change(d)
		if err := Check(d.Record).Err(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: want %q, got %v", name, c.want, err)
		}
	}
}

func askingToOutlive() draft {
	d := struckAt300(trace.Die, 9000)
	d.submit("w").Pieces[0].OnNodeLoss = trace.Replace
	return d
}
