package cli

import (
	"fmt"
	"os"
	"path/filepath"
)

// checkNewFile refuses a path that is taken, or whose folder is missing.
func checkNewFile(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return badInput(fmt.Errorf("%s already exists", path))
	}
	if _, err := os.Stat(filepath.Dir(path)); os.IsNotExist(err) {
		return badInput(fmt.Errorf("cannot write %s: there is no folder %s", path, filepath.Dir(path)))
	}
	return nil
}
