package slurm

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// Names returns the programs that Main can be.
func Names() []string { return slices.Sorted(maps.Keys(programs)) }

// Link gives each of Names a symbolic link to target, in dir. If another file has
// one of the names, it changes nothing.
func Link(dir, target string) error {
	var missing []string
	for _, name := range Names() {
		path := filepath.Join(dir, name)
		switch existing, err := os.Readlink(path); {
		case errors.Is(err, fs.ErrNotExist):
			missing = append(missing, path)
		case existing != target:
			return fmt.Errorf("%s is in the way, and is not a link to %s; nothing was changed, so choose another folder", path, target)
		}
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, path := range missing {
		if err := os.Symlink(target, path); err != nil {
			return err
		}
	}
	return nil
}
