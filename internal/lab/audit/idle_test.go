package audit

import (
	"strings"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// A workflow's machine on a is cut off at 300, and its pieces complete at 320. A lower job then waits on b for 100 s.
func TestWhatAWorkflowMayKeepForASilentPartner(t *testing.T) {
	for name, c := range map[string]struct {
		nodes  string
		count  int32
		sent   float64
		blamed bool
	}{
		"its own node":               {"b[1-8]", 8, 330, false},
		"the others too":             {"b[2-8]", 7, 330, true},
		"its own, after the give-up": {"b[1-8]", 8, 600, true},
	} {
		d := struckAt300(trace.Isolate, 2000)
		d.Runs, d.Promises = d.Runs[:2], d.Promises[:1]
		d.end("w", "a", 320, record.Completed)
		d.end("w", "b", 320, record.Completed)
		d.addJob("low", "bob", c.sent, record.Completed, trace.Piece{Cluster: "b", Nodes: c.count})
		d.addRun("low", 1, c.nodes, c.sent+100, c.sent+101, record.Completed)
		if report := Check(d.Record).String(); strings.Contains(report, "though it fitted") != c.blamed {
			t.Errorf("%s:\n%v", name, report)
		}
	}
}
