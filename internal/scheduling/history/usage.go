package history

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// Usage answers a Usage call. It reads the sums that lie within the period, and pages only at its two ends.
func (h *History) Usage(call *core.Call, request *tuttiv1.UsageRequest) error {
	return h.answer(call, func(r *reader) (proto.Message, error) {
		if err := r.pick(request.User, request.Account); err != nil {
			return nil, err
		}
		t, err := r.addUp(jobspec.PeriodOf(request.Since, request.Until))
		bill := jobspec.NewBill(request)
		for _, l := range t.lines {
			owner := r.owners[l.owner]
			bill.Add(owner.User, owner.Account, jobspec.Charge{Jobs: l.jobs, Clusters: strings.Split(l.clusters, "+"), NodeSeconds: l.nodeSeconds})
		}
		return &tuttiv1.UsageResponse{Lines: bill.Lines()}, err
	})
}

func (r *reader) addUp(period jobspec.Period) (*totals, error) {
	t := newTotals()
	return t, r.walk(func(level int, sheet *rows.Sheet) uint64 {
		within := period.Has(sheet.First) && period.Has(sheet.Last)
		if !overlaps(sheet, period) {
			return 0
		} else if level > 0 && (!within || sheet.Owners == nil) {
			return r.sources(sheet)
		}
		for l := range linesOf(sheet) {
			if r.owners[l.owner] != nil && (within || period.Has(l.at)) {
				t.add(l)
			}
		}
		return 0
	})
}
