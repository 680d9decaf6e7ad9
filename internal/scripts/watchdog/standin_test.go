package watchdog

import (
	"errors"
	"os"
	"os/user"
	"path/filepath"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

func TestABridgeLacksAFileThatOnlyHasTheNameOfARunsOutput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	written, err := os.Create(path)
	owner, unknown := user.Current()
	if err := errors.Join(err, unknown); err != nil {
		t.Fatal(err)
	}
	defer written.Close()
	visit := &wire.Visit{Owner: owner.Username, Files: []string{path, os.DevNull}, Identities: jobenv.Identify(int(written.Fd()))}
	if new(Host).Lacks(visit) {
		t.Error("it lacks the very file")
	}
	if err := errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if !new(Host).Lacks(visit) {
		t.Error("it takes another file for the run's")
	}
}
