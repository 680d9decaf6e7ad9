package hosting

import (
	"slices"
	"time"

	"tutti/internal/contract/wire"
)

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
