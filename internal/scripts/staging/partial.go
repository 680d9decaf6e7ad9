package staging

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"tutti/internal/contract/wire"
)

const partialPrefix, partialSuffix = ".tutti-", ".part"

var partialName = regexp.MustCompile(`^\.tutti-[0-9a-f]{16}-[0-9A-Za-z-]*\.part$`)

func isPartial(name string) bool {
	return strings.HasPrefix(name, partialPrefix) && partialName.MatchString(name)
}

// isTuttis reports whether a name is that of a partial file or a ledger. Those are never copied.
func isTuttis(name string) bool { return isPartial(name) || strings.HasPrefix(name, ledgerPrefix) }

func (e End) ownPrefix() string { return fmt.Sprintf("%s%016x-", partialPrefix, e.Order.Id) }

// partialOf names the file beside an entry's own, in which one try of this transfer gathers that version of it.
func (e End) partialOf(t *tree, entry *wire.CopyFrame_Entry, try string) string {
	version := sha256.Sum256(fmt.Appendf(nil, "%q %q %d %d", t.name(entry), entry.Target, entry.Size, entry.Modified))
	return path.Join(path.Dir(t.name(entry)), fmt.Sprintf("%s%.12x-%s%s", e.ownPrefix(), version, try, partialSuffix))
}

// noTry marks a partial file that its try has closed, and left for the next.
const noTry = ""

// unowned returns the name that a partial file has once its try has left it.
func unowned(partial string) string {
	return partial[:strings.LastIndexByte(partial, '-')+1] + noTry + partialSuffix
}

// leftovers has other tries' partial files, by their unowned names.
type leftovers map[entryName][]string

// findLeftovers looks in a folder that this try has not made.
func (r *receiver) findLeftovers(index uint32, folder string) error {
	dir, err := r.trees[index].root.Open(folder)
	if err != nil {
		return err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	for _, name := range names {
		if isPartial(name) && strings.HasPrefix(name, r.ownPrefix()) && !strings.HasSuffix(name, r.mark+partialSuffix) {
			name = path.Join(folder, name)
			key := entryName{index, unowned(name)}
			r.leftovers[key] = append(r.leftovers[key], name)
		}
	}
	return err
}

// removeLeftovers keeps the tries that made them from ever naming them.
func (r *receiver) removeLeftovers() error {
	for key, names := range r.leftovers {
		for _, name := range names {
			if err := r.trees[key.path].root.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return r.trees[key.path].blame("write", nil, err)
			}
		}
	}
	return nil
}

// resume begins a partial file with the longest that an earlier try has left. It does what it can, since blocks can be sent again.
func (r *receiver) resume(f *incoming) {
	var longest string
	var size int64
	root := f.to.root
	for _, name := range r.leftovers[entryName{f.entry.Path, unowned(f.partial)}] {
		if info, err := root.Lstat(name); err == nil && info.Mode().IsRegular() && info.Size() > size {
			longest, size = name, info.Size()
		}
	}
	defer f.measure()
	switch {
	case size == 0:
	case longest == unowned(f.partial):
		_ = root.Rename(longest, f.partial)
	default: // Its try may be only paused, and have it open.
		if f.to.hasRoom(size) {
			r.copyPartial(root, longest, f.partial)
		}
		if r.over.Err() == nil {
			_ = root.Remove(longest) // This makes room.
		}
	}
}

func (r *receiver) copyPartial(root *os.Root, from, to string) {
	in, err := root.Open(from)
	if err != nil {
		return
	}
	defer in.Close()
	out, err := root.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return
	}
	defer out.Close()
	for err == nil && r.over.Err() == nil {
		_, err = io.CopyN(out, in, usualWindow)
		r.steps.Add(1)
	}
}

// leavePartials follows the end of all of this try's writing.
func (r *receiver) leavePartials() {
	for _, unnamed := range r.unnamed.Range {
		f := unnamed.(*incoming)
		if f.close(); f.entry.Size == 0 {
			_ = f.to.root.Remove(f.partial) // There may be none.
		} else {
			_ = f.to.root.Rename(f.partial, unowned(f.partial)) // Nor here.
		}
	}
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
