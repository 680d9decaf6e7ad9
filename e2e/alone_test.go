package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func (s *site) loseDisks(group string) {
	for _, replica := range []string{"-replica-1", "-replica-2", "-replica-3"} {
		s.terminate(group + replica)
		check(s, os.RemoveAll(s.process(group+replica).Data()))
	}
}

func TestEachSchedulerIsRestoredAloneWhileTheOthersRun(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	const waits = "mkdir ran-$TUTTI_JOB_ID-$TUTTI_PIECE || exit 9; until [ -e done ]; do sleep 0.1; done"
	sh.run(0, "backup", "old.zip")
	ordinary := s.running(s.spec(1, time.Minute, waits)).Summary.Id
	workflow := s.running(s.spec(1, time.Minute, waits, waits)).Summary.Id
	ids := s.fresh([]uint64{ordinary, workflow})
	sh.shows(sh.run(1, "restore", "--group", "parent", "old.zip"), "has a leader")
	sh.shows(sh.run(2, "restore", "--group", "parnet", "old.zip"), "parent")
	time.Sleep(2 * time.Second) // The workflow's lease grows.

	s.loseDisks("parent")
	sh.shows(sh.run(0, "restore", "--group", "parent", "old.zip"), "other schedulers are as they were")
	sh.run(0, "up")
	s.finish(workflow, tuttiv1.State_STATE_FAILED)
	s.touch("done")
	s.finish(ordinary, tuttiv1.State_STATE_COMPLETED)
	ids = s.fresh(ids)
	s.allComplete(ids[len(ids)-3:]) // A workflow that birch forgot would rightly be held.

	s.loseDisks("birch")
	sh.run(0, "restore", "--group", "birch", "old.zip")
	sh.run(0, "up")
	sh.run(0, "restart")
	ids = s.fresh(ids)
	s.allComplete(append(ids[len(ids)-3:], ordinary))
}

func TestClustersAreListedAndBackedUpWhileTheParentIsAway(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	id := s.running(simulated(1, time.Hour, "ash")).Summary.Id
	s.loseDisks("parent")
	sh.shows(sh.run(0, "queue", "--ordinary", "--json"), fmt.Sprint(id))
	sh.shows(sh.run(5, "queue", "--timeout", "2s"), fmt.Sprint(id), "workflows .* are missing")
	sh.shows(sh.run(1, "backup", "part.zip"), "lacks 1 scheduler", "cannot back up parent")
	sh.run(0, "down")
	sh.shows(sh.run(2, "restore", "part.zip"), "lacks parent")
	sh.shows(sh.run(2, "restore", "--group", "parent", "part.zip"), "lacks parent")
	sh.run(0, "restore", "--group", "ash", "part.zip")
}

func TestARetiredClusterKeepsItsHistoryAndBills(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	s.allComplete([]uint64{s.submit(simulated(1, time.Second, "ash")).Id, s.submit(simulated(2, time.Second, "ash", "birch")).Id})
	past := func() string { return sh.run(0, "history", "--json") + sh.run(0, "usage", "--json") }
	before := past()
	sh.run(0, "restart", "--site", writeFile(t, "retired.toml", strings.Replace(smallSite, `name = "ash"`, "name = \"ash\"\nretired = true", 1)))
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	if after := past(); after != before || s.pids()["ash-agent-1"] != 0 {
		t.Errorf("an agent runs, or the past was\n%s\nand is\n%s", before, after)
	}
	sh.shows(sh.run(2, "submit", "-M", "ash", "-t", "1m", "--command", "true"), "ash has been retired")
	if said := sh.run(0, "clusters") + sh.run(0, "nodes") + sh.run(0, "queue") + sh.run(0, "share"); strings.Contains(said, "Warning") {
		t.Error(said)
	}
	s.allComplete([]uint64{s.submit(simulated(1, 0, "birch")).Id})
}

func TestACredentialWarnsInItsLastDays(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ann", "--valid", "13d")
	sh.run(0, "credential", "bob", "--valid", "15d")
	sh.shows(sh.run(0, "queue", "--credential", "ann.pem"), "credential of ann expires")
	if said := sh.run(0, "queue", "--credential", "bob.pem"); strings.Contains(said, "expires") {
		t.Error(said)
	}
}
