package e2e

import (
	"os"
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
	s.await(workflow, "its return", inState(tuttiv1.State_STATE_RUNNING))
	s.touch("done")
	s.finish(ordinary, tuttiv1.State_STATE_COMPLETED)
	s.finish(workflow, tuttiv1.State_STATE_COMPLETED)
	ids = s.fresh(ids)

	s.loseDisks("birch")
	sh.run(0, "restore", "--group", "birch", "old.zip")
	sh.run(0, "up")
	sh.run(0, "restart")
	ids = s.fresh(ids)
	s.allComplete(append(ids[len(ids)-3:], ordinary, workflow))
}
