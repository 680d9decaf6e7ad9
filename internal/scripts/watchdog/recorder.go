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

// A recorder does a watchdog's disk work, so that a slow or full disk delays neither
// a report nor a kill.
type recorder struct {
	folder  folder
	memory  *memory
	spec    *rows.WatchdogSpec
	reports chan *rows.WatchdogReport // holds the latest, until it is taken
	done    chan struct{}             // closed once the end is recorded
	saved   *rows.WatchdogReport
}

// publish shows a report to the agent, and has it saved in place of any that is still waiting. It never blocks.
func (s *recorder) publish(report *rows.WatchdogReport) {
	s.memory.show(report)
	ring()
	select {
	case <-s.reports:
	default:
	}
	s.reports <- proto.CloneOf(report)
}

// run saves reports until the last. It waits out a full disk, because without that record a
// finished job would run again, unless the agent has passed the end on and removed the folder. If
// the folder goes sooner, no agent knows of the script and its node would be given to another, so run calls abandon.
func (s *recorder) run(abandon func()) {
	defer close(s.done)
	var unsaved *rows.WatchdogReport
	heartbeat := newHeartbeat(s.folder)
	for ended := false; ; {
		heartbeat.beat()
		select {
		case unsaved = <-s.reports:
			if s.mayWait(unsaved) {
				continue
			}
		case <-time.After(longestNap):
		}
		_, err := os.Stat(s.folder.path(specFile))
		gone := errors.Is(err, fs.ErrNotExist)
		if gone && ended {
			return
		} else if gone {
			abandon()
		}
		ended = unsaved.GetState().GetPhase() == wire.ShareState_PHASE_ENDED
		if unsaved != nil && (gone || s.save(unsaved) == nil) {
			if ended {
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

// mayWait reports whether a report brings only a longer lease, which the agent has from memory. A wide job's come just as its first step starts.
func (s *recorder) mayWait(report *rows.WatchdogReport) bool {
	if s.saved == nil || !s.memory.shown.Load() {
		return false
	}
	same := proto.CloneOf(report)
	same.State.Lease = s.saved.State.Lease
	return proto.Equal(same, s.saved)
}

func (s *recorder) save(report *rows.WatchdogReport) error {
	err := s.folder.write(reportFile, report, report.State.Stopped != 0)
	if err != nil {
		return err
	}
	if s.saved = proto.CloneOf(report); !s.memory.shown.Load() {
		ring()
	}
	return nil
}

func ring() {
	_, _ = syscall.Write(inherited, []byte{0}) // A full pipe is a bell that is already ringing.
}
