package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

const beamAccount = "\n[[account]]\nname = 'beam'\nbooking_node_hours = 500\n"

func (sh *shell) restoreWhole() {
	sh.Helper()
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
}

func (s *site) restoreAlone(sh *shell, group string) {
	s.Helper()
	s.loseDisks(group)
	sh.run(0, "restore", "--group", group, "site.zip")
	sh.run(0, "up")
}

func TestARestoredWorkflowThatOutlivesItsNodesIsNotStartedAgainUnasked(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	const script = `echo began >> log$TUTTI_PIECE; until [ -e end ]; do sleep 0.1; done`
	spec := s.spec(1, time.Hour, script, script)
	for _, piece := range spec.Pieces {
		piece.OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	}
	id := s.running(spec).Summary.Id
	sh.run(0, "backup", "site.zip")
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)

	sh.restoreWhole()
	s.heldAfterRestore(id)
	if log := s.read("log0") + " " + s.read("log1"); log != "began began" {
		t.Fatalf("it had completed, and wrote %q", log)
	}
}

func TestReleasingAllThatARestoreHoldsFailsNoJobWhoseLastStartHasPassed(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite+beamAccount)
	const script, notice = "until [ -e done ]; do sleep 0.1; done", 20 * time.Second
	sh.run(0, "reserve", "add", "short", "-A", "beam", "--begin", "now", "--for", (time.Minute + notice).String(), "--piece", "ash:1")
	due, tenant := s.spec(1, time.Minute, script), s.spec(1, time.Minute, script)
	last := time.Now().Add(notice)
	due.Deadline, tenant.Account, tenant.Reservation = float64(last.Add(time.Minute).Unix()), "beam", "short"
	ids := []uint64{s.running(due).Summary.Id, s.running(tenant).Summary.Id}
	sh.run(0, "backup", "site.zip")
	s.touch("done")
	s.allComplete(ids)

	sh.restoreWhole()
	time.Sleep(time.Until(last) + time.Second)
	sh.run(0, "release", "--restored")
	for _, id := range ids {
		job := s.await(id, "the end of its run", func(job *tuttiv1.Job) bool { return job.Attempt > 1 })
		sh.shows(job.Summary.Reason, "may have completed.*last start has passed")
		sh.run(0, "settle", fmt.Sprint(id), "--as", "completed")
	}
}

func TestARestoreKeepsTheHoldOfARequeueThatWasInItsGrace(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	const script = `trap '' TERM; echo yes > began$TUTTI_JOB_ID; sleep 600`
	var ids []uint64
	for _, spec := range []*tuttiv1.JobSpec{s.spec(1, time.Hour, script), s.spec(1, time.Hour, script, script)} {
		spec.Grace = new(15.0)
		ids = append(ids, s.running(spec).Summary.Id)
		s.read(fmt.Sprint("began", ids[len(ids)-1]))
	}
	sh.run(0, "requeue", "--hold", fmt.Sprint(ids[0]), fmt.Sprint(ids[1]))
	sh.run(0, "backup", "site.zip")
	sh.restoreWhole()
	sh.shows(sh.run(0, "release", "--restored"), "no such job")
	for _, id := range ids {
		s.await(id, "its owner's hold", func(job *tuttiv1.Job) bool { return job.Attempt > 1 && job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD })
	}
}

func TestReleasingAllThatARestoreHoldsLeavesOutABookingThatRuns(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite+beamAccount)
	sh.run(0, "backup", "site.zip")
	spec := s.spec(1, time.Hour, "sleep 600")
	spec.Account, spec.Book, spec.Begin = "beam", true, float64(time.Now().Add(5*time.Second).Unix())
	id := s.running(spec).Summary.Id
	s.restoreAlone(sh, "parent")
	s.await(id, "its return", func(*tuttiv1.Job) bool { return true })
	sh.shows(sh.run(0, "release", "--restored"), "no such job")
}

func TestAClusterFromAnEarlierBackupDoesNotRewriteAFinishedWorkflow(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	const script = "until [ -e done ]; do sleep 0.1; done"
	id := s.running(s.spec(1, time.Hour, script, script)).Summary.Id
	sh.run(0, "backup", "site.zip")
	s.touch("done")
	before := s.finish(id, tuttiv1.State_STATE_COMPLETED).Runs[1]
	sh.run(0, "backup", "later.zip")
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "restore", "--group", "parent", "later.zip")
	sh.run(0, "up")
	s.finish(s.submit(simulated(4, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED)
	if after := s.finish(id, tuttiv1.State_STATE_COMPLETED).Runs[1]; !proto.Equal(after, before) {
		t.Errorf("its piece was %v, and is %v", before, after)
	}
}

func TestAClusterThatIsNewerThanTheBackupIsRestoredWithAFence(t *testing.T) {
	onlyAsh, _, _ := strings.Cut(smallSite, "[[cluster]]\nname = \"birch\"")
	sh, s := newOperatedSite(t, onlyAsh)
	sh.run(0, "backup", "site.zip")
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", smallSite))
	id := strings.TrimSpace(sh.run(0, "submit", "-q", "--piece", "ash:1", "--piece", "birch:1", "-t", "1h", "--command", "sleep 600"))
	sh.run(0, "wait", "--for", "start", id)
	s.restoreAlone(sh, "birch")
	s.eventually("its requeue", func() bool { return strings.Contains(sh.run(0, "show", id), "requeued") })
	sh.run(0, "release", "--rerun", id)
	sh.shows(sh.run(0, "show", id), "since the restore")
}
