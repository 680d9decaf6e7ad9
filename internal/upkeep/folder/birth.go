package folder

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A command may be interrupted when a process that it has spawned has yet to lock its folder. The next command must not take that
// process for stopped. So the log that it is given as standard error carries a lock, which is its own from its first moment.

// birthPatience bounds the wait for such a process.
const birthPatience = 10 * time.Second

// MarkSpawned is called with a process's open log, before that is given to the process.
func MarkSpawned(log *os.File) error { return unix.Flock(int(log.Fd()), unix.LOCK_SH) }

func (p Process) spawned() bool {
	log, err := os.OpenFile(p.Log(), os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	defer log.Close()
	defer unix.Flock(int(log.Fd()), unix.LOCK_UN) //nolint:errcheck // A fork may have a copy, so closing is not enough.
	return unix.Flock(int(log.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil
}

// SettledHolder is Holder, once any process that has just been spawned has taken the lock or ended.
func (p Process) SettledHolder() (int, error) {
	for begun := time.Now(); ; time.Sleep(turnPoll) {
		if pid, err := p.Holder(); pid != 0 || err != nil || !p.spawned() || time.Since(begun) > birthPatience {
			return pid, err
		}
	}
}
