package audit

import (
	"strings"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func TestASchedulerMayLiftItsHoldOfALostJobOnlyIfThatHadNotCompleted(t *testing.T) {
	t.Parallel()
	for _, completed := range []bool{false, true} {
		d := struckAt300(trace.Isolate, 9000)
		if completed {
			d.Runs[0].Outcome, d.Runs[1].Outcome = record.Completed, record.Completed
		}
		d.Halts = []record.Halt{{ID: "w", At: 500}, {ID: "w", At: 890, Lifted: true}}
		if report := Check(d.Record); strings.Contains(report.String(), "released by its scheduler") != completed {
			t.Errorf("completed is %v, and the report is\n%v", completed, report)
		}
	}
}

func TestASilenceInAnEarlierAttemptExcusesTheEndOfNoHold(t *testing.T) {
	t.Parallel()
	d := struckAt300(trace.Isolate, 500)
	d.Runs[2].Outcome, d.Runs[3].Outcome = record.NodeFailure, record.KilledAlone
	d.Halts = []record.Halt{{ID: "w", At: 2010}, {ID: "w", At: 2100, Lifted: true}}
	if report := Check(d.Record); !strings.Contains(report.String(), "released by its scheduler") {
		t.Errorf("the report is\n%v", report)
	}
}
