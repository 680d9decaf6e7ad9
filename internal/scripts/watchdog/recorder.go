package watchdog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A recorder does a watchdog's disk work, so that a slow or full disk can delay a
// report but never a kill.
type recorder struct {
	folder  folder
	spec    *rows.WatchdogSpec
	reports chan *rows.WatchdogReport // holds the latest, until it is taken
	done    chan struct{}             // closed once the end is recorded
}

// publish replaces any report that is still waiting. It never blocks.
func (s *recorder) publish(report *rows.WatchdogReport) {
	select {
	case <-s.reports:
	default:
	}
	s.reports <- proto.CloneOf(report)
}

// run saves reports until the last. It waits out a full disk, because without
// that record a finished job would run again. If the folder goes, no agent knows
// of the script and its node would be given to another, so run calls abandon.
func (s *recorder) run(abandon func()) {
	defer close(s.done)
	var unsaved *rows.WatchdogReport
	heartbeat := newHeartbeat(s.folder)
	for {
		heartbeat.beat()
		select {
		case unsaved = <-s.reports:
		case <-time.After(longestNap):
		}
		_, err := os.Stat(s.folder.path(specFile))
		gone := errors.Is(err, fs.ErrNotExist)
		if gone {
			abandon()
		}
		if unsaved != nil && (gone || s.save(unsaved) == nil) {
			if unsaved.State.Phase == wire.ShareState_PHASE_ENDED {
				if gone {
					s.restore(unsaved)
				}
				return
			}
			unsaved = nil
		}
	}
}

// restore leaves the last report where the folder was, for the script's charge and outcome.
// The spec comes last, since an agent takes a folder without one for rubbish.
func (s *recorder) restore(report *rows.WatchdogReport) {
	_ = os.Mkdir(filepath.Dir(string(s.folder)), 0o700) // An agent may have made it again.
	if os.Mkdir(string(s.folder), 0o700) == nil && s.save(report) == nil {
		_ = s.folder.write(specFile, s.spec, true) // Without it, the script is charged to its last word.
	}
}

func (s *recorder) save(report *rows.WatchdogReport) error {
	err := s.folder.write(reportFile, report, report.State.Phase == wire.ShareState_PHASE_ENDED)
	if err == nil {
		_, _ = syscall.Write(inherited, []byte{0}) // A full pipe is a bell that is already ringing.
	}
	return err
}
