package folder

import (
	"crypto/rand"
	"os"
	"path/filepath"
)

// Salt returns random text that only this copy of the process's folder has. It is good even with
// an error, which says that the next call will give another.
func (p Process) Salt() (string, error) {
	path, fresh := filepath.Join(string(p), "salt"), rand.Text()
	if saved, err := os.ReadFile(path); err == nil && len(saved) == len(fresh) {
		return string(saved), nil
	}
	return fresh, WritePrivate(path, []byte(fresh))
}
