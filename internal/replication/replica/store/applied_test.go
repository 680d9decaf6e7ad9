package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tutti/internal/contract/wire"
)

func rowsOnDisk(t *testing.T, s *Store) map[string]string {
	t.Helper()
	view, all := s.View(), map[string]string{}
	defer view.Close()
	if err := view.Scan("", "\xff", func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	}); err != nil {
		t.Fatal(err)
	}
	return all
}

func TestTheRowsOnDiskAreAlwaysThoseOfTheirPosition(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	s, after, passedOver := open(t, fs), []map[string]string{{}}, 0
	for index := uint64(1); index <= 200; index++ {
		at, now := &wire.LogPosition{Term: 1, Index: index}, maps.Clone(after[index-1])
		var changes []*wire.RowChange
		for range random.IntN(2 * fewRows) {
			change := &wire.RowChange{Key: fmt.Append(nil, random.IntN(200)), Remove: random.IntN(3) == 0}
			if delete(now, string(change.Key)); !change.Remove {
				change.Value = fmt.Append(nil, random.Int())
				now[string(change.Key)] = string(change.Value)
			}
			changes = append(changes, change)
		}
		add(s, 1, index, nil)
		s.Apply(at, changes)
		if index%41 == 0 {
			s.Install(at, founders(3))
			clear(now)
		}
		hurried := index%7 == 0
		if after = append(after, now); hurried {
			s.Hurry()
		} else if index%2 == 1 {
			continue
		}
		if mustSave(t, s); s.SavedApplied() < index {
			passedOver++
		}
		crashed := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		if got := crashed.Applied(); got != s.SavedApplied() || hurried && got != index || !maps.Equal(rowsOnDisk(t, crashed), after[got]) {
			t.Fatalf("after entry %d, the disk is at %d, is thought to be at %d, and has %v", index, got, s.SavedApplied(), rowsOnDisk(t, crashed))
		}
		if err := crashed.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if passedOver < 50 {
		t.Errorf("only %d writes passed rows over", passedOver)
	}
}

func TestOnlySoManyRowsWait(t *testing.T) {
	s := open(t, vfs.NewMem())
	for index := uint64(1); !s.NeedsWrite(); index++ {
		if index > lazyBytes>>10 {
			t.Fatal("no write is called for")
		}
		s.Apply(&wire.LogPosition{Index: index}, []*wire.RowChange{{Key: fmt.Append(nil, index), Value: make([]byte, 1<<10)}})
	}
	if mustSave(t, s); s.SavedApplied() != s.Applied() || s.NeedsWrite() {
		t.Errorf("%d of %d are saved", s.SavedApplied(), s.Applied())
	}
}

func TestACompressedEntryIsReadAsItWasGiven(t *testing.T) {
	fs, data := vfs.NewCrashableMem(), bytes.Repeat([]byte("a row"), leastPacked)
	s := open(t, fs)
	add(s, 7, 1, data)
	if s.pending.Len() > len(data)/4 {
		t.Errorf("%d bytes took %d", len(data), s.pending.Len())
	}
	add(s, 8, 2, data[1:])
	mustSave(t, s)
	s = open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	for i := range uint64(2) {
		if e := s.entry(1 + i); e.GetTerm() != 7+i || !bytes.Equal(e.Data, data[i:]) || s.Err() != nil {
			t.Errorf("got term %d, %d bytes, and %v", e.GetTerm(), len(e.Data), s.Err())
		}
	}
}
