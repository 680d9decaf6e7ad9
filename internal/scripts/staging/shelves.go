package staging

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"
)

// shelfIn names the place, in a folder at home, for its files that were replaced by results which may be unfinished.
// It is hidden, so that a job which reads the folder meanwhile does not take them for results.
func shelfIn(folder string) string { return path.Join(folder, ledgerName, "replaced") }

// extends reports whether a sealed file only adds lines to the one that has its name, as with a shared log. Then nothing need be kept.
func (r *receiver) extends(f *incoming) bool {
	if !modeOf(f.found).IsRegular() || !modeOf(f.entry).IsRegular() || f.found.Size > f.entry.Size {
		return false
	} else if f.found.Size == 0 {
		return true
	}
	var ends [2][]byte // Most files differ there, and need not be read.
	last := blocksIn(f.found.Size) - 1
	for i, name := range []string{f.to.name(f.entry), f.partial} {
		var source reader
		ends[i] = blockOf(make([]byte, min(f.found.Size, blockSize)), f.found.Size, last)
		_ = source.read(f.to.root, name, last, ends[i]) // The sums will fail too.
		source.close()
	}
	if !bytes.Equal(ends[0], ends[1]) || !bytes.HasSuffix(ends[0], []byte("\n")) {
		return false
	}
	old, err := r.sumOf(f.to, f.to.name(f.entry), f.found)
	start, failure := r.sumOf(f.to, f.partial, f.found)
	return cmp.Or(err, failure) == nil && old == start
}

// clearShelves follows the last of the results, once their names are on the disk.
func (r *receiver) clearShelves() {
	if !r.Order.Results {
		return
	}
	var group errgroup.Group
	group.SetLimit(finishers)
	for folder, made := range r.folders {
		if !made {
			group.Go(func() error {
				r.clearShelf(r.trees[folder.path], folder.name)
				return nil
			})
		}
	}
	_ = group.Wait() // They return none.
}

// clearShelf removes the earlier versions of files that are now surely whole, and tells of the rest.
func (r *receiver) clearShelf(t *tree, folder string) {
	shelf := shelfIn(folder)
	names, err := namesIn(t.root, shelf)
	if err != nil {
		return
	}
	for _, kept := range names {
		name := path.Join(folder, kept[:max(0, strings.LastIndex(kept, ".tutti-"))])
		known := path.Join(t.named, name)
		if t.top != "." {
			if known = t.named; name != t.top {
				continue
			}
		}
		if info, err := t.root.Lstat(name); err == nil && has(r.list.seen, surelyWhole(known, entryOf(info))) {
			_ = t.root.Remove(path.Join(shelf, kept)) // It only takes room.
		} else if err == nil {
			r.troubles.note(fmt.Sprintf("%.200q may be another job's unfinished file, so the one that it replaced is kept as %.300q until a whole one has come",
				known, path.Join(shelfIn(path.Dir(known)), kept)))
		}
	}
	if t.root.Remove(shelf) == nil { // These fail unless they are empty.
		_ = t.root.Remove(path.Dir(shelf))
	}
}
