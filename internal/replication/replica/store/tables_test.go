package store

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

func TestOnlyTheLastOfSeveralLargeSnapshotsIsInstalledAndItsLossIsNoticed(t *testing.T) {
	const count = 10_000
	disk, identity := vfs.NewCrashableMem(), &rows.ReplicaIdentity{Site: "s", Replica: 1, Replicas: 3}
	sure := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	snapshot := func(table string) (all []*wire.RowChange) {
		for i := range count {
			key := fmt.Appendf(nil, "%s%06d", table, i)
			all = append(all, &wire.RowChange{Key: key, Value: bytes.Repeat(key, 150)})
		}
		return all
	}
	sure(InitWith(disk, "data", identity, 0, func(save func([]*wire.RowChange) error) error { return save(snapshot("a")) }))
	s, err := Open(disk, "data", identity)
	sure(err)
	s.Stage(snapshot("b"))
	sure(s.TakeWrite().Commit())
	s.Stage(snapshot("c"))
	s.Unstage()
	last := snapshot("d")
	s.Stage(last[:count/4])
	sure(s.TakeWrite().Commit())
	s.Stage(last[count/4:])
	s.Install(&wire.LogPosition{Term: 2, Index: 9}, founders(3))
	s.Unstage()
	sure(s.TakeWrite().Commit())
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	sure(s.Close())

	s, err = Open(crashed, "data", identity)
	sure(err)
	found, _, err := s.View().Read(nil, 1<<26)
	if sure(err); len(found) != count {
		t.Fatalf("it has %d rows", len(found))
	}
	for i, row := range found {
		if !bytes.Equal(row.Key, last[i].Key) || !bytes.Equal(row.Value, last[i].Value) {
			t.Fatalf("row %d is %q", i, row.Key)
		}
	}
	sure(s.db.Delete([]byte{tabledKey}, pebble.Sync))
	sure(s.Close())
	if _, err := Open(crashed, "data", identity); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("without its last tables: %v", err)
	}
}
