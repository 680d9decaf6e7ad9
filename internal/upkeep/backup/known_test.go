package backup

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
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

func TestKnownTheCopiesOfASlowSiteAreOfDifferentMoments(t *testing.T) {
	c := &cut{hush: MostHush}
	var wrong error
	if errors.Join(c.note(today, today), c.note(today, today.Add(5*time.Second))) == nil && !c.clean() {
		wrong = errors.New("copies that are 5 s apart are accepted")
	}
	knownbug.Expect(t, "a backup of a slow site", wrong)
}
