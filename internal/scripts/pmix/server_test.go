package pmix

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestALibraryThatOnlyAContainerHasIsPassedOver(t *testing.T) {
	if said, err := exec.CommandContext(t.Context(), "unshare", "-Urm", "mount", "-t", "tmpfs", "none", t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("this needs user namespaces: %s", said)
	}
	// A program is mapped as a library is.
	const load = `cp /bin/sh ` + systemLibrary + ` && exec ./` + systemLibrary + ` -c 'echo loaded; read -r _'`
	for _, contained := range []bool{false, true} {
		dir := t.TempDir()
		script, want := `cd "$0" && `+load, filepath.Join(dir, systemLibrary)
		if contained {
			script, want = `mount -t tmpfs none "$0" && `+script, ""
		}
		task := exec.CommandContext(t.Context(), "unshare", "-Urm", "sh", "-c", script, dir)
		in, _ := task.StdinPipe()
		out, _ := task.StdoutPipe()
		if err := task.Start(); err != nil {
			t.Fatal(err)
		}
		if _, err := bufio.NewReader(out).ReadString('\n'); err != nil {
			t.Errorf("the task did not start: %v", err)
		} else if got := libraryOf(task.Process.Pid); got != want {
			t.Errorf("its library is %q, want %q", got, want)
		}
		_ = in.Close()
		_ = task.Wait() // Its read fails.
	}
}
