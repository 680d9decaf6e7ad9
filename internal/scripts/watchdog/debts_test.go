package watchdog

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestDebtsAreRecordedOnADiskWithNoInodes(t *testing.T) {
	r, far := debtRecord{folder(t.TempDir())}, []int32{1, 2, 11}
	if err := unix.Mount("disk", string(r.folder), "tmpfs", 0, "size=1m,nr_inodes=20"); err != nil {
		t.Skip("it cannot mount a small disk:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(string(r.folder), 0) })
	if err := r.create(far); err != nil {
		t.Fatal(err)
	}
	for full, i := false, 0; !full; i++ {
		full = os.WriteFile(r.folder.path(fmt.Sprint(i)), nil, 0o600) != nil
	}
	r.Owe(1, true)
	r.Owe(2, true)
	r.Lose(11)
	r.Lose(11)
	r.Owe(2, false)
	r.Counted()
	if got := r.marked(far); !slices.Equal(got, []int32{1, 11}) || !r.folder.has(countedFile) {
		t.Errorf("the pieces %v are marked", got)
	}
}

func TestADebtThatCannotBeRecordedLeavesEveryFarPieceInDoubt(t *testing.T) {
	r, far := debtRecord{folder(t.TempDir())}, []int32{1, 2}
	if err := r.create(far); err != nil {
		t.Fatal(err)
	}
	if err := os.Remove(r.folder.path(paidPrefix + "1")); err != nil {
		t.Fatal(err)
	}
	r.Owe(1, true)
	r.Counted()
	if got := r.marked(far); !slices.Equal(got, far) || r.folder.has(countedFile) {
		t.Errorf("the pieces %v are marked", got)
	}
}
