package textfile

import (
	"os"
	"path/filepath"
	"strings"
)

// Abs returns the absolute path of what a name means to the shell. Unlike [filepath.Abs], it knows
// that a ".." after a symbolic link does not lead back the way it came.
func Abs(name string) (string, error) {
	if !filepath.IsAbs(name) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		name = here + "/" + name
	}
	last := strings.LastIndex(name+"/", "/../")
	if last < 0 {
		return filepath.Clean(name), nil
	}
	upward, rest := name[:last+len("/..")], name[last+len("/.."):]
	meant, err := os.Stat(upward)
	if err != nil {
		// The folder may be on another machine, or be made later.
		return name, nil //nolint:nilerr // whoever opens it will say
	}
	// The name that the user knows is kept if it is right, since other machines may have only that.
	if plain, err := os.Stat(filepath.Clean(upward)); err == nil && os.SameFile(meant, plain) {
		return filepath.Clean(name), nil
	}
	upward, err = filepath.EvalSymlinks(upward)
	return filepath.Join(upward, rest), err
}
