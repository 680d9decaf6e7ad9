package folder

import (
	"context"
	"io"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

// A command that stops a site takes precedence over one that is starting it, which might otherwise
// start a process just behind it. Each holds a lock for as long as it works. A folder that
// takes no lock can still be started and stopped.

const turnPoll = 20 * time.Millisecond

func (f Folder) turn(name string) *flock.Flock { return flock.New(filepath.Join(f.processes(), name)) }

// Starting marks the site as being started until the result is closed.
func (f Folder) Starting() io.Closer {
	lock := f.turn(".starting")
	_ = lock.Lock()
	return lock
}

// Stopping marks the site as being stopped until the result is closed. It returns once nothing
// is starting the site, or ctx ends.
func (f Folder) Stopping(ctx context.Context) io.Closer {
	stopping, starting := f.turn(".stopping"), f.turn(".starting")
	_, _ = stopping.TryLockContext(ctx, turnPoll)
	_, _ = starting.TryRLockContext(ctx, turnPoll)
	starting.Close()
	return stopping
}

// AwaitStopping returns true once a command is stopping the site, or false when ctx ends.
func (f Folder) AwaitStopping(ctx context.Context) bool {
	for lock := f.turn(".stopping"); ; {
		if free, err := lock.TryRLock(); err == nil && !free {
			return true
		}
		lock.Close()
		select {
		case <-ctx.Done():
			return false
		case <-time.After(turnPoll):
		}
	}
}
