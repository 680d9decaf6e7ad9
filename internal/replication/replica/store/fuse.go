package store

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A fuse stands between Pebble and the disk. Pebble answers a failed write by
// ending the program or retrying for ever, on goroutines of its own. The fuse
// keeps the first error for the store to report, and then drops every change, so
// that the disk is left as a crash would have left it.
//
// It is also Pebble's logger.
type fuse struct {
	vfs.FS
	cause atomic.Pointer[error]
}

func newFuse(fs vfs.FS) *fuse { return &fuse{FS: fs} }

// trip records err, if it is the first, and returns the first.
func (f *fuse) trip(err error) error {
	if err != nil {
		cause := err
		f.cause.CompareAndSwap(nil, &cause)
	}
	return f.err()
}

func (f *fuse) err() error {
	if cause := f.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// change runs op unless the fuse has blown, and hides its failure.
func (f *fuse) change(op func() error) error {
	if f.err() == nil {
		_ = f.trip(op())
	}
	return nil
}

// create returns the file that op opens, or one that is never saved.
func (f *fuse) create(op func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if f.err() == nil {
		var err error
		if file, err = op(); err == nil {
			return fusedFile{file, f}, nil
		}
		_ = f.trip(err)
	}
	return vfs.NewMem().Create("lost", vfs.WriteCategoryUnspecified)
}

func (f *fuse) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.create(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *fuse) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.create(func() (vfs.File, error) { return f.FS.ReuseForWrite(from, to, category) })
}

func (f *fuse) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fusedFile{dir, f}, nil
}

func (f *fuse) Rename(from, to string) error {
	return f.change(func() error { return f.FS.Rename(from, to) })
}

func (f *fuse) Remove(name string) error {
	if f.err() == nil {
		return f.FS.Remove(name)
	}
	return nil
}

// GetDiskUsage fails only in the way that Pebble does not take for a failure of the disk.
func (f *fuse) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if err != nil {
		err = vfs.ErrUnsupported
	}
	return usage, err
}

func (f *fuse) Infof(string, ...any)  {}
func (f *fuse) Errorf(string, ...any) {}

// Fatalf is left with Pebble's broken invariants, after which it must not go on.
func (f *fuse) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

type fusedFile struct {
	vfs.File
	fuse *fuse
}

func (f fusedFile) Write(p []byte) (int, error) {
	return len(p), f.fuse.change(func() error {
		_, err := f.File.Write(p)
		return err
	})
}

func (f fusedFile) SyncTo(length int64) (full bool, _ error) {
	err := f.fuse.change(func() (err error) {
		full, err = f.File.SyncTo(length)
		return err
	})
	return full, err
}

func (f fusedFile) Sync() error     { return f.fuse.change(f.File.Sync) }
func (f fusedFile) SyncData() error { return f.fuse.change(f.File.SyncData) }

// Close may be the first to hear of a failed write, as on NFS.
func (f fusedFile) Close() error {
	_ = f.fuse.trip(f.File.Close())
	return nil
}
