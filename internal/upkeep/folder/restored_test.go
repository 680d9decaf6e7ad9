package folder

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

func TestTheMarkOfAnOldRestoreAllowsForQuietSchedulers(t *testing.T) {
	at := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	paced := jobspec.NumberAt(core.Time(at.Add(-time.Minute).UnixNano()))
	if least := (Mark{at, paced}).least(); least != paced {
		t.Errorf("all went on from %d, and must reach only %d", paced, least)
	}
	// Formats 2 and 3 added this much to each scheduler's own count, and recorded the highest sum.
	for _, days := range []uint64{1, 30} {
		skip := days * 86_400 * 250_000
		if least := (Mark{at, skip + 5_000_000}).least(); least > skip || least < core.RestoredNumbers {
			t.Errorf("a scheduler with no jobs went on from %d, and must reach %d", skip, least)
		}
	}
}
