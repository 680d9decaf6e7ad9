package jobspec

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
)

func billed(request *tuttiv1.UsageRequest, jobs ...*tuttiv1.Summary) (text string) {
	bill := NewBill(request)
	for _, job := range jobs {
		for _, charge := range Charges(job) {
			if PeriodOf(request.Since, request.Until).Has(charge.At) {
				bill.Add(job.User, job.Account, charge)
			}
		}
	}
	for _, line := range bill.Lines() {
		text += fmt.Sprintf("%s%s %d %v;", line.Cluster, line.User, line.Jobs, line.NodeSeconds)
	}
	return text
}

func TestABillCountsEachClustersOwnPieces(t *testing.T) {
	jobs := []*tuttiv1.Summary{
		{User: "ann", Where: "a:1+b:1+a:1", NodeSeconds: 7, Uses: []*tuttiv1.PieceUse{{NodeSeconds: 1}, {NodeSeconds: 2}, {NodeSeconds: 4}}},
		{User: "bob", Where: "b:1", NodeSeconds: 8},
	}
	for want, request := range map[string]*tuttiv1.UsageRequest{
		"b 2 10;a 1 5;":    {By: tuttiv1.UsageRequest_BY_CLUSTER},
		"bob 1 8;ann 1 7;": {By: tuttiv1.UsageRequest_BY_USER},
		"ann 1 5;":         {Clusters: []string{"a"}},
		"bob 1 8;ann 1 2;": {Clusters: []string{"b"}},
	} {
		if got := billed(request, jobs...); got != want {
			t.Errorf("%v: got %v, want %v", request, got, want)
		}
	}
}

func TestACorrectionCountsInItsOwnPeriod(t *testing.T) {
	job := &tuttiv1.Summary{User: "ann", Where: "a:1", Ended: 10, NodeSeconds: 3, Corrections: []*tuttiv1.Correction{{At: 25, Cluster: "a", NodeSeconds: 2}}}
	for period, want := range map[Period]string{{0, 20}: "ann 1 1;", {20, 30}: "ann 0 2;", {0, 30}: "ann 1 3;"} {
		if got := billed(&tuttiv1.UsageRequest{Since: period.Since, Until: period.Until}, job); got != want {
			t.Errorf("%v has %v, want %v", period, got, want)
		}
	}
}
