package sim

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tutti/internal/contract/core"
)

// A machineClock is one machine's monotonic and wall clocks.
type machineClock struct {
	boot uint64
	// The monotonic clock read base at the true time since, and gains drift
	// parts in a million.
	base, since core.Time
	drift       core.Time
	// skew is how far ahead the wall clock is.
	skew time.Duration
}

func (c *machineClock) reboot(now core.Time, boot uint64, uptime time.Duration) {
	c.boot, c.base, c.since = boot, core.Time(uptime), now
}

func (c *machineClock) mono(now core.Time) core.Time {
	elapsed := now - c.since
	return c.base + elapsed + elapsed/1000*c.drift/1000
}

func (c *machineClock) addDrift(ppm float64, now core.Time) {
	c.base, c.since = c.mono(now), now
	c.drift += core.Time(ppm)
}

// when returns the true time at which the monotonic clock reaches due.
func (c *machineClock) when(due, now core.Time) core.Time {
	if due == core.Never {
		return due
	}
	wait := due - c.mono(now)
	if wait <= 0 {
		return now
	}
	return now + max(wait-core.Time(float64(wait)*float64(c.drift)/float64(1e6+c.drift)), 1)
}

// A disk is one replica's file system.
//
// Even a killed process loses its unsynced writes. Pebble passes those on from
// goroutines of its own, so keeping them would make runs differ.
type disk struct {
	files, old *vfs.MemFS
	// These count the faults that leave it nearly full, and quite full.
	crowded, full atomic.Int32
	// refused is set once it has failed a write of the running process.
	refused atomic.Bool
	slow    time.Duration
}

const dataDir = "data"

func newDisk() *disk { return &disk{files: vfs.NewCrashableMem()} }

func synced(files *vfs.MemFS) *vfs.MemFS { return files.CrashClone(vfs.CrashCloneCfg{}) }

func (d *disk) crash() { d.files = synced(d.files) }
func (d *disk) copy()  { d.old = synced(d.files) }
func (d *disk) wipe()  { d.files = vfs.NewCrashableMem() }

// rollBack puts the old copy back, of the whole disk or only of the data folder.
func (d *disk) rollBack(onlyData bool) {
	if !onlyData {
		d.files = synced(d.old)
		return
	}
	removeErr := d.files.RemoveAll(dataDir)
	if _, err := vfs.Clone(d.old, d.files, dataDir, dataDir, vfs.CloneSync); errors.Join(removeErr, err) != nil {
		panic(errors.Join(removeErr, err))
	}
}

func (d *disk) slowness() time.Duration {
	if d == nil {
		return 0
	}
	return d.slow
}

// mount returns the file system for one run of the process.
func (d *disk) mount() vfs.FS {
	d.refused.Store(false)
	return mounted{errorfs.Wrap(d.files, errorfs.InjectorFunc(d.refuse)), d}
}

// refuse fails only syncs, which the process waits for, so that runs repeat.
func (d *disk) refuse(op errorfs.Op) error {
	if d.full.Load() > 0 && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
		d.refused.Store(true)
		return syscall.ENOSPC
	}
	return nil
}

type mounted struct {
	vfs.FS
	disk *disk
}

func (m mounted) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const size = 1 << 40
	if m.disk.crowded.Load() > 0 || m.disk.full.Load() > 0 {
		return vfs.DiskUsage{TotalBytes: size, UsedBytes: size}, nil
	}
	return vfs.DiskUsage{TotalBytes: size, AvailBytes: size}, nil
}
