package client

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"tutti/internal/contract/core"
)

// A leaderFile, beside a credential, has a digit for the replica of each scheduler
// that answered last. It spares the next short-lived client a handshake with a
// follower. It is only a hint, so it may be missing, stale or unwritable.
type leaderFile struct {
	path string
	read []byte
}

func leaderFileOf(credential string) leaderFile {
	dir, name := filepath.Split(credential)
	return leaderFile{path: dir + "." + name + ".leaders"}
}

// open is safe in a folder that others can write to.
func (f *leaderFile) open(flag int) (*os.File, error) {
	return os.OpenFile(f.path, flag|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600)
}

func (f *leaderFile) recall(schedulers []*scheduler) {
	if file, err := f.open(os.O_RDONLY); err == nil {
		f.read, _ = io.ReadAll(io.LimitReader(file, core.MaxGroups))
		file.Close()
	}
	for group, s := range schedulers {
		if group < len(f.read) && int(f.read[group]-'1') < len(s.addresses()) {
			s.leader.Store(int32(f.read[group] - '1'))
		}
	}
}

func (f *leaderFile) remember(schedulers []*scheduler) {
	digits := make([]byte, len(schedulers))
	for group, s := range schedulers {
		digits[group] = '1' + byte(s.leader.Load())
	}
	if bytes.HasPrefix(f.read, digits) {
		return
	}
	if file, err := f.open(os.O_WRONLY | os.O_CREATE); err == nil {
		_, _ = file.Write(digits)
		file.Close()
	}
}
