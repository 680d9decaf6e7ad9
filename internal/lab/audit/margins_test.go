package audit

import (
	"strings"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// prepareAll gives each run a prolog of some seconds, which begins when the run did.
func (d draft) prepareAll(seconds float64) {
	for i := range d.Runs {
		run := &d.Runs[i]
		d.Prepares = append(d.Prepares, record.Chore{
			ID: run.ID, Attempt: run.Attempt, Cluster: run.Cluster, Nodes: run.Nodes, Start: run.Start, End: new(run.Start + seconds), OK: true,
		})
		run.Start += seconds
	}
}

func TestADelayIsBlamedWhereNodesHavePrologs(t *testing.T) {
	for limit, blamed := range map[float64]bool{86400: true, 100: false} {
		d := overtaken()
		d.submit("low").Limit = limit
		d.prepareAll(60)
		if report := Check(d.Record).String(); strings.Contains(report, `"low" started at 1000.100, and took nodes`) != blamed {
			t.Errorf("with a limit of %v:\n%v", limit, report)
		}
	}
}

// "high" waits for a node that is taken for a day, and "low" for nothing if it is short.
func TestIdlenessIsBlamedWhereNodesHavePrologs(t *testing.T) {
	for limit, blamed := range map[float64]bool{100: true, 86400: false} {
		d := overtaken()
		d.Runs, d.Finals[2].State = d.Runs[:1], record.Pending
		d.submit("first").Limit, d.submit("low").Limit = 86400, limit
		d.prepareAll(60)
		if report := Check(d.Record).String(); strings.Contains(report, `"low" was waiting`) != blamed {
			t.Errorf("with a limit of %v:\n%v", limit, report)
		}
	}
}

func TestAFailedPrologExcusesOnlyWhatSparesCouldNotCover(t *testing.T) {
	for failed, unexplained := range map[string]int{"a1": 1, "a[1-2]": 1, "a[1-3]": 0} {
		d := draft{&record.Record{Site: good().Site, Stop: &record.Stop{At: 1100}}}
		d.addJob("w", "ann", 0, record.Pending, trace.Piece{Cluster: "a", Nodes: 2}, trace.Piece{Cluster: "b", Nodes: 1})
		d.Promises = []record.Promise{{ID: "w", Attempt: 1, Start: 600}}
		for _, cluster := range []string{"a", "b"} {
			d.Holds = append(d.Holds, record.Hold{ID: "w", Attempt: 1, Cluster: cluster, Count: 1, Until: 700, Released: new(605.0)})
		}
		d.Prepares = []record.Chore{{ID: "w", Attempt: 1, Cluster: "a", Nodes: failed, End: new(60.0)}}
		if got := Check(d.Record).Appointments; got.Broken != 1 || got.Unexplained != unexplained {
			t.Errorf("if %s fails: %+v", failed, got)
		}
	}
}
