package backup

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/site"
	"tutti/internal/upkeep/folder"
)

// An uptime is a reading of a clock that nobody can set.
type uptime struct {
	Boot  string
	Since time.Duration
}

func readUptime() (uptime, error) {
	var since unix.Timespec
	boot, err := folder.Boot()
	err = errors.Join(err, unix.ClockGettime(unix.CLOCK_BOOTTIME, &since))
	return uptime{boot, time.Duration(since.Nano())}, err
}

// CheckClock refuses a restore whose job numbers would rest only on a date that nothing vouches for.
// The clock must not have lost time since the backup, if that was taken in this boot.
func (b *Backup) CheckClock(dir folder.Folder, s *site.Site, now time.Time) error {
	up, err := readUptime()
	keptTime := up.Boot == b.Uptime.Boot && now.Sub(b.Begun) > up.Since-b.Uptime.Since-time.Second
	if err != nil || keptTime || dir.HasOldDisks(s) || folder.ClockSynchronised() || dir.ClockConfirmed() {
		return err
	}
	return fmt.Errorf("no old disk says which job ids were given out, so new ones depend on the date, which is %s by this machine's clock. "+
		"If that is not behind, run `tutti confirm-clock --dir %s`, and restore again", now.Format(time.RFC3339), dir)
}
