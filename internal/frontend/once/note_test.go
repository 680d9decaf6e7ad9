package once

import (
	"os"
	"sync"
	"testing"
	"time"
)

func TestANoteGoesToTheNextCommandOnlyIfItsTryHadNoAnswer(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	for name, test := range map[string]struct {
		end  func(*Note) error
		kept bool
	}{
		"still running": {func(n *Note) error { t.Cleanup(n.Drop); return nil }, false},
		"answered":      {func(n *Note) error { n.Drop(); return nil }, false},
		"gave up":       {(*Note).Leave, true},
		"killed":        {func(n *Note) error { return n.file.Close() }, true},
		"killed long ago": {func(n *Note) error {
			n.file.Close()
			return os.Chtimes(n.stem+n.host, time.Unix(1, 0), time.Unix(1, 0))
		}, true},
		"running on another host": {func(n *Note) error {
			n.file.Close()
			return os.Rename(n.stem+n.host, n.stem+"other")
		}, false},
	} {
		first := Take(name)
		if err := test.end(first); err != nil {
			t.Fatal(err)
		}
		second, third := Take(name), Take(name)
		if second.Earlier != test.kept || (second.Key == first.Key) != test.kept || third.Earlier {
			t.Errorf("%s: %+v was followed by %+v and %+v", name, first, second, third)
		}
	}
}

func TestEqualCommandsAtOnceShareNoKey(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			for range 200 {
				n := Take("same")
				if n.Drop(); n.Earlier {
					t.Error("a command took the key of another that had its answer")
				}
			}
		})
	}
	all.Wait()
}

func TestANoteOfAnotherHostIsTakenOnlyIfItOutlivesItsCommand(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	for name, killed := range map[string]bool{"killed": true, "answered": false} {
		first := Take(name)
		first.file.Close()
		if err := os.Rename(first.stem+first.host, first.stem+"other"); err != nil {
			t.Fatal(err)
		}
		if killed {
			Outwait(time.Millisecond, func() {}, name)
		} else {
			Outwait(time.Hour, func() { os.Remove(first.stem + "other") }, name)
		}
		if second := Take(name); second.Earlier != killed || (second.Key == first.Key) != killed {
			t.Errorf("%s: %+v was followed by %+v", name, first, second)
		}
	}
}

func TestANoteThatAnotherHostTookForLeftGoesWithItsAnswer(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	slow := Take("job")
	if err := os.Rename(slow.stem+slow.host, slow.stem); err != nil {
		t.Fatal(err)
	}
	if slow.Drop(); Take("job").Earlier {
		t.Error("the next command counts as the repeat of one that had its answer")
	}
}
