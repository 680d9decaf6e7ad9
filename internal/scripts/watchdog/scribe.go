package watchdog

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A scribe does a watchdog's disk work, so that a slow or full disk can delay an
// account but never a kill.
type scribe struct {
	folder   folder
	accounts chan *rows.WatchdogAccount // holds the latest, until it is taken
	done     chan struct{}              // closed once the end is recorded
}

// publish replaces any account that is still waiting. It never blocks.
func (s *scribe) publish(account *rows.WatchdogAccount) {
	select {
	case <-s.accounts:
	default:
	}
	s.accounts <- proto.CloneOf(account)
}

// run saves accounts until the last. It waits out a full disk, because without
// that record a finished job would run again. If the folder goes, no agent knows
// of the script and its node would be given to another, so run calls abandon.
func (s *scribe) run(abandon func()) {
	defer close(s.done)
	var unsaved *rows.WatchdogAccount
	for {
		select {
		case unsaved = <-s.accounts:
		case <-time.After(longestNap):
		}
		_, err := os.Stat(s.folder.path(chargeFile))
		gone := errors.Is(err, fs.ErrNotExist)
		if gone {
			abandon()
		}
		if unsaved != nil && (gone || s.save(unsaved) == nil) {
			if unsaved.State.Phase == wire.ShareState_PHASE_ENDED {
				return
			}
			unsaved = nil
		}
	}
}

func (s *scribe) save(account *rows.WatchdogAccount) error {
	err := s.folder.write(accountFile, account, account.State.Phase == wire.ShareState_PHASE_ENDED)
	if err == nil {
		_, _ = syscall.Write(inherited, []byte{0}) // A full pipe is a bell that is already ringing.
	}
	return err
}
