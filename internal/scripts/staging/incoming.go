package staging

import (
	"errors"
	"io/fs"
	"math/big"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tutti/internal/contract/wire"
)

var errChanged = errors.New("it keeps changing")

// An incoming file gathers its blocks in a partial file. Some may be there from an earlier try, and others may be in
// a basis: the file that has its name now, or one that an earlier transfer left in another folder. A link is one with no blocks.
type incoming struct {
	index   uint32
	entry   *wire.CopyFrame_Entry
	to      *tree
	partial string
	steps   *atomic.Int64
	// resumed counts the blocks that the partial file was long enough for.
	resumed int64
	// basis may be nil.
	basis *tree
	// found is what had its name when that was last looked at, or nil.
	found *wire.CopyFrame_Entry

	mu   sync.Mutex
	out  *os.File
	left int64
	// borrowed has a bit for each block that is to come from the file that has its name.
	borrowed         big.Int
	borrows          int64
	sum, borrowedSum hash
	summer           summer
	// dropped is set if a block has not come, begun while there may be a partial file, and sealed once that is whole.
	dropped, begun, sealed bool

	// The rest is set by judge. Same says that what has its name has its bytes too.
	action   action
	same     bool
	refusal  error
	judged   int
	modified int64
}

// lookHere finds what the receiver's folder has of the file. It reports whether that is to be asked for.
func (f *incoming) lookHere() (wanted bool) {
	info, err := f.to.root.Lstat(f.to.name(f.entry))
	if err != nil {
		return true
	} else if f.found = entryOf(info); f.fits(info) {
		f.basis = f.to
	}
	return !isVersion(info, f.entry) && !yields(f.entry, f.found)
}

// measure counts the blocks that its partial file may have already.
func (f *incoming) measure() {
	if info, err := f.to.root.Lstat(f.partial); err == nil {
		if f.begun, f.resumed = true, info.Size()/blockSize; info.Size() >= f.entry.Size {
			f.resumed = blocksIn(f.entry.Size)
		}
	}
}

func (f *incoming) lookIn(earlier []*tree) {
	for i := 0; i < len(earlier) && f.basis == nil; i++ {
		if info, err := earlier[i].root.Lstat(earlier[i].name(f.entry)); err == nil && f.fits(info) {
			f.basis = earlier[i]
		}
	}
}

func (f *incoming) fits(info fs.FileInfo) bool {
	return info.Mode().IsRegular() && modeOf(f.entry).IsRegular() && info.Size() == f.entry.Size
}

// checkRoom refuses a large file at once, instead of filling the disk with some of it.
func (f *incoming) checkRoom() error {
	need := f.entry.Size - f.resumed*blockSize
	if need > blockSize && f.basis != f.to && !f.to.hasRoom(need) {
		return syscall.ENOSPC
	}
	return nil
}

// offered counts the blocks, from the first on, that may be here already.
func (f *incoming) offered() int64 {
	if f.basis != nil {
		return blocksIn(f.entry.Size)
	}
	return f.resumed
}

// lend reads a block that may be here already. One in another folder is copied at once, since a job may be writing there.
func (f *incoming) lend(source *reader, number int64, data []byte) error {
	if number < f.resumed {
		return source.read(f.to.root, f.partial, number, data)
	} else if err := source.read(f.basis.root, f.basis.name(f.entry), number, data); err != nil || f.basis == f.to {
		return err
	}
	return f.write(number, data)
}

func (f *incoming) open() (_ *os.File, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.out == nil {
		flags := os.O_WRONLY
		if f.begun = true; f.resumed == 0 { // One that has gone since it was hashed must not be made again, with holes.
			flags |= os.O_CREATE
		}
		f.out, err = f.to.root.OpenFile(f.partial, flags, 0o600)
		// An earlier try may have ended just after it gave the file its mode.
		if errors.Is(err, fs.ErrPermission) && f.to.root.Chmod(f.partial, 0o600) == nil {
			f.out, err = f.to.root.OpenFile(f.partial, flags, 0o600)
		}
	}
	return f.out, err
}

func (f *incoming) write(number int64, data []byte) error {
	out, err := f.open()
	if err == nil {
		_, err = out.WriteAt(data, number*blockSize)
	}
	return err
}

// count reports whether a block was the file's last.
func (f *incoming) count(block *wire.CopyFrame_Block) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dropped = f.dropped || block.Changed
	if !f.dropped {
		f.summer.add(block.Number, hash(block.Hash))
	}
	if block.Same && block.Number >= f.resumed && f.basis == f.to {
		f.borrowed.SetBit(&f.borrowed, int(block.Number), 1)
		f.borrows++
		mix(&f.borrowedSum, block.Hash)
	}
	if f.left--; f.left == 0 {
		f.sum = f.summer.sum()
	}
	return f.left == 0
}

func (f *incoming) close() {
	if f.out != nil {
		f.out.Close()
	}
}

// seal puts the whole file on the disk, once all its blocks are counted.
func (f *incoming) seal(umask fs.FileMode) (err error) {
	defer f.close()
	switch {
	case f.sealed:
		return nil
	case !modeOf(f.entry).IsRegular():
		f.begun, err = true, f.to.root.Symlink(string(f.entry.Target), f.partial)
	default:
		var out *os.File
		if out, err = f.open(); err == nil {
			err = f.copyBorrowed()
		}
		if err == nil {
			f.modified, err = f.stamp(out, umask)
		}
		if err == nil {
			err = synced(out)
		}
	}
	f.sealed = err == nil
	return err
}

// stamp gives the partial file the entry's mode and time, and returns that time as its file system keeps it.
func (f *incoming) stamp(file *os.File, umask fs.FileMode) (modified int64, _ error) {
	if err := errors.Join(file.Chmod(modeOf(f.entry).Perm()&^umask), f.to.root.Chtimes(f.partial, time.Time{}, time.Unix(0, f.entry.Modified))); err != nil {
		return 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return entryOf(info).Modified, nil
}

// copyBorrowed hashes the blocks again, since a job may be using the basis.
func (f *incoming) copyBorrowed() error {
	if f.borrows == 0 {
		return nil
	}
	var source reader
	defer source.close()
	buffer := make([]byte, min(blockSize, f.entry.Size))
	for number := range blocksIn(f.entry.Size) {
		if f.borrowed.Bit(int(number)) == 0 {
			continue
		}
		data := blockOf(buffer, f.entry.Size, number)
		if source.read(f.basis.root, f.basis.name(f.entry), number, data) != nil {
			return errChanged
		} else if err := f.write(number, data); err != nil {
			return err
		}
		sum := hashOf(number, data)
		mix(&f.borrowedSum, sum[:])
		f.steps.Add(1)
	}
	if f.borrowedSum != (hash{}) {
		return errChanged
	}
	return nil
}

// synced allows for file systems that cannot sync a folder.
func synced(file *os.File) error {
	if err := file.Sync(); !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}
