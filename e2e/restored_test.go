package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/upkeep/folder"
)

func TestAFolderFromBeforeARestoreLosesNoLaterJob(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "backup", "site.zip")
	// Each start raises the term, so the old log will be the best.
	for range 3 {
		sh.run(0, "down")
		sh.run(0, "up")
	}
	gone := s.fresh(nil)
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	kept := s.fresh(nil)
	sh.run(0, "down")

	aside := must(filepath.Glob(filepath.Join(string(s.Folder), "processes.before*")))(t)[0]
	for _, path := range []string{"ash-replica-3", "parent-replica-1/data"} {
		check(t, os.RemoveAll(string(s.process(path))))
		check(t, os.Rename(filepath.Join(aside, path), string(s.process(path))))
	}
	sh.run(0, "up")
	for _, id := range kept {
		must(s.client.Peek(s.ctx, id))(t)
	}
	if back := must(s.client.Jobs(s.ctx, client.Search{}))(t); len(back) != len(kept) {
		t.Errorf("%v were submitted after the restore, and %v before it, but the site has %v", kept, gone, back)
	}
}

func TestAClusterAddedAfterARestoreReusesNoID(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	authority := filepath.Join(string(s.Folder), "authority.pem")
	kept := must(os.ReadFile(authority))(t)
	sh.run(0, "backup", "site.zip")
	grown := writeFile(t, "grown.toml", grownSite)
	sh.run(0, "restart", "--site", grown)
	first := s.open(s.Folder.Credential())
	old := must(first.Submit(s.ctx, simulated(1, 0, "elm")))(t).Id
	sh.run(0, "down")

	check(t, os.RemoveAll(string(s.Folder)))
	check(t, os.Mkdir(string(s.Folder), 0o700))
	check(t, os.WriteFile(authority, kept, 0o600))
	sh.run(0, "restore", "site.zip")
	// No file says that there was a restore, as after some by earlier versions.
	check(t, os.Remove(s.Folder.RestoredFile()))
	check(t, os.WriteFile(authority, kept, 0o600))
	sh.run(0, "up", "--site", grown)
	if id := must(s.open(s.Folder.Credential()).Submit(s.ctx, simulated(1, 0, "elm")))(t).Id; id <= old {
		t.Errorf("job %d came after job %d", id, old)
	}
	if _, err := os.Stat(filepath.Join(string(s.process("elm-replica-1")), "revoked.json")); err != nil {
		t.Errorf("a new replica is not told what has been revoked: %v", err)
	}
}

func TestARestorePassesTheIDsOnTheOldDisks(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	authority := filepath.Join(string(s.Folder), "authority.pem")
	kept := must(os.ReadFile(authority))(t)
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")
	// This is as if the clock of an earlier restore had been a year ahead.
	ahead := folder.Mark{At: time.Now(), Last: jobspec.NumberAt(core.Time(time.Now().AddDate(1, 0, 0).UnixNano()))}
	check(t, os.WriteFile(s.Folder.RestoredFile(), must(json.Marshal(ahead))(t), 0o600))
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	ids := s.fresh(nil)
	sh.run(0, "down")

	check(t, os.Remove(s.Folder.RestoredFile()))
	check(t, os.WriteFile(authority, kept, 0o600))
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	s.fresh(ids)
}

func TestAnEditThatIsUndoneStillCounts(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	fewer := writeFile(t, "fewer.toml", strings.Replace(smallSite, "ash[1-4]", "ash[1-3]", 1))
	sh.run(0, "restart", "--site", fewer)
	older := must(os.ReadFile(s.Folder.RosterFile()))(t)
	sh.run(0, "restart", "--site", writeFile(t, "whole.toml", smallSite))
	sh.run(0, "restart", "--site", fewer)
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")

	check(t, os.WriteFile(s.Folder.RosterFile(), older, 0o600))
	sh.shows(sh.run(1, "up"), "roster.toml is missing or old")
}

func TestARestoreFromTheAuthorityAloneCanBeRepeated(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "backup", "site.zip")
	sh.run(0, "restart", "--site", writeFile(t, "more.toml", strings.Replace(smallSite, "ash[1-4]", "ash[1-5]", 1)))
	sh.run(0, "down")
	for _, path := range []string{s.Folder.SiteFile(), s.Folder.RosterFile(), s.Folder.Credential()} {
		check(t, os.Remove(path))
	}

	// The credential is written just after the site file.
	check(t, os.Mkdir(s.Folder.Credential(), 0o700))
	sh.shows(sh.run(1, "restore", "site.zip"), "credential.pem")
	check(t, os.Remove(s.Folder.Credential()))
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	sh.shows(sh.run(0, "nodes"), `ash +idle .* ash\[1-4\]`)
}

func TestASiteStartsAsItWasAfterARestoreThatFailed(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "backup", "site.zip")
	id := strings.TrimSpace(sh.run(0, "submit", "-q", "-M", "ash", "-t", "1m", "--hold"))
	sh.run(0, "down")
	credential := s.Folder.Credential()
	check(t, errors.Join(os.Rename(credential, credential+".kept"), os.Mkdir(credential, 0o700)))
	sh.shows(sh.run(1, "restore", "site.zip"), "credential.pem")
	check(t, errors.Join(os.Remove(credential), os.Rename(credential+".kept", credential)))
	sh.run(0, "up")
	sh.shows(sh.run(0, "show", id), "held")
}

func TestABackupNeedsNoReplicaToWriteAFile(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	// As on a full disk, the list of revocations can no longer be replaced.
	for _, name := range []string{"ash-replica-1", "ash-replica-2", "ash-replica-3"} {
		path := filepath.Join(string(s.process(name)), "revoked.json")
		check(t, os.Remove(path))
		check(t, os.Mkdir(path, 0o700))
	}
	sh.run(0, "backup", "site.zip")
}

func TestGoingOnFromOneOldDiskGivesNoIDTwice(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	for scheduler, clusters := range map[string][]string{"ash": {"ash"}, "parent": {"ash", "birch"}} {
		submit := func() uint64 {
			spec := simulated(1, 0, clusters...)
			spec.Held = true
			return s.submit(spec).Id
		}
		name := func(n string) string { return scheduler + "-replica-" + n }
		s.terminate(name("3"))
		lost := submit()
		for _, n := range []string{"1", "2"} {
			s.terminate(name(n))
			check(t, os.RemoveAll(s.process(name(n)).Data()))
		}
		for n, trust := range map[string]string{"1": "true", "2": "true", "3": "false"} {
			replica := sh.command("replica", scheduler, n, "--trust-disk="+trust)
			check(t, replica.Start())
			t.Cleanup(func() { _, _ = replica.Process.Kill(), replica.Wait() })
		}
		next := submit()
		if next <= lost {
			t.Errorf("%s gave out %d after %d was lost", scheduler, next, lost)
		}
		// A mere change of leader skips none.
		sh.run(0, "restart")
		if after := submit(); after != next+core.MaxGroups {
			t.Errorf("%s gave out %d after %d", scheduler, after, next)
		}
	}
}

func TestAJobThatOnlyLostDisksKnewOfHasItsGraceOnNodesThatAreBusyAndNotDown(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	s.terminate("ash-replica-3")
	spec := s.spec(1, time.Hour, "trap 'echo > saving; until [ -e saved ]; do sleep 0.1; done; exit 1' TERM; echo > up; sleep 1000 & wait")
	spec.Grace = new(300.0)
	lost := s.running(spec).Summary.Id
	s.read("up")
	for _, n := range []string{"1", "2"} {
		s.terminate("ash-replica-" + n)
		check(t, os.RemoveAll(s.process("ash-replica-"+n).Data()))
	}
	for n, trust := range map[string]string{"1": "true", "2": "true", "3": "false"} {
		replica := sh.command("replica", "ash", n, "--trust-disk="+trust)
		check(t, replica.Start())
		t.Cleanup(func() { _, _ = replica.Process.Kill(), replica.Wait() })
	}
	// It comes as the replicas return. If its first try has no answer, it may wait until the old run has ended.
	var early errgroup.Group
	early.Go(func() error {
		_, err := s.client.Submit(s.ctx, s.spec(4, time.Hour, "[ -e saved ] || touch beside"))
		return err
	})
	s.read("saving")
	sh.run(0, "restart")
	s.eventually("all nodes to be busy, and none down", func() bool {
		status, err := s.client.Status(s.ctx, "ash")
		return err == nil && status.Classes[0].Busy == 4 && status.Classes[0].Down == 0
	})
	wide := s.submit(simulated(4, time.Hour, "ash")).Id
	sh.run(0, "credential", "ann")
	// Nobody knows the job until its end is reported, so the call may also wait.
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	if _, err := s.open(filepath.Join(sh.home, "ann.pem")).Cancel(ctx, lost); err == nil {
		t.Error("a user has cancelled a job whose owner nobody knows")
	}
	if job := must(s.client.Peek(s.ctx, wide))(t); job.Summary.State != tuttiv1.State_STATE_PENDING {
		t.Errorf("beside a live script, a job for every node is %v", job.Summary)
	}
	s.touch("saved")
	check(t, early.Wait())
	s.await(wide, "a start", inState(tuttiv1.State_STATE_RUNNING))
	if _, err := os.Stat(filepath.Join(s.work, "beside")); err == nil {
		t.Error("a job that came as the replicas returned started beside the old script")
	}
	sh.shows(s.finish(lost, tuttiv1.State_STATE_FAILED).Summary.Reason, "lost in a restore")
}

// restoreOnMounts restores site.zip while some folders are mount points, with some options.
func restoreOnMounts(t *testing.T, sh *shell, options string, folders []string, args ...string) (string, error) {
	t.Helper()
	mounted := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", `for f in $0; do mount --bind -o ` + options + ` "$f" "$f" || exit; done; exec "$@"`}
	if out, err := exec.Command(mounted[0], append(mounted[1:], t.TempDir(), "true")...).CombinedOutput(); err != nil {
		t.Skipf("this machine allows no private mount: %s", out)
	}
	restore := sh.command(append([]string{"restore", "site.zip"}, args...)...)
	restore.Args = slices.Concat(mounted, []string{strings.Join(folders, " "), restore.Path}, restore.Args[1:])
	restore.Path = must(exec.LookPath(mounted[0]))(t)
	out, err := restore.CombinedOutput()
	return string(out), err
}

func TestASiteStartsAsItWasIfARestoreCannotMoveItsData(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "backup", "site.zip")
	id := strings.TrimSpace(sh.run(0, "submit", "-q", "-M", "ash", "-t", "1m", "--hold"))
	sh.run(0, "down")
	out, _ := restoreOnMounts(t, sh, "ro", []string{s.process("parent-replica-2").Data()})
	sh.shows(out, "read-only file system")
	sh.run(0, "up")
	sh.shows(sh.run(0, "show", id), "held")
}

func TestARestoreLeavesEachFolderOnItsOwnDisk(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	id := strings.TrimSpace(sh.run(0, "submit", "-q", "-M", "ash", "-t", "1m", "--hold"))
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")
	linked, disk := s.process("ash-replica-3"), filepath.Join(t.TempDir(), "disk")
	check(t, os.Rename(string(linked), disk))
	check(t, os.Symlink(disk, string(linked)))
	theirs := writeFile(t, "notes", "an admin's")
	check(t, os.Symlink(filepath.Dir(theirs), filepath.Join(disk, "more")))
	mounts := []string{filepath.Dir(string(linked)), string(s.process("ash-replica-1")), s.process("ash-replica-2").Data()}
	for _, args := range [][]string{nil, {"--group", "ash"}} {
		if out, err := restoreOnMounts(t, sh, "rw", mounts, args...); err != nil {
			t.Fatal(out)
		}
		must(os.Stat(filepath.Join(disk, "data")))(t)
		must(os.Stat(theirs))(t)
		must(os.Readlink(string(linked)))(t)
		sh.run(0, "up")
		sh.shows(sh.run(0, "show", id), "held")
		sh.run(0, "cancel", id)
		sh.run(0, "down")
	}
}

func TestARestoreLeavesALinkedDiskThatHasGoneReadOnly(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")
	data, disk := s.process("ash-replica-3").Data(), filepath.Join(t.TempDir(), "disk")
	check(t, errors.Join(os.Rename(data, disk), os.Symlink(disk, data)))
	if out, err := restoreOnMounts(t, sh, "ro", []string{disk}, "--group", "ash"); err != nil {
		t.Fatal(out)
	}
	sh.run(0, "up")
}

func TestNoReplicaStartsFromARestoreThatWasCutShort(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")
	check(t, os.WriteFile(filepath.Join(string(s.Folder), "restoring-ash"), nil, 0o600))
	sh.shows(sh.run(1, "up"), "run `tutti restore` again")
	gone := string(s.process("ash-replica-1"))
	check(t, os.RemoveAll(gone))
	check(t, os.Symlink(filepath.Join(t.TempDir(), "lost", "disk"), gone))
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
}
