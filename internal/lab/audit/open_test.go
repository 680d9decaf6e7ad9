package audit

import (
	"testing"

	"tutti/internal/lab/record"
)

func TestAVisitorsJobBreaksNoPromiseOfAnOpenSite(t *testing.T) {
	for _, open := range []bool{false, true} {
		d := good()
		d.Site.Open = open
		d.addRun("visitor", 1, "b7", 500, 510, record.Completed)
		if err := Check(d.Record).Err(); (err == nil) != open {
			t.Errorf("with open %v, the audit gave %v", open, err)
		}
		d.addRun("another", 1, "b7", 505, 515, record.Completed)
		if Check(d.Record).Err() == nil {
			t.Errorf("with open %v, two visitors may share a node", open)
		}
	}
}
