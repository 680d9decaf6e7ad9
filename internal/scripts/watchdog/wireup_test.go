package watchdog

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/pmix"
	"tutti/internal/scripts/step"
)

// traced returns a command for the watchdog verb under strace, which writes to the file "calls".
func (r *rig) traced(options string, args ...string) *exec.Cmd {
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		r.Skip("strace does not work:", err)
	}
	words := append(strings.Fields(options), "-f", "-o", filepath.Join(r.work, "calls"), fmt.Sprintf("/proc/%d/exe", os.Getpid()), "watchdog")
	return exec.Command("strace", append(words, args...)...)
}

// A process that has bound itself to a busy CPU cannot even die until its turn comes there.
func TestThePMIxServerBindsItselfToNoCPU(t *testing.T) {
	r := newRig(t, "")
	server := r.traced("-e trace=sched_setaffinity", pmix.ServerWord)
	var in, out bytes.Buffer
	server.Stdin, server.Stdout = &in, &out
	link, ready := step.NewLink(&out, &in), &wire.PmixReady{}
	world := &wire.World{Key: "key", Nodes: "n1", NodeOf: []int32{0}, Programs: []int32{1}}
	link.Send(&wire.PmixOrder{World: world, Folder: filepath.Join(r.work, "pmix"), Library: "libpmix.so.2"})
	if err := server.Run(); err != nil || link.Receive(ready) != nil || ready.Trouble != "" {
		t.Skip("this needs libpmix:", err, ready)
	}
	if n := strings.Count(r.file("calls"), "sched_setaffinity("); n > 0 {
		t.Errorf("it did so %d times", n)
	}
}
