package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

var identity = &rows.ReplicaIdentity{Site: "test", Replica: 1, Replicas: 3}

func open(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(fs, "data", identity)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func save(s *Store) error {
	write := s.TakeWrite()
	err := write.Commit()
	if err == nil {
		write.Finish()
	}
	return err
}

func mustSave(t *testing.T, s *Store) {
	t.Helper()
	if err := save(s); err != nil {
		t.Fatal(err)
	}
}

func add(s *Store, term, index uint64, data []byte) {
	s.Append([]*raftpb.Entry{{Term: &term, Index: &index, Data: data}})
}

func keys(t *testing.T, s *Store) string {
	t.Helper()
	view := s.View()
	defer view.Close()
	found, _, err := view.Read(nil, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	var all []byte
	for _, row := range found {
		all = append(all, row.Key...)
	}
	return string(all)
}

func TestANewerFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	s.setMessage(s.pending, identityKey, &rows.ReplicaIdentity{Format: Format + 1})
	mustSave(t, s)
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(fs, "data", identity); err == nil || !strings.Contains(err.Error(), "run a newer tutti") {
		t.Errorf("got %v", err)
	}
}

func TestOpeningRaisesTheFormat(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	s.setMessage(s.pending, identityKey, &rows.ReplicaIdentity{Format: 1, Site: "test", Replica: 1, Replicas: 3})
	mustSave(t, s)
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	stored := &rows.ReplicaIdentity{}
	if _, err := readMessage(open(t, fs).db, []byte{identityKey}, stored); err != nil || stored.Format != Format {
		t.Errorf("got %v, %v", stored, err)
	}
}

func TestTheLogSurvivesTruncationCompactionAndACrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	for index := range uint64(20) {
		add(s, 1, index+1, []byte("old"))
	}
	mustSave(t, s)
	add(s, 2, 16, []byte("new"))
	s.Apply(&wire.LogPosition{Term: 1, Index: 10}, nil)
	mustSave(t, s)
	s.Compact(10)
	mustSave(t, s)
	add(s, 2, 17, []byte("never saved"))

	s = open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	first, _ := s.FirstIndex()
	last, _ := s.LastIndex()
	entries, err := s.Entries(15, last+1, 1<<20)
	if first != 5 || last != 16 || err != nil || s.LogBytes() != 12*(3+entryOverhead) {
		t.Fatalf("the log is [%d, %d], with %d bytes: %v", first, last, s.LogBytes(), err)
	}
	if got := fmt.Sprintf("%s %s %d", entries[0].Data, entries[1].Data, entries[1].GetTerm()); got != "old new 2" {
		t.Errorf("got %q", got)
	}
}

func TestCompactionKeepsWhatTheRowsLack(t *testing.T) {
	s := open(t, vfs.NewMem())
	for index := range uint64(8) {
		add(s, 1, index+1, nil)
	}
	s.Apply(&wire.LogPosition{Term: 1, Index: 8}, nil)
	s.Compact(8)
	unsaved, _ := s.FirstIndex()
	mustSave(t, s)
	s.Compact(8)
	if saved, _ := s.FirstIndex(); unsaved != 1 || saved != 3 {
		t.Errorf("the log starts at %d before the rows are saved, and at %d after", unsaved, saved)
	}
}

func TestASnapshotTakesEffectWholeOrNotAtAll(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	s.Apply(&wire.LogPosition{Term: 1, Index: 1}, []*wire.RowChange{{Key: []byte("a")}})
	s.Stage([]*wire.RowChange{{Key: []byte("b")}})
	mustSave(t, s)
	if got := keys(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{}))); got != "a" {
		t.Errorf("before Install, the rows are %q", got)
	}
	s.Stage([]*wire.RowChange{{Key: []byte("c")}})
	s.Install(&wire.LogPosition{Term: 2, Index: 9}, founders(3))
	mustSave(t, s)
	if s = open(t, fs.CrashClone(vfs.CrashCloneCfg{})); keys(t, s) != "bc" || s.Applied() != 9 {
		t.Errorf("after Install, the rows are %q at %d", keys(t, s), s.Applied())
	}
}

// The data is large enough that failures land in flushes, compactions and the
// manifest, as well as in the write-ahead log.
func TestAFailureAnywhereIsReportedAndLosesNothing(t *testing.T) {
	data := make([]byte, 512<<10)
	_, _ = rand.Read(data)
	for failAt := int32(0); failAt < 2000; failAt += 1 + failAt/3 {
		fs, countdown := vfs.NewCrashableMem(), errorfs.OnIndex(failAt)
		s, err := Open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && countdown.MaybeError(op) != nil {
				return syscall.ENOSPC
			}
			return nil
		})), "data", identity)
		var saved uint64
		for err == nil && saved < 100 {
			add(s, 1, saved+1, data)
			if err = save(s); err == nil {
				saved++
			}
		}
		if s != nil {
			_ = s.Close()
		}
		if err != nil && !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("operation %d: %v", failAt, err)
		}
		s = open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		for index := range saved {
			if !bytes.Equal(s.entry(index+1).Data, data) {
				t.Fatalf("operation %d: entry %d is lost: %v", failAt, index+1, s.Err())
			}
		}
		_ = s.Close()
	}
}
