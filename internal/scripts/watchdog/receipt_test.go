package watchdog

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

func TestALookSaysWhetherItHasReadTheScriptsOwnFolder(t *testing.T) {
	r := newRig(t, "true")
	end := r.run(wire.Outcome_OUTCOME_COMPLETED)
	r.order.Share++ // As a pilot's, this receipt is not named for the share whose exit it has.
	loop := filepath.Join(t.TempDir(), "loop")
	if err := os.Symlink(loop, loop); err != nil {
		t.Fatal(err)
	}
	want := func(dir string, finding wire.Finding) {
		t.Helper()
		blank := agent.BlankReceipt(r.order.Share, r.order.Job, r.order.Task, r.order.Task.Script)
		blank.Folder, blank.Task.Script.Dir = end.Folder, dir
		if got := lookForReceipt(blank); got.Finding != finding {
			t.Errorf("in %s it got %v, want %v", dir, got, finding)
		}
	}
	want(r.work, wire.Finding_FINDING_NONE)
	want(r.work+"/missing", wire.Finding_FINDING_NO_FOLDER)
	want(t.TempDir(), wire.Finding_FINDING_NO_FOLDER)
	want(loop, wire.Finding_FINDING_UNSPECIFIED)
	if err := writeReceipt(fmt.Sprintf("%s/.tutti-%d-completed-%016x", r.work, r.order.Job, r.order.Share), agent.Receipted(end)); err != nil {
		t.Fatal(err)
	}
	want(r.work, wire.Finding_FINDING_FOUND)
}

func TestAFolderThatItsOwnerMayOnlyEnterHasNoReceipt(t *testing.T) {
	r := newRig(t, "true")
	asNobody(r)
	if err := os.Chmod(r.work, 0o711); err != nil {
		t.Fatal(err)
	}
	if got := lookForReceipt(agent.BlankReceipt(r.order.Share, r.order.Job, r.order.Task, r.order.Task.Script)); got.Finding != wire.Finding_FINDING_NONE {
		t.Errorf("got %v", got)
	}
}
