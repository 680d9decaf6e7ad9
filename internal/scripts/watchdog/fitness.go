package watchdog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scripts/step"
)

const (
	// checkWord makes the watchdog verb join a control group and exit, to show that it can.
	checkWord = "check"
	// checkPatience is how long a sound machine, however busy, may take over a check.
	checkPatience = 20 * time.Second
	// checkBytes is about the size of a long script.
	checkBytes = 64 << 10
)

// Check rehearses a launch in the background or, given none, tests the machine.
func (s *Scripts) Check(launch *wire.StartShare, done func(*wire.Checked)) {
	var found *wire.Checked
	s.background(func() {
		if launch != nil {
			found = s.rehearse(launch)
		} else {
			found = finding(cmp.Or(s.check(), s.checkEmpty()))
		}
	}, func() { done(found) })
}

// finding is the answer to a check that ended with an error, or with none.
func finding(err error) *wire.Checked {
	if err == nil {
		return &wire.Checked{}
	}
	return &wire.Checked{Trouble: strings.ToValidUTF8(err.Error(), "?")}
}

// blameMachine looks into an end that came before the script began. If the machine
// can launch nobody's script, the job is not at fault, whatever its launcher said.
func (s *Scripts) blameMachine(end *wire.ShareState) {
	if end.Ran || end.Outcome == wire.Outcome_OUTCOME_NOT_STARTED && !end.CostsTry {
		return
	}
	trouble := s.check()
	if trouble == nil {
		return
	}
	end.Misfired, end.Unfit = false, strings.ToValidUTF8(trouble.Error(), "?")
	if end.Outcome != wire.Outcome_OUTCOME_NODE_FAILURE { // Then the script may have begun, unrecorded.
		end.Outcome, end.ExitCode, end.CostsTry = wire.Outcome_OUTCOME_NOT_STARTED, 0, false
		end.Detail = agent.CannotLaunch + end.Unfit
	}
}

// check does what every launch needs of the machine, and nothing that a job's owner can choose.
// Callers share a check that is under way, so that a hung disk holds up only one.
func (s *Scripts) check() error {
	done := s.checks.DoChan("", func() (any, error) {
		return nil, cmp.Or(s.Occupied(), checkFolder(s.tmp), checkShared(s.tmp), checkFolder(s.dir), s.checkStart())
	})
	select {
	case result := <-done:
		return result.Err
	case <-time.After(checkPatience):
		return fmt.Errorf("writing in %s and %s and starting a process took over %v", s.tmp, s.dir, checkPatience)
	}
}

// checkFolder gives the same words for the same fault, so that nodes which share one are listed together.
func checkFolder(dir string) error {
	own, err := os.MkdirTemp(dir, "tutti-check-")
	if err == nil {
		defer os.RemoveAll(own) //nolint:errcheck // What is left is small.
		err = os.WriteFile(filepath.Join(own, "script"), make([]byte, checkBytes), 0o600)
	}
	var disk syscall.Statfs_t
	if err == nil && syscall.Statfs(dir, &disk) == nil && disk.Blocks > 0 && disk.Bavail == 0 {
		err = syscall.ENOSPC // What is left is kept for root.
	}
	if err != nil {
		return fmt.Errorf("cannot write in %s: %w", dir, rootCause(err))
	}
	return nil
}

// checkShared finds a /tmp that only root may use. Another temporary folder may be meant for root alone.
func checkShared(tmp string) error {
	if dir, err := os.Stat(tmp); err == nil && tmp == "/tmp" && os.Geteuid() == 0 && dir.Mode()&0o003 != 0o003 {
		return fmt.Errorf("users may not write in /tmp, whose mode is %v", dir.Mode())
	}
	return nil
}

func (s *Scripts) checkStart() error {
	group := s.cgroup.child(s.brood().groupName())
	defer group.remove()
	if said, err := step.Self("watchdog", checkWord, string(group)).CombinedOutput(); err != nil {
		first, _, _ := strings.Cut(string(said), "\n")
		return fmt.Errorf("cannot start a process: %s", cmp.Or(first, rootCause(err).Error()))
	}
	return nil
}

func rootCause(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return err
}
