package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/upkeep/folder"
)

// withEpilogOnBirch returns the small site with such a program, which is given a job's id.
func withEpilogOnBirch(t *testing.T, program string) string {
	path := filepath.Join(t.TempDir(), "epilog")
	check(t, os.WriteFile(path, []byte("#!/bin/sh\n"+program+"\n"), 0o700))
	return strings.Replace(smallSite, `name = "birch"`, fmt.Sprintf("name = 'birch'\nepilog = %q", path), 1)
}

// backUpOnceAgentsAreKnown has the backup say where they all run.
func (s *site) backUpOnceAgentsAreKnown(sh *shell) {
	s.finish(s.submit(simulated(4, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED)
	sh.run(0, "backup", "site.zip")
}

func TestNoEpilogRunsWhileAWorkflowThatTheBackupLacksIsSaving(t *testing.T) {
	work := t.TempDir()
	sh, s := newOperatedSite(t, withEpilogOnBirch(t, "[ -e "+work+"/log ] && echo epilog >> "+work+"/log; exit 0"))
	s.work = work
	s.backUpOnceAgentsAreKnown(sh)
	spec := s.spec(1, time.Hour, "trap 'sleep 4; echo saved >> log; exit 1' TERM; echo began >> log; sleep 600 & wait", "sleep 600")
	spec.Grace = new(60.0)
	s.running(spec)
	s.read("log")
	time.Sleep(3 * time.Second) // The leases grow.
	for name := range s.pids() {
		s.terminate(name)
	}
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	s.wantLog("began", "saved", "epilog")
}

func TestANewWorkflowsEpilogDoesNotWaitForTheMachinesFromBeforeARestore(t *testing.T) {
	sh, s := newOperatedSite(t, withEpilogOnBirch(t, "true"))
	s.backUpOnceAgentsAreKnown(sh)
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip", "--dir", "moved")
	t.Cleanup(func() { sh.run(0, "down", "--dir", "moved") })
	sh.run(0, "up", "--dir", "moved")
	s.client = s.open(folder.Folder(filepath.Join(sh.home, "moved")).Credential())
	for range 3 {
		s.finish(s.submit(s.spec(4, time.Minute, "true", "true")).Id, tuttiv1.State_STATE_COMPLETED)
	}
}

func TestASignalIsRefusedWhileARestoreStopsItsJob(t *testing.T) {
	for group, pieces := range map[string]int{"ash": 1, "parent": 2} {
		t.Run(group, func(t *testing.T) {
			sh, s := newOperatedSite(t, smallSite)
			const script = "trap 'echo yes > stopping' TERM; trap : USR1; echo yes > began$TUTTI_PIECE; until [ -e end ]; do sleep 0.05; done; exit 1"
			spec := s.spec(1, time.Hour, []string{script, script}[:pieces]...)
			spec.Grace = new(120.0)
			id := s.running(spec).Summary.Id
			s.read(fmt.Sprint("began", pieces-1))
			sh.run(0, "backup", "site.zip")
			s.restoreAlone(sh, group)
			s.read("stopping")
			sh.shows(sh.run(1, "signal", "USR1", fmt.Sprint(id)), "being stopped after a restore")
			s.touch("end")
		})
	}
}

func TestARestoresHoldsAreEventsOnce(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	ids := []uint64{s.submit(tomorrows("ash")).Id, s.submit(tomorrows("ash", "birch")).Id}
	sh.run(0, "backup", "site.zip")
	sh.restoreWhole()
	holds := func() int { return strings.Count(sh.run(0, "events", "--json"), `"held"`) }
	s.eventually("the events", func() bool { return holds() >= len(ids) })
	sh.run(0, "restart")
	if s.heldAfterRestore(ids...); holds() != len(ids) {
		t.Errorf("two holds gave these events:\n%s", sh.run(0, "events"))
	}
}

func TestReleasingAllThatARestoreHoldsWaitsToHearOfDependentsElsewhere(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	producer := s.running(s.spec(1, time.Minute, untilEnd)).Summary.Id
	next := simulated(1, time.Hour, "birch")
	next.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: producer}}
	consumer := s.submit(next).Id
	sh.run(0, "backup", "site.zip")
	s.touch("end")
	s.await(consumer, "its start", inState(tuttiv1.State_STATE_RUNNING))
	s.loseDisks("ash")
	sh.run(0, "restore", "--group", "ash", "site.zip")
	for number := range 3 {
		s.terminate(fmt.Sprint("birch-replica-", number+1))
	}
	for number := range 3 {
		replica := sh.command("replica", "ash", fmt.Sprint(number+1))
		check(t, replica.Start())
		t.Cleanup(func() { _, _ = replica.Process.Kill(), replica.Wait() })
	}
	s.heldAfterRestore(producer)

	// That is what the command sends once it has listed the job.
	release := &tuttiv1.ChangeRequest{Ids: []uint64{producer}, Held: new(false), OnlyRestored: true}
	if err := s.client.Change(s.ctx, time.Second, release).Err(); err == nil {
		t.Fatal("it was released while birch was away")
	}
	sh.run(0, "up")
	if err := s.client.Change(s.ctx, time.Minute, release).Err(); err == nil || !strings.Contains(err.Error(), "has ended since the backup") {
		t.Fatalf("once birch was back, the release gave %v", err)
	}
}

func TestDownGivesScriptsTheirGraceAndTheyRunAgain(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	pieces := map[uint64]int{s.startSaving(s.spec(1, time.Hour, savesSlowly)): 1, s.startSaving(s.spec(1, time.Hour, savesSlowly, savesSlowly)): 2}
	time.Sleep(15 * time.Second) // The workflow's leases grow to cover its save.
	sh.run(0, "down")
	sh.run(0, "up")
	for id, count := range pieces {
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
		s.wantLogs(id, count, "began saved again")
	}
}

func TestARestoreKeepsWhatAgentsKnowOfEndsSinceTheBackup(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	spec := s.spec(1, time.Hour, "echo $$ > pid; "+untilEnd)
	spec.Held = true
	id := s.submit(spec).Id
	sh.run(0, "backup", "site.zip")
	sh.run(0, "release", fmt.Sprint(id))
	script := s.pidsIn("pid")
	s.loseDisks("ash")
	s.touch("end")
	s.deathOf(script)
	sh.restoreWhole()
	s.await(id, "word of its end", func(job *tuttiv1.Job) bool { return strings.Contains(fmt.Sprint(job.History), "had exited with 0") })
}

func TestNodesAddedSinceTheBackupDoNotMakeARestoreWait(t *testing.T) {
	small := strings.Replace(smallSite, `name = "ash"`, "name = 'ash'\nnodes_per_agent = 1", 1)
	sh, s := newOperatedSite(t, small)
	spec := s.spec(1, time.Minute, "true")
	spec.Held = true
	id := s.submit(spec).Id
	s.backUpOnceAgentsAreKnown(sh)
	sh.run(0, "restart", "--site", writeFile(t, "larger.toml", strings.Replace(small, "ash[1-4]", "ash[1-6]", 1)))
	sh.restoreWhole()
	sh.run(0, "release", fmt.Sprint(id))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

// restoreAfterADependentHasStarted returns the job that it waited for, which is queued in the backup.
func (s *site) restoreAfterADependentHasStarted(sh *shell, next *tuttiv1.JobSpec) (producer uint64) {
	sh.run(0, "drain", "ash[1-4]")
	producer = s.submit(s.spec(1, time.Minute, "true")).Id
	next.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: producer}}
	s.submit(next)
	sh.run(0, "backup", "site.zip")
	sh.run(0, "resume", "ash[1-4]")
	s.read("began")
	sh.restoreWhole()
	return producer
}

const beginsAndStays = "echo yes > began; sleep 600"

func setApart(job *tuttiv1.Job) bool {
	return job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
}

func TestAWholeRestoreSetsApartAJobWhoseDependentStartedOnAnotherCluster(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	next := s.spec(1, time.Hour, beginsAndStays)
	next.Pieces[0].Cluster = "birch"
	s.await(s.restoreAfterADependentHasStarted(sh, next), "word of its end", setApart)
}

func TestAWholeRestoreSetsApartAJobWhoseDependentWorkflowStarted(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	s.await(s.restoreAfterADependentHasStarted(sh, s.spec(1, time.Hour, beginsAndStays, beginsAndStays)), "word of its end", setApart)
}

func TestARestoresJobsAreNotReleasedWhileADependentMayYetShowThatOneHadEnded(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	s.backUpOnceAgentsAreKnown(sh)
	sh.run(0, "drain", "ash[1-4]")
	producer := s.submit(s.spec(1, time.Minute, "true")).Id
	next := s.spec(1, time.Hour, "trap 'until [ -e saved ]; do sleep 0.1; done; exit 1' TERM; echo yes > began; sleep 600 & wait")
	next.Pieces[0].Cluster, next.Grace, next.After = "birch", new(120.0), []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: producer}}
	s.submit(next)
	sh.run(0, "backup", "later.zip")
	sh.run(0, "resume", "ash[1-4]")
	s.read("began")
	for name := range s.pids() {
		s.terminate(name)
	}
	sh.run(0, "restore", "later.zip")
	sh.run(0, "up")
	if sh.command("release", "--restored", "--timeout", "3s").Run() == nil {
		t.Error("its dependent is still in its grace, and it has been released")
	}
	s.touch("saved")
	s.await(producer, "word of its end", setApart)
	sh.run(0, "release", "--restored")
}

func TestARestoreSetsApartAScriptThatExitedWithZeroAtDown(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	script := func(name string) string { return "trap 'exit 0' TERM; echo yes > " + name + "; sleep 600 & wait" }
	job := s.running(s.spec(1, time.Hour, script("job"))).Summary.Id
	workflow := s.running(s.spec(1, time.Hour, script("one"), script("two"))).Summary.Id
	late := s.spec(1, time.Hour, script("late"))
	late.Held = true
	lateID := s.submit(late).Id
	sh.run(0, "backup", "site.zip")
	sh.run(0, "release", fmt.Sprint(lateID))
	for _, name := range []string{"job", "one", "two", "late"} {
		s.read(name)
	}
	sh.restoreWhole()
	for _, id := range []uint64{job, workflow, lateID} {
		s.await(id, "word of its exit", func(job *tuttiv1.Job) bool { return strings.Contains(fmt.Sprint(job.History), "had exited with 0") })
	}
	s.await(job, "its hold", setApart)
	s.await(workflow, "its hold", setApart)
}
