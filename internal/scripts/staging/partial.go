package staging

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"tutti/internal/contract/wire"
)

const partialPrefix, partialSuffix = ".tutti-", ".part"

func isPartial(name string) bool {
	return strings.HasPrefix(name, partialPrefix) && strings.HasSuffix(name, partialSuffix)
}

func (e End) ownPrefix() string { return fmt.Sprintf("%s%016x-", partialPrefix, e.Order.Id) }

// partialOf names the file beside an entry's own, in which this transfer gathers that version of it.
func (e End) partialOf(t *tree, entry *wire.CopyFrame_Entry) string {
	version := sha256.Sum256(fmt.Appendf(nil, "%q %q %d %d %d", t.name(entry), entry.Target, entry.Size, entry.Modified, entry.Changed))
	return path.Join(path.Dir(t.name(entry)), fmt.Sprintf("%s%.12x%s", e.ownPrefix(), version, partialSuffix))
}

// Tidy removes the partial files of a transfer that will not go on, as far as it can.
func (e End) Tidy() {
	remove := func(name string) {
		if base := filepath.Base(name); isPartial(base) && strings.HasPrefix(base, e.ownPrefix()) {
			os.Remove(name)
		}
	}
	for _, named := range e.Order.Paths {
		resolved, err := e.resolve(e.Dir, named)
		if err != nil {
			continue
		}
		beside, _ := os.ReadDir(filepath.Dir(resolved))
		for _, other := range beside {
			remove(filepath.Join(filepath.Dir(resolved), other.Name()))
		}
		_ = filepath.WalkDir(resolved, func(name string, _ fs.DirEntry, _ error) error {
			remove(name)
			return nil
		})
	}
}
