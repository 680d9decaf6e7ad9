package backup

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// The site went on for a day after the backup, and only the backup is left of it.
func TestKnownARestoreByASlowClockReusesIDs(t *testing.T) {
	given := numberAt(today.AddDate(0, 0, 1))
	var wrong error
	if next := nextAfter(t, today.Add(time.Hour), mark{today, numberAt(today)}); next < given {
		wrong = fmt.Errorf("the numbers go back from %d to %d", given, next)
	}
	knownbug.Expect(t, "a restore by a slow clock", wrong)
}

func TestKnownARunningWorkflowLosesItsRunsInABackupOfSeveralMoments(t *testing.T) {
	running := row(t, 'w', 1000, &rows.ParentProgress{Job: 1000, Stage: rows.ParentProgress_STAGE_GO, State: tuttiv1.State_STATE_RUNNING})
	var wrong error
	for _, m := range []manifest{{Format: hushedFormat, AtOnce: true}, {Format: hushedFormat}, {Format: 4}} {
		b := &Backup{manifest: m, underway: map[uint64]bool{}}
		err := b.noteUnderway(core.ParentGroup, []*wire.RowChange{running})
		if err != nil || m.AtOnce && !b.underway[1000] {
			t.Fatalf("a backup of one moment keeps the runs of %v: %v", b.underway, err)
		} else if !b.underway[1000] {
			wrong = fmt.Errorf("a backup of format %d drops the runs, by which the attempt is charged", m.Format)
		}
	}
	knownbug.Expect(t, "a backup of the last release, or of a slow site", wrong)
}
