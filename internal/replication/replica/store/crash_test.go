package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// loneLinks makes no link during a cut, which would deadlock Pebble's disk in memory.
type loneLinks struct {
	vfs.FS
	turn *sync.Mutex
}

func (l loneLinks) Link(from, to string) error {
	l.turn.Lock()
	defer l.turn.Unlock()
	return l.FS.Link(from, to)
}

func TestAPowerCutAtAnyStepOfASnapshotLeavesTheOldRowsOrTheNew(t *testing.T) {
	const count = 2400
	disk, identity := vfs.NewCrashableMem(), &rows.ReplicaIdentity{Site: "s", Replica: 1, Replicas: 3}
	snapshot := func(index uint64) (all []*wire.RowChange) {
		for i := range count {
			all = append(all, &wire.RowChange{Key: fmt.Appendf(nil, "a%06d%d", i, index), Value: make([]byte, 1000)})
		}
		return all
	}
	if err := InitWith(disk, "data", identity, 0, func(save func([]*wire.RowChange) error) error { return save(snapshot(1)) }); err != nil {
		t.Fatal(err)
	}
	var turn sync.Mutex
	var cuts []*vfs.MemFS
	dice := rand.New(rand.NewPCG(1, 2))
	s, err := Open(errorfs.Wrap(loneLinks{disk, &turn}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		turn.Lock()
		defer turn.Unlock()
		cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: dice}))
		return nil
	})), "data", identity)
	if err != nil {
		t.Fatal(err)
	}
	s.Stage(snapshot(9)[:count/2])
	err = s.TakeWrite().Commit()
	s.Stage(snapshot(9)[count/2:])
	s.Install(&wire.LogPosition{Term: 2, Index: 9}, founders(3))
	if err := errors.Join(err, s.TakeWrite().Commit(), s.Close()); err != nil || s.state.Tabled != 3 {
		t.Fatalf("%d writes made tables: %v", s.state.Tabled, err)
	}
	for step, cut := range cuts {
		if s, err = Open(cut, "data", identity); err != nil {
			t.Fatalf("cut %d: %v", step, err)
		}
		found, _, err := s.View().Read(nil, 1<<26)
		if want := snapshot(s.Applied()); errors.Join(err, s.Close()) != nil || len(found) != count || !bytes.Equal(found[0].Key, want[0].Key) || !bytes.Equal(found[count-1].Key, want[count-1].Key) {
			t.Fatalf("cut %d has %d rows at entry %d: %v", step, len(found), s.Applied(), err)
		}
	}
}
