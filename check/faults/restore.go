package faults

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"syscall"

	"tutti/check/record"
)

// Restore stops the site, takes it back to the last backup that the users made, and starts it again. If a group is named, only that goes back.
func (s *Site) Restore(group string) (record.Call, error) {
	calls, err := record.Lines[record.Call](filepath.Join(s.run, record.CallsFile))
	if err != nil {
		return record.Call{}, err
	}
	restore := record.Call{Op: record.Restore, Via: record.CLI, Outcome: record.OK}
	for _, call := range calls {
		if call.Op == record.Backup && call.Outcome == record.OK {
			restore.Name = call.Name
		}
	}
	for _, name := range s.everyone() {
		s.fail(s.processes[name].end(syscall.SIGTERM))
	}
	restore.Sent = record.Now()
	args := []string{"restore", filepath.Join(s.run, restore.Name), "--dir", s.Dir}
	if group != "" {
		args, restore.Alone = append(args, "--group", group), group
	}
	if said, err := exec.Command(s.tutti, args...).CombinedOutput(); err != nil {
		return restore, fmt.Errorf("tutti restore: %w: %s", err, said)
	}
	restore.Back = record.Now()
	for _, name := range s.everyone() {
		s.fail(s.processes[name].start(s.fail))
	}
	s.awaitReady(record.Groups...)
	return restore, nil
}
