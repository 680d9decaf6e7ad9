package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
)

func TestRevokingAnUnknownNameFailsWithNoListOfHolders(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "alice")
	check(t, os.Remove(filepath.Join(string(s.Folder), "holders")))
	sh.shows(sh.run(1, "revoke", "alcie"), "--unlisted")
	sh.run(0, "revoke", "alice", "--unlisted")
}

func TestAgentsKeepARevocationThatEveryReplicaHasLost(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ann")
	sh.run(0, "backup", "site.zip")
	sh.run(0, "revoke", "ann")
	heard := filepath.Join(string(s.process("ash-agent-1")), "revoked.json")
	for begun := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if text, _ := os.ReadFile(heard); strings.Contains(string(text), `"ann"`) {
			break
		} else if time.Since(begun) > time.Minute {
			t.Fatal("the agent has not heard")
		}
	}
	sh.run(0, "down")
	check(t, os.Remove(filepath.Join(string(s.Folder), "revoked.json")))
	for _, replica := range must(filepath.Glob(filepath.Join(string(s.Folder), "processes", "*-replica-*")))(t) {
		check(t, os.RemoveAll(replica))
	}
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	s.refusedEverywhere(filepath.Join(sh.home, "ann.pem"))
}

func TestKnownARestoreForgetsARevocationThatNoProcessInReachHas(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ann")
	sh.run(0, "backup", "site.zip")
	sh.run(0, "revoke", "ann")
	sh.run(0, "down")
	for _, lost := range []string{"revoked.json", "processes"} {
		check(t, os.RemoveAll(filepath.Join(string(s.Folder), lost)))
	}
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	var wrong error
	if sh.command("queue", "--credential", "ann.pem").Run() == nil {
		wrong = errors.New("her credential works again")
	}
	knownbug.Expect(t, "E55", wrong)
}
