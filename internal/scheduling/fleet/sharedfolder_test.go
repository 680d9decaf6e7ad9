package fleet

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func TestAJobIsHeldWhileNoMachineInTouchMountsItsSharedFolder(t *testing.T) {
	t.Parallel()
	var lookers []*looker
	w, script := withLookers(t, 4, plot{limit: time.Hour, exit: 5 * time.Second}, func(int, *actor) *looker {
		lookers = append(lookers, &looker{finding: wire.Finding_FINDING_NO_FOLDER})
		return lookers[len(lookers)-1]
	})
	w.do(func(f *Fleet) { f.runs[job1].row.Folder = &tuttiv1.FileIdentity{Inode: 2, Shared: true} })
	if w.cut(w.hosts[0]); w.awaitFate() != jobspec.InDoubt {
		t.Fatalf("it has completed, and is %v", w.status(job1))
	}
	lookers[2].sees = script
	if w.pass(2 * mostLookGap); w.fate() != jobspec.Stands {
		t.Errorf("a machine has the folder again, and it is %v", w.status(job1))
	}
}
