package staging

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
)

const (
	// ledgerPrefix and the account's id name the ledger, in a piece's working folder.
	ledgerPrefix = ".tutti.staging."
	pagesFolder  = "pages"
	// A try that ends with more than mostPages joins them into one.
	mostPages = 16
)

type version = rows.LedgerPage_Version

// A ledger says which versions of the working folder's files have crossed. Copies on many machines share it with no
// lock, which some file systems lack: each adds pages, and none changes one. Where it cannot be read or written, files
// count as changed, and so are kept. A nil ledger knows nothing.
type ledger struct {
	End
	// home is a digest of the folder of submission.
	home uint64

	mu sync.Mutex
	// pages has those that have been read or written, and serial is the highest in them.
	pages  map[string]bool
	serial uint64
	// versions has, by name, the last that arrived from or at each home, and any that have set out since.
	versions map[string][]*version
	// baselines has some of the other jobs' that are open, and unread the names of the rest once they are listed.
	baselines []*rows.Baseline
	unread    []string
	// others has the ids of those jobs, if they are from the same site.
	others []uint64
}

var ledgerName = fmt.Sprint(ledgerPrefix, os.Getuid())

func (l *ledger) name(within ...string) string {
	return path.Join(append([]string{ledgerName}, within...)...)
}

// group is what an array's tasks have in common.
func (l *ledger) group() uint64 { return cmp.Or(l.Order.Array, l.Order.Job) }

func (l *ledger) inFolder(do func(*os.Root) error) error {
	root, err := os.OpenRoot(l.Dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return do(root)
}

// files returns the whole files in one of its folders.
func (l *ledger) files(folder string) (names []string) {
	_ = l.inFolder(func(root *os.Root) (err error) {
		names, err = namesIn(root, l.name(folder))
		return err
	})
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, partialSuffix) })
}

func (l *ledger) load(name string, into proto.Message) error {
	return l.inFolder(func(root *os.Root) error {
		data, err := root.ReadFile(l.name(name))
		return cmp.Or(err, proto.Unmarshal(data, into))
	})
}

// save makes a file appear whole.
func (l *ledger) save(name string, m proto.Message) error {
	data, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	return l.inFolder(func(root *os.Root) error {
		folder := l.name(path.Dir(name))
		if err := root.MkdirAll(folder, 0o777); err != nil {
			return err
		}
		partial := path.Join(folder, rand.Text()+partialSuffix)
		file, err := root.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(data)
		if err = cmp.Or(err, synced(file), file.Close()); err == nil {
			err = root.Rename(partial, l.name(name))
		}
		if err != nil {
			_ = root.Remove(partial)
			return err
		}
		return syncFolder(root, folder)
	})
}

// excuse drops the error of a folder that is only for reading, and of results, which must leave a full disk too.
func (l *ledger) excuse(err error) error {
	if err == nil || l.Order.Results || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return nil
	}
	return fmt.Errorf("cannot write %s in the piece's working folder: %w", l.name(), bare(err))
}

// read takes in the pages that are new.
func (l *ledger) read() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pages == nil {
		l.pages, l.versions = map[string]bool{}, map[string][]*version{}
	}
	for again := true; again; {
		again = false
		for _, name := range l.files(pagesFolder) {
			if page := (&rows.LedgerPage{}); !l.pages[name] {
				l.pages[name] = true
				if err := l.load(path.Join(pagesFolder, name), page); err == nil {
					l.take(page)
				} else if isGone(err) {
					again = true // It has been joined to others.
				}
			}
		}
	}
}

func (l *ledger) take(page *rows.LedgerPage) {
	for _, v := range page.Versions {
		l.serial = max(l.serial, v.Serial)
		known := l.versions[string(v.Name)]
		if !slices.ContainsFunc(known, func(other *version) bool { return outdates(other, v) || proto.Equal(other, v) }) {
			known = slices.DeleteFunc(slices.Clone(known), func(other *version) bool { return outdates(v, other) })
			l.versions[string(v.Name)] = append(known, v)
		}
	}
}

func outdates(a, b *version) bool {
	return a.Home == b.Home && a.Serial > b.Serial && (a.Arrived || !b.Arrived && a.Result == b.Result && string(a.Sum) == string(b.Sum))
}

// of returns the versions of a file, for every home.
func (l *ledger) of(name string) []*version {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.versions[name]
}

// add writes a page, with those of some versions that say anything new.
func (l *ledger) add(versions []*version) error {
	l.read()
	l.mu.Lock()
	defer l.mu.Unlock()
	page := &rows.LedgerPage{}
	for _, v := range versions {
		v.Home, v.Group, v.Result = l.home, l.group(), l.Order.Results
		known := l.versions[string(v.Name)]
		if len(known) == 1 && known[0].Arrived && isRepeat(known[0], v) {
			continue
		}
		v.Serial, page.Versions = l.serial+1, append(page.Versions, v)
	}
	if len(page.Versions) == 0 {
		return nil
	}
	l.take(page)
	return l.excuse(l.write(page))
}

func isRepeat(old, v *version) bool {
	return old.Home == v.Home && old.Group == v.Group && old.Result == v.Result && old.Beside == v.Beside && old.Modified == v.Modified && string(old.Sum) == string(v.Sum)
}

func (l *ledger) write(page *rows.LedgerPage) error {
	name := rand.Text()
	err := l.save(path.Join(pagesFolder, name), page)
	if err == nil {
		l.pages[name] = true
	}
	return err
}

// compact keeps the ledger about as large as the folder's list of files.
func (l *ledger) compact() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.pages) <= mostPages {
		return
	}
	old, page := l.pages, &rows.LedgerPage{}
	for name, versions := range l.versions {
		_, err := os.Lstat(filepath.Join(l.Dir, name))
		if !isGone(err) || slices.ContainsFunc(versions, func(v *version) bool { return !v.Arrived }) {
			page.Versions = append(page.Versions, versions...)
		}
	}
	if l.pages = map[string]bool{}; l.write(page) == nil {
		_ = l.inFolder(func(root *os.Root) error {
			for name := range old {
				_ = root.Remove(l.name(pagesFolder, name)) // Another may have.
			}
			l.dropBaselines(root)
			return nil
		})
	}
}
