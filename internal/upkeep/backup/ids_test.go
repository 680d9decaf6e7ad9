package backup

import (
	"errors"
	"testing"
	"time"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/upkeep/folder"
)

var today = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

func nextAfter(t *testing.T, now time.Time, marks ...mark) uint64 {
	t.Helper()
	b := &Backup{}
	for _, m := range marks {
		if err := b.passMark(m, now); err != nil {
			t.Fatal(err)
		}
	}
	if b.NextID() >= 1<<53 {
		t.Fatalf("ids go on from %d on %v", b.NextID(), now)
	}
	return b.next
}

// Nothing is kept between the restores, and the site gives out numbers as fast as it may.
func TestDailyRestoresOfAnyBackupReuseNoIDForFiftyYears(t *testing.T) {
	backups, given := []mark{{today, 7}}, uint64(7)
	for day := 1; day < 50*365; day++ {
		now := today.AddDate(0, 0, day)
		if next := nextAfter(t, now, backups[day*7919%len(backups)]); next < given {
			t.Fatalf("on day %d the numbers went back from %d to %d", day, given, next)
		}
		evening := now.Add(23 * time.Hour)
		given = numberAt(evening)
		backups = append(backups, mark{evening.Add(-time.Second), given})
	}
}

func TestARestorePassesNumbersThatAreAheadOfTheClock(t *testing.T) {
	ahead := mark{today, numberAt(today.AddDate(20, 0, 0))}
	if next := nextAfter(t, today.Add(time.Minute), mark{today.AddDate(-1, 0, 0), 7}, ahead); next < ahead.Last+60*250_000 {
		t.Errorf("the numbers go on from %d, only just after %d", next, ahead.Last)
	}
}

func TestARestoreRefusesAClockThatIsPlainlyWrong(t *testing.T) {
	for now, m := range map[time.Time]mark{
		today.Add(-time.Hour):    {today, 7},
		today.AddDate(100, 0, 0): {today, 7},
		time.Unix(3600, 0):       {time.Unix(0, 0), 7},
		today:                    {today, jobspec.MaxNumber},
	} {
		if b := (&Backup{}); b.passMark(m, now) == nil {
			t.Errorf("on %v, the numbers after %v went on from %d", now, m, b.next)
		}
	}
}

func TestARestoreWithNoOldDiskGivesNoIDsByAClockThatNothingVouchesFor(t *testing.T) {
	dir := folder.Folder(t.TempDir())
	if folder.ClockSynchronised() {
		t.Skip("this machine's kernel vouches for its clock")
	}
	b, s := opened(t, [2][]*wire.RowChange{})
	now, err := readUptime()
	if err != nil {
		t.Fatal(err)
	}
	for taken, refused := range map[uptime]bool{{"another boot", now.Since}: true, {now.Boot, now.Since - time.Hour}: true, now: false} {
		b.Uptime = taken
		if err := b.JumpPast(dir, s, &pki.Authority{}); (err != nil) != refused {
			t.Errorf("at %v, a backup of %v gave %v", now, taken, err)
		}
	}
	b.Uptime = uptime{}
	if err := errors.Join(dir.ConfirmClock(), b.JumpPast(dir, s, &pki.Authority{})); err != nil {
		t.Error(err)
	}
}
