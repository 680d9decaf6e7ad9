package staging

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tutti/internal/contract/wire"
)

// A listing has all that a transfer copies. Each folder comes before what is in it.
type listing struct {
	entries   []*wire.CopyFrame_Entry
	nameBytes int
	// seen is the home's part of the job's baseline.
	seen []uint64
}

var (
	errTooMany   = fmt.Errorf("there are over %d files, or their names are too long: pack them into an archive", MostEntries)
	errOuterLink = errors.New("it is a link that leads out of the named folder")
	errSpecial   = errors.New("it is not a file, a folder or a link")
)

func (l *listing) add(entries ...*wire.CopyFrame_Entry) error {
	for _, e := range entries {
		l.nameBytes += len(e.Name) + len(e.Target) + len(e.Crossed)*len(hash{})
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
		// Sub stops at the ends of its range, which are in 1677 and 2262.
		e.Modified, e.Inode, e.Changed = int64(info.ModTime().Sub(time.Unix(0, 0))), stat.Ino, stat.Ctim.Nano()
	}
	if info.Mode().IsRegular() {
		e.Size = info.Size()
	}
	return e
}

// isVersion reports whether a file or a link is the very one that was listed, and unchanged.
func isVersion(info fs.FileInfo, e *wire.CopyFrame_Entry) bool {
	now := entryOf(info)
	return looksUnwritten(info, e) && now.Mode == e.Mode && now.Changed == e.Changed
}

// looksUnwritten is isVersion, but allows for a chmod, a new hard link or a rename.
func looksUnwritten(info fs.FileInfo, e *wire.CopyFrame_Entry) bool {
	now := entryOf(info)
	return modeOf(now).Type() == modeOf(e).Type() && now.Size == e.Size && now.Modified == e.Modified && now.Inode == e.Inode
}

// list opens and walks some paths, but for those that are to be skipped. It tells trouble of all that it cannot list, and goes on.
func (t *try) list(paths []string, skipped []bool, trouble func(error)) (l *listing, trees []*tree, _ error) {
	l, trees = &listing{}, make([]*tree, len(paths))
	for i, named := range paths {
		trees[i] = t.unopened(named)
		info, err := os.Stat(filepath.Join(t.Dir, named))
		if err == nil && i < len(skipped) && skipped[i] {
			continue
		} else if err == nil {
			trees[i], err = t.openTree(t.Dir, named, info.Mode(), false)
		}
		if err != nil {
			trouble(trees[i].blame("read", nil, err))
		} else if err := t.walk(l, trees[i], uint32(i), "", trouble); err != nil {
			return l, trees, err
		}
	}
	return l, trees, nil
}

// walk lists what has some name in a tree, and all below it. Whatever is removed meanwhile was not there.
func (t *try) walk(l *listing, in *tree, index uint32, name string, trouble func(error)) error {
	entry, err := in.describe(name)
	entry.Path, entry.Name = index, []byte(name)
	var names []string
	if t.steps.Add(1); err == nil && modeOf(entry).IsDir() {
		names, err = namesIn(in.root, in.name(entry))
	}
	if err != nil {
		if name == "" || !isGone(err) {
			trouble(in.blame("copy", entry, err))
		}
		return t.over.Err()
	}
	err = cmp.Or(l.add(entry), t.over.Err())
	for _, inner := range slices.DeleteFunc(names, isTuttis) {
		if err == nil {
			err = t.walk(l, in, index, path.Join(name, inner), trouble)
		}
	}
	return err
}

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) }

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
