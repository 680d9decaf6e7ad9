package staging

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"tutti/internal/contract/wire"
)

// A listing has all that a transfer copies. Each folder comes before what is in it.
type listing struct {
	entries   []*wire.CopyFrame_Entry
	nameBytes int
	// leftOut describes the first result that cannot be copied, and others counts the rest.
	leftOut string
	others  int
	// verdict is what the receiver has been told of that, and of results that are missing.
	verdict *wire.CopyReport
}

var (
	errTooMany   = fmt.Errorf("there are over %d files, or their names are too long: pack them into an archive", MostEntries)
	errOuterLink = errors.New("it is a link that leads out of the named folder")
	errSpecial   = errors.New("it is not a file, a folder or a link")
)

func (l *listing) add(entries ...*wire.CopyFrame_Entry) error {
	for _, e := range entries {
		l.nameBytes += len(e.Name) + len(e.Target)
	}
	if l.entries = append(l.entries, entries...); len(l.entries) > MostEntries || l.nameBytes > mostNameBytes {
		return errTooMany
	}
	return nil
}

func modeOf(e *wire.CopyFrame_Entry) fs.FileMode { return fs.FileMode(e.Mode) }

func entryOf(info fs.FileInfo) *wire.CopyFrame_Entry {
	stat := info.Sys().(*syscall.Stat_t)
	e := &wire.CopyFrame_Entry{Mode: uint32(info.Mode() & (fs.ModeType | fs.ModePerm))}
	if !info.IsDir() {
		e.Modified, e.Inode, e.Changed = info.ModTime().UnixNano(), stat.Ino, stat.Ctim.Nano()
	}
	if info.Mode().IsRegular() {
		e.Size = info.Size()
	}
	return e
}

// isVersion reports whether a file or a link is the very one that was listed, and unchanged.
func isVersion(info fs.FileInfo, e *wire.CopyFrame_Entry) bool {
	now := entryOf(info)
	return now.Mode == e.Mode && now.Size == e.Size && now.Modified == e.Modified && now.Inode == e.Inode && now.Changed == e.Changed
}

// list opens and walks the named paths. The results that there are must come home even if others are missing, so that trouble is returned apart.
func (e End) list() (l *listing, trees []*tree, missing, err error) {
	l, trees = &listing{}, make([]*tree, len(e.Order.Paths))
	for i, named := range e.Order.Paths {
		t := e.unopened(named)
		info, err := os.Stat(filepath.Join(e.Dir, named))
		if err == nil {
			t, err = e.openTree(e.Dir, named, info.Mode(), false)
			trees[i] = t
		}
		if err = t.blame("read", nil, err); err == nil {
			err = e.walk(l, t, uint32(i), "")
		}
		if err != nil && (!e.Order.Results || errors.Is(err, errTooMany)) {
			return nil, trees, nil, err
		} else if missing == nil {
			missing = err
		}
	}
	if l.others > 0 {
		l.leftOut += fmt.Sprintf(", and likewise %d more", l.others)
	}
	l.leftOut = strings.ToValidUTF8(l.leftOut, "?")
	return l, trees, missing, nil
}

// walk lists what has some name in a tree, and all below it. It goes on past a trouble, and returns the first.
func (e End) walk(l *listing, t *tree, index uint32, name string) error {
	entry, err := t.describe(name)
	entry.Path, entry.Name = index, []byte(name)
	switch {
	case name != "" && errors.Is(err, fs.ErrNotExist):
		return nil // It has just been removed.
	case name != "" && e.Order.Results && (errors.Is(err, errOuterLink) || errors.Is(err, errSpecial)):
		if l.leftOut == "" {
			l.leftOut = t.blame("copy", entry, err).Error()
		} else {
			l.others++
		}
		return nil
	case err != nil:
		return t.blame("copy", entry, err)
	}
	if err := l.add(entry); err != nil || !modeOf(entry).IsDir() {
		return err
	}
	names, err := namesIn(t.root, t.name(entry))
	first := t.blame("read", entry, err)
	for _, inner := range slices.DeleteFunc(names, isPartial) {
		if err := e.walk(l, t, index, path.Join(name, inner)); errors.Is(err, errTooMany) {
			return err
		} else if first == nil {
			first = err
		}
	}
	return first
}

// describe always returns an entry.
func (t *tree) describe(name string) (*wire.CopyFrame_Entry, error) {
	info, err := t.root.Lstat(path.Join(t.top, name))
	if err != nil {
		return &wire.CopyFrame_Entry{}, err
	}
	entry := entryOf(info)
	switch info.Mode().Type() {
	case 0, fs.ModeDir:
		return entry, nil
	case fs.ModeSymlink:
		target, err := t.root.Readlink(path.Join(t.top, name))
		if err != nil {
			return entry, err
		}
		entry.Target, err = t.carried(name, target)
		return entry, err
	}
	return entry, errSpecial
}

// carried returns a link's target as the other end is to have it: relative, and within the tree.
func (t *tree) carried(name, target string) ([]byte, error) {
	// Cleaning cannot change where a link leads, unless it takes out a "..".
	if clean := path.Clean(target); staysInside(name, clean) && strings.Count(clean, "..") == strings.Count(target, "..") {
		return []byte(clean), nil
	}
	link := filepath.Join(t.root.Name(), name)
	resolved, err := filepath.EvalSymlinks(link)
	if err == nil {
		target, err = filepath.Rel(filepath.Dir(link), resolved)
	}
	if err != nil || !staysInside(name, target) {
		return nil, errOuterLink
	}
	return []byte(target), nil
}

func namesIn(root *os.Root, name string) ([]string, error) {
	folder, err := root.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	names, err := folder.Readdirnames(-1)
	slices.Sort(names)
	return names, err
}
