package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARestoreLeavesAJobThatBeganAfterTheBackupItsGrace(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	await := func(name string) {
		s.eventually("the file "+name, func() bool {
			_, err := os.Stat(filepath.Join(sh.home, name))
			return err == nil
		})
	}
	id := strings.TrimSpace(sh.run(0, "submit", "--quiet", "--hold", "-M", "ash", "-N", "2", "-t", "1h", "--grace", "5m", "--command",
		`trap 'touch saving; until [ -e restored ]; do sleep 0.1; done; touch saved; exit 1' TERM; touch ran; sleep 999 & wait`))
	sh.run(0, "backup", "site.zip")
	sh.run(0, "release", id)
	await("ran")
	sh.run(0, "requeue", id)
	await("saving")
	for _, replica := range []string{"ash-replica-1", "ash-replica-2", "ash-replica-3"} {
		s.terminate(replica)
	}
	sh.run(0, "restore", "--group", "ash", "site.zip")
	sh.run(0, "up")
	check(t, os.Remove(filepath.Join(sh.home, "ran")))
	sh.run(0, "release", id)
	sh.run(0, "submit", "-M", "birch", "-t", "1m", "--runtime", "2s", "--wait") // Time for a kill, or a second start.
	sh.shows(sh.run(0, "queue"), id+" .* pending")
	check(t, os.WriteFile(filepath.Join(sh.home, "restored"), nil, 0o600))
	await("saved")
	await("ran")
}
