package staging

import (
	"crypto/subtle"
	"errors"
	"io/fs"
	"math/big"
	"os"
	"sync"
	"syscall"
	"time"

	"tutti/internal/contract/wire"
)

var errChanged = errors.New("it changed while it was read")

// An incoming file gathers its blocks in a partial file. Some may be there from an earlier try, and others may be in
// a basis: the file that has its name now, or one that an earlier transfer left in another folder.
type incoming struct {
	index   uint32
	entry   *wire.CopyFrame_Entry
	to      *tree
	partial string
	// resumed counts the blocks that the partial file was long enough for.
	resumed int64
	// basis may be nil.
	basis *tree

	mu   sync.Mutex
	out  *os.File
	left int64
	// borrowed has a bit for each block that is to come from the basis, and sum combines their hashes.
	borrowed big.Int
	borrows  int64
	sum      hash
	changed  bool
}

// lookHere finds what the receiver's folder has of the file. It reports whether that is the sender's own, on a file system that they share.
func (f *incoming) lookHere() (same bool) {
	if info, err := f.to.root.Lstat(f.to.name(f.entry)); err == nil && isVersion(info, f.entry) {
		return true
	} else if err == nil && f.fits(info) {
		f.basis = f.to
	}
	return false
}

// measure counts the blocks that its partial file may have already.
func (f *incoming) measure() {
	if info, err := f.to.root.Lstat(f.partial); err == nil {
		if f.resumed = info.Size() / blockSize; info.Size() >= f.entry.Size {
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
	return info.Mode().IsRegular() && info.Size() == f.entry.Size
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

func (f *incoming) sourceOf(number int64) (*os.Root, string) {
	if number < f.resumed {
		return f.to.root, f.partial
	}
	return f.basis.root, f.basis.name(f.entry)
}

func (f *incoming) open() (_ *os.File, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.out == nil {
		flags := os.O_WRONLY
		if f.resumed == 0 { // One that has gone since it was hashed must not be made again, with holes.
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
	if f.changed = f.changed || block.Changed; block.Same && block.Number >= f.resumed {
		f.borrowed.SetBit(&f.borrowed, int(block.Number), 1)
		f.borrows++
		subtle.XORBytes(f.sum[:], f.sum[:], block.Hash)
	}
	f.left--
	return f.left == 0
}

func (f *incoming) close() {
	if f.out != nil {
		f.out.Close()
	}
}

// isBasis reports whether the file that has its name has all of its bytes too.
func (f *incoming) isBasis() bool { return f.basis == f.to && f.borrows == blocksIn(f.entry.Size) }

// seal puts the whole file on the disk, once all its blocks are counted.
func (f *incoming) seal(umask fs.FileMode) error {
	defer f.close()
	if f.changed {
		return errChanged
	} else if f.isBasis() {
		return nil
	}
	out, err := f.open()
	if err == nil {
		err = f.copyBorrowed()
	}
	if err != nil {
		return err
	}
	return errors.Join(out.Chmod(modeOf(f.entry).Perm()&^umask), f.to.root.Chtimes(f.partial, time.Time{}, time.Unix(0, f.entry.Modified)), synced(out))
}

// name follows seal.
func (f *incoming) name(umask fs.FileMode) error {
	root, name, mode := f.to.root, f.to.name(f.entry), modeOf(f.entry).Perm()&^umask
	if !f.isBasis() {
		return root.Rename(f.partial, name)
	}
	info, err := root.Lstat(name)
	if err == nil && info.Mode().Perm() != mode {
		err = root.Chmod(name, mode)
	}
	if modified := time.Unix(0, f.entry.Modified); err == nil && !info.ModTime().Equal(modified) {
		_ = root.Chtimes(name, time.Time{}, modified) // Only its owner may, and its bytes are right.
	}
	return err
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
		subtle.XORBytes(f.sum[:], f.sum[:], sum[:])
	}
	if f.sum != (hash{}) {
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
