package hosting

import (
	"fmt"
	"slices"
	"time"

	"tutti/internal/contract/wire"
)

// affordsUrgency refuses more urgent node-seconds than the offer has left.
func (o *home) affordsUrgency(more int64) error {
	right, used := o.partnership.Offer.GetUrgentNodeHours(), float64(o.used.urgent)/hour
	if more > 0 && used+float64(more)/hour > right {
		return fmt.Errorf("your site's urgent parts there count for %.6g node-hours, and %.6g more would pass the %.6g that it is granted", used, float64(more)/hour, right)
	}
	return nil
}

// evictedInVain reports whether an attempt that has ended stopped other jobs, and was then given up or stopped by its home.
func evictedInVain(report *wire.Report) bool {
	ownEnd := func(run *wire.RunStatus) bool {
		return run.Started != 0 && (!run.Released || run.Outcome == wire.Outcome_OUTCOME_COMPLETED)
	}
	return report.Emptied > 0 && !slices.ContainsFunc(report.Pieces, ownEnd)
}

// clearBy keeps a hold from having nodes emptied long before its start.
func clearBy(m *wire.Hold, part *wire.Part) int64 {
	if !part.Evicts || time.Duration(m.Start-m.ClearBy) > mostSlip {
		return 0
	}
	return m.ClearBy
}
