package audit

import (
	"testing"

	"tutti/internal/lab/trace"
)

// bookAndRemove adds a window that a running job reaches. Its answer, at 110.1, lists none.
func (d draft) bookAndRemove(removed float64) {
	d.keepUp(110, trace.Upkeep{Maintenance: "b2"}, 170)
	d.keepUp(removed, trace.Upkeep{Maintenance: "b2", Remove: true}, 170)
}

func TestNoJobRunsIntoAWindowThatWasRemovedBeforeItsAnswer(t *testing.T) {
	d := good()
	d.bookAndRemove(110.05)
	if report := Check(d.Record); !report.OK() {
		t.Error(report)
	}
}
