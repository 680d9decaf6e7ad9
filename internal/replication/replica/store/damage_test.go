package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tutti/internal/contract/wire"
)

// A damaged folder may open as it was some writes ago, if it knows that.
// It must never lack the rows of a write and have those of a later one.
func TestADamagedFileLeavesNoGap(t *testing.T) {
	for _, flushes := range [][]uint64{{3, 8}, {2, 4, 6, 9}} {
		t.Run(fmt.Sprint("flushed after ", flushes), func(t *testing.T) { damage(t, flushes) })
	}
}

func damage(t *testing.T, flushes []uint64) {
	const letters = "abcdefghijkl"
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	s.Rejoin()
	for i, letter := range []byte(letters) {
		index := uint64(i + 1)
		add(s, 1, index, nil)
		s.Apply(&wire.LogPosition{Term: 1, Index: index}, []*wire.RowChange{{Key: []byte{letter}, Value: make([]byte, 20<<10)}})
		s.Compact(index)
		if mustSave(t, s); slices.Contains(flushes, index) {
			s.Fail(s.db.Flush())
			s.db.TestOnlyWaitForCleaning()
		}
	}
	s.Fail(s.Close())
	if got := keys(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{}))); got != letters {
		t.Fatalf("with no damage, the rows are %q", got)
	}
	names, _ := fs.List("data")
	for _, name := range names {
		for _, harm := range harms(t, fs, "data/"+name) {
			clone := fs.CrashClone(vfs.CrashCloneCfg{})
			what := harm(clone)
			s, err := Open(clone, "data", identity)
			if err != nil {
				continue
			}
			view := s.View()
			found, _, err := view.Read(nil, 1<<20)
			var got strings.Builder
			for _, row := range found {
				got.Write(row.Key)
			}
			if err == nil && got.String() != letters[:view.Index()] {
				t.Errorf("with %s %s, the rows up to entry %d are %q", name, what, view.Index(), got.String())
			}
			if err == nil && got.String() != letters && !s.WentBack() && !s.Empty() {
				t.Errorf("with %s %s, it has only %q, and does not know", name, what, got.String())
			}
			_ = s.Close()
		}
	}
}

// harms returns ways to damage a file. Each says what it did.
func harms(t *testing.T, fs vfs.FS, name string) []func(vfs.FS) string {
	file, err := fs.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	data, _ := io.ReadAll(file)
	rewrite := func(fs vfs.FS, parts ...[]byte) {
		file, _ := fs.Create(name, vfs.WriteCategoryUnspecified)
		defer file.Close()
		for _, part := range parts {
			_, _ = file.Write(slices.Clone(part))
		}
	}
	all := []func(vfs.FS) string{func(fs vfs.FS) string { _ = fs.Remove(name); return "removed" }}
	for at := 0; at < len(data); at += 1 + len(data)/12 {
		all = append(all, func(fs vfs.FS) string {
			rewrite(fs, data[:at], []byte{^data[at]}, data[at+1:])
			return fmt.Sprint("changed at byte ", at)
		}, func(fs vfs.FS) string {
			rewrite(fs, data[:at])
			return fmt.Sprint("cut at byte ", at)
		})
	}
	return all
}

func TestATableThatOnlyACompactionFailsToReadFailsTheStoreAndHangsNoWrite(t *testing.T) {
	var broken atomic.Bool
	s, err := Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	})), "data", identity)
	if err != nil {
		t.Fatal(err)
	}
	broken.Store(true)
	done := make(chan error, 1)
	go func() {
		// More tables than Pebble would otherwise let pile up.
		for index := uint64(1); index <= 100; index++ {
			add(s, 1, index, nil)
			_ = save(s)
			s.Fail(s.db.Flush())
		}
		done <- errors.Join(save(s), s.Close())
	}()
	select {
	case err := <-done:
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("the last write gave %v", err)
		}
	case <-time.After(time.Minute):
		t.Fatalf("a write hangs, and Err is %v", s.Err())
	}
}
