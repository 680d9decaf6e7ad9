//go:build slurm

package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	sitefile "tutti/internal/contract/site"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

// newOperatedBridgedSite is started as an admin would.
func newOperatedBridgedSite(t *testing.T) (*bridgedSite, *shell) {
	t.Parallel()
	s, sh := emptyBridgedSite(t), newShell(t)
	s.slurms[ash], s.slurms[birch] = startSlurm(t, "ash"), startSlurm(t, "birch")
	text := "name = 'bridged'\n" + s.table(ash) + s.table(birch)
	sh.up("--site", writeFile(t, "site.toml", text))
	s.Site = &launch.Site{Config: must(sitefile.Parse("site.toml", []byte(text)))(t), Folder: folder.Folder(filepath.Join(sh.home, ".tutti"))}
	s.client = s.open(s.Folder.Credential())
	return s, sh
}

func TestBridgeAndItsParentAreEachRestoredAlone(t *testing.T) {
	s, sh := newOperatedBridgedSite(t)
	sh.run(0, "backup", "old.zip")
	restore := func(group string) {
		s.loseDisks(group)
		sh.run(0, "restore", "--group", group, "old.zip")
		sh.run(0, "up")
	}
	const script = "trap 'echo one >>signals-$TUTTI_PIECE; exit 1' TERM; exec 9>lock-$TUTTI_PIECE; flock -n 9 || exit 1; " +
		"echo run >>runs-$TUTTI_PIECE; until [ -e done-$TUTTI_JOB_ID ]; do sleep 0.1; done"
	id := s.running(s.workflow(script, script)).Summary.Id
	s.read("runs-0")
	time.Sleep(2 * time.Second) // Its lease grows.
	restore("parent")
	if job := s.finish(id, tuttiv1.State_STATE_FAILED); !strings.Contains(job.Summary.Reason, "it was stopped") || job.Summary.NodeSeconds < 2*2 {
		t.Errorf("it is not told of and charged: %v", job.Summary)
	}
	sh.shows(s.read("signals-0"), "^one$")
	s.nothingLeft()

	id = s.running(s.workflow(script, script)).Summary.Id
	s.slurm(ash, "scontrol", "update", "NodeName=ash1", "State=DRAIN", "Reason=test")
	restore("ash")
	s.await(id, "a hold", func(job *tuttiv1.Job) bool { return strings.Contains(job.Summary.Reason, "may have completed") })
	sh.run(0, "release", "--rerun", fmt.Sprint(id))
	s.waitsForADrainedNode(id)
	s.awaitText("runs-0", "run\nrun\nrun")
	s.touch(fmt.Sprint("done-", id))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	sh.shows(s.read("runs-0"), "^run\nrun\nrun$")
	s.nothingLeft()
}

// waitsForADrainedNode demands that a workflow gets no start while ash1 is out of service, and then resumes that.
func (s *bridgedSite) waitsForADrainedNode(id uint64) {
	until := time.Now().Add(25 * time.Second)
	job := s.await(id, "its wait", func(job *tuttiv1.Job) bool {
		return job.Summary.State != tuttiv1.State_STATE_WAITING || time.Now().After(until)
	})
	if job.Summary.State != tuttiv1.State_STATE_WAITING || !strings.Contains(job.Summary.Reason, "since the restore") {
		s.Fatalf("its old script may be on ash1, and it is %v", job.Summary)
	}
	s.slurm(ash, "scontrol", "update", "NodeName=ash1", "State=RESUME")
}

func TestBridgeKeepsNothingInSlurmForWorkflowsThatARestoreHolds(t *testing.T) {
	s, sh := newOperatedBridgedSite(t)
	const script = "flock -n lock-$TUTTI_PIECE sh -c 'echo run >>runs-$TUTTI_PIECE; until [ -e done ]; do sleep 0.1; done'"
	running := s.running(s.workflow(script, script)).Summary.Id
	promised := s.submit(s.workflow("true", "true")).Id
	s.await(promised, "a promise", inState(tuttiv1.State_STATE_PROMISED))
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	s.heldAfterRestore(running, promised)
	s.nothingLeft()
	sh.shows(s.read("runs-0"), "^run$")
	s.touch("done")
	sh.run(0, "release", "--restored")
	s.allComplete([]uint64{running, promised})
	sh.shows(s.read("runs-0"), "^run\nrun$")
}
