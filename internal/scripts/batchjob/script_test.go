package batchjob

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A limit on the size of files stands in for a full /tmp.
func TestAPilotsRecordIsInTMPDIROnlyIfTmpHasNoRoom(t *testing.T) {
	own := t.TempDir()
	stub := filepath.Join(own, "tutti")
	if err := os.WriteFile(stub, []byte("#!/bin/sh\n[ $2 != "+cleanWord+" ] || { echo $3; rmdir $3; }\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	for limit, want := range map[string]string{":": "/tmp", "ulimit -f 8": own} {
		script := exec.Command("sh", "-c", limit+"\n"+Script(stub, ""))
		script.Env = append(os.Environ(), "TMPDIR="+own)
		if out, err := script.Output(); err != nil || filepath.Dir(strings.TrimSpace(string(out))) != want {
			t.Errorf("after %q it is in %q: %v", limit, out, err)
		}
	}
}
