package staging

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
)

// A tree is one of the named paths, in one folder. It may be a single file.
type tree struct {
	root *os.Root
	// top is its name in root. The user knows it as named, in the folder that where describes.
	top, named, where string
}

// name returns where one of its entries is in root.
func (t *tree) name(e *wire.CopyFrame_Entry) string { return path.Join(t.top, string(e.Name)) }

// path returns where one of its entries is in the end's folder, as the user knows it.
func (t *tree) path(e *wire.CopyFrame_Entry) string { return path.Join(t.named, string(e.GetName())) }

// blame gives an error the path of an entry, in place of the name of a system call. All users may read it, so it does not name the folder.
func (t *tree) blame(verb string, e *wire.CopyFrame_Entry, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot %s %.300q in %s: %w", verb, t.path(e), t.where, bare(err))
}

func bare(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return err
}

// hasRoom reports whether its disk has so many bytes free, or does not say.
func (t *tree) hasRoom(bytes int64) bool {
	var disk unix.Statfs_t
	return unix.Statfs(t.root.Name(), &disk) != nil || disk.Blocks == 0 || uint64(bytes/disk.Frsize) <= disk.Bfree
}

// unopened returns a tree that is good only for blame.
func (e End) unopened(named string) *tree {
	if e.Order.Home {
		return &tree{top: ".", named: named, where: "the folder of submission"}
	}
	return &tree{top: ".", named: named, where: "the piece's working folder"}
}

var errLeadsOut = errors.New("it is a link that leads out of the working folder")

// resolve follows any links in a named path, as far as that exists. Its owner has chosen it, but at a partner it must stay in its folder.
func (e End) resolve(dir, named string) (string, error) {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return "", err
	}
	found, rest := filepath.Join(dir, named), ""
	for {
		resolved, err := filepath.EvalSymlinks(found)
		if errors.Is(err, fs.ErrNotExist) && found != dir {
			found, rest = filepath.Dir(found), filepath.Join(filepath.Base(found), rest)
			continue
		} else if err != nil {
			return "", err
		}
		if inside, _ := filepath.Rel(dir, resolved); e.Order.Partner != 0 && !filepath.IsLocal(inside) {
			return "", errLeadsOut
		}
		return filepath.Join(resolved, rest), nil
	}
}

// openTree opens a named path below dir, which has some mode. If create is set, it makes the folders that are missing.
func (e End) openTree(dir, named string, mode fs.FileMode, create bool) (*tree, error) {
	t := e.unopened(named)
	resolved, err := e.resolve(dir, named)
	if err != nil {
		return t, err
	}
	if create {
		if err = os.MkdirAll(filepath.Dir(resolved), 0o777); err == nil && mode.IsDir() {
			err = os.MkdirAll(resolved, mode.Perm()|0o700)
		}
		if err != nil {
			return t, err
		}
	}
	if !mode.IsDir() {
		resolved, t.top = filepath.Split(resolved)
	}
	t.root, err = os.OpenRoot(resolved)
	return t, err
}

func closeTrees(trees []*tree) {
	for _, t := range trees {
		if t != nil && t.root != nil {
			t.root.Close()
		}
	}
}

// staysInside reports whether a link leads to a place within its tree, by way of no other link that could turn it upwards.
func staysInside(name, target string) bool {
	return name != "" && target == path.Clean(target) && !path.IsAbs(target) && filepath.IsLocal(path.Join(path.Dir(name), target)) &&
		!strings.ContainsRune(target, 0)
}

// A reader keeps the last file that it has read open, since a large one has many blocks.
type reader struct {
	root *os.Root
	name string
	file *os.File
}

func (r *reader) read(root *os.Root, name string, number int64, data []byte) (err error) {
	if r.file == nil || r.root != root || r.name != name {
		r.close()
		// It may have become a pipe, which would otherwise block.
		if r.file, err = root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0); err != nil {
			return err
		}
		r.root, r.name = root, name
	}
	_, err = r.file.ReadAt(data, number*blockSize)
	return err
}

func (r *reader) close() {
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}
