package step

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestASupervisorThatIsKilledForMemoryFailsOnlyItsStep(t *testing.T) {
	mark := t.TempDir()
	t.Setenv(MarkName, mark)
	watchdog, err := net.ListenUnix("unix", Allocator(mark))
	if err != nil {
		t.Fatal(err)
	}
	defer watchdog.Close()
	for kills, ranOut := range map[string]bool{"3": false, "4": true} {
		events := filepath.Join(t.TempDir(), "memory.events")
		unwritten := os.WriteFile(events, []byte("oom 9\noom_kill 3\n"), 0o600)
		d := &driver{memory: WatchOOM(events), stop: func() {}}
		supervisor := exec.Command("sh", "-c", `printf 'oom 9\noom_kill %s\n' $1 >"$0"; kill -9 $$`, events, kills)
		said, err := supervisor.StdoutPipe()
		if err := cmp.Or(unwritten, err, supervisor.Start()); err != nil {
			t.Fatal(err)
		}
		d.follow(&taskSet{group: &Group{}, supervisor: supervisor, link: NewLink(said, io.Discard), close: said.Close, ended: make(chan struct{})})
		if code, err := d.verdict(); d.orphaned == ranOut || (d.lost == nil && code == 137 && errors.Is(err, ErrOutOfMemory)) != ranOut {
			t.Errorf("memory ran out: %v; the node is lost: %v; the step ends with %d, %v", ranOut, d.orphaned, code, err)
		}
	}
}
