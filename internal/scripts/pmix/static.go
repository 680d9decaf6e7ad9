//go:build static

package pmix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// A static program cannot load a library, so it leaves that to this one.
const companion = "tutti-pmix"

// Main would be a server's process.
func Main() error { return errors.New("this build leaves PMIx to " + companion) }

func command() (*exec.Cmd, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir := filepath.Dir(self)
	for _, path := range []string{filepath.Join(dir, companion), filepath.Join(dir, "../lib/tutti", companion)} {
		if _, err := os.Stat(path); err == nil {
			return &exec.Cmd{Path: path, Args: []string{companion}, Dir: "/"}, nil
		}
	}
	return nil, fmt.Errorf("it uses PMIx, for which the release's %s must be installed in %s", companion, dir)
}
