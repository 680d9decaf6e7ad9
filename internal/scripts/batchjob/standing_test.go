package batchjob

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tutti/internal/contract/wire"
)

// fakeCommand returns a folder that has one of Slurm's commands, as a shell script.
func fakeCommand(t *testing.T, name, script string) string {
	dir := t.TempDir()
	syscall.ForkLock.RLock() // A child that had the file open would keep it from being run.
	defer syscall.ForkLock.RUnlock()
	if err := os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+script), 0o700); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAQuestionThatSlurmsSignalKillsIsAskedAgain(t *testing.T) {
	commands := fakeCommand(t, "squeue", `[ -e "$0.ran" ] || { : > "$0.ran"; kill -TERM $$; }; echo 'COMPLETING|N/A|ash1|None|'`)
	answer := make(chan standing)
	askSlurm(&wire.PilotTicket{Commands: commands}, func(f func()) { f() }, func(job standing) { answer <- job })
	if job := <-answer; !job.ended {
		t.Errorf("Slurm has ended the job, and its standing is %+v", job)
	}
}

func TestAnExitAfterASignalWaitsForASlowController(t *testing.T) {
	commands := fakeCommand(t, "squeue", `[ -e "$0.ran" ] || { : > "$0.ran"; exit 1; }; echo 'RUNNING|2027-01-01T00:00:00|ash1|None|'`)
	events := make(chan func())
	s := &guardedScripts{
		ticket: &wire.PilotTicket{Commands: commands}, post: func(f func()) { events <- f }, guards: &guards{toldAt: 1},
		state: &wire.ShareState{Outcome: wire.Outcome_OUTCOME_COMPLETED, Stopped: 2},
	}
	for s.openInquest(); s.asking; {
		(<-events)()
	}
	if !s.completedUnderNotice() {
		t.Error("a script that was preempted has completed")
	}
}
