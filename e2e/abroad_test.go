package e2e

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	lab "tutti/internal/lab/facility"
	"tutti/internal/server/launch"
)

// A facility is a site with an authority, folder and clock of its own, and one cluster.
type facility struct {
	*site
	name  string
	ahead time.Duration
	sh    *shell
	// revoked is set if one of its processes is meant to stop for that.
	revoked bool
}

func newFacility(t *testing.T, name, cluster string, ahead time.Duration, keys ...string) *facility {
	return facilityOf(t, "", name, cluster, ahead, keys...)
}

// facilityOf takes its program too, as in launch.Options.
func facilityOf(t *testing.T, binary, name, cluster string, ahead time.Duration, keys ...string) *facility {
	text := fmt.Sprintf("name = %q\n[[account]]\nname = \"guests\"\n[[cluster]]\nname = %q\n%[3]s\n[[cluster.nodes]]\nnames = \"%[2]s[1-4]\"\ncpus = 4\nmemory = \"8G\"\n", name, cluster, strings.Join(keys, "\n"))
	// A guest's account must be able to reach its folder.
	work := must(os.MkdirTemp("", "tutti-guest-"))(t) //nolint:usetesting // as above
	t.Cleanup(func() { check(t, os.RemoveAll(work)) })
	check(t, os.Chmod(work, 0o777))
	s := emptySite(t, 3*time.Minute, work)
	s.Site = must(launch.Up(s.ctx, launch.Options{Dir: keepIfFailed(t, t.TempDir()), SiteFile: writeFile(t, "site.toml", text), Binary: binary, Test: true, WallOffset: ahead}))(t)
	f := &facility{site: s, name: name, ahead: ahead}
	t.Cleanup(func() {
		crashes := s.Crashes()
		check(t, s.Down())
		if text := fmt.Sprint(crashes); !f.revoked || strings.Count(text, "Its log is") != 1 || !strings.Contains(text, "has been revoked") {
			check(t, crashes)
		}
	})
	s.client = s.open(s.Folder.Credential())
	f.sh = newShell(t)
	return f
}

// openFolder returns a folder that everyone may use, with this program in it as tutti.
func openFolder(t *testing.T) string {
	dir := must(os.MkdirTemp("", "tutti-test-"))(t) //nolint:usetesting // The test's own folders are private.
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	check(t, os.Chmod(dir, 0o777))
	check(t, exec.Command("install", "--mode=755", must(os.Executable())(t), filepath.Join(dir, "tutti")).Run())
	return dir
}

func (f *facility) run(code int, args ...string) string {
	f.Helper()
	return f.sh.run(code, append(args, "--dir", string(f.Folder))...)
}

// guestAccount is one that the agents can run a script as, and that is not root.
func guestAccount(t *testing.T) *user.User {
	if os.Geteuid() == 0 {
		return must(user.Lookup("nobody"))(t)
	}
	return must(user.Current())(t)
}

func roadTo(t *testing.T, roundTrip time.Duration, addresses ...string) *lab.Road {
	r := must(lab.NewRoad(addresses, roundTrip/2))(t)
	t.Cleanup(r.Close)
	return r
}

// join makes two sites partners, as their admins would. Only the first can dial.
func join(dials, listens *facility, roundTrip time.Duration) *lab.Road {
	r, cards := roadTo(listens.T, roundTrip, listens.Admin.Schedulers[parent].Addresses...), dials.TempDir()
	dials.run(0, "partner", "card", filepath.Join(cards, "dials"), "--no-address")
	listens.run(0, "partner", "card", filepath.Join(cards, "listens"), "--address", strings.Join(r.Addresses, ","))
	listens.run(0, "partner", "add", filepath.Join(cards, "dials"))
	dials.run(0, "partner", "add", filepath.Join(cards, "listens"))
	return r
}

// offer lets the admin of a home use the host's cluster.
func (f *facility) offer(home *facility, grants ...string) {
	f.Helper()
	cluster := f.Config.Clusters[0].Name
	users := home.client.User() + "=" + guestAccount(f.T).Username
	f.run(0, append([]string{"partner", "offer", home.name, "--cluster", cluster, "--user", users, "--account", "guests", "--node-hours", "10"}, grants...)...)
	f.eventually("the offer to arrive", func() bool { return strings.Contains(home.run(0, "partner", "list"), f.name+"/"+cluster) })
}

// across asks for a node here and one on a partner's cluster.
func (f *facility) across(host *facility, here, there string) *tuttiv1.JobSpec {
	spec := f.spec(1, time.Minute, here)
	cluster := host.name + "/" + host.Config.Clusters[0].Name
	spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: 1, Script: &tuttiv1.Script{Text: there, Dir: host.work}})
	return spec
}

func (f *facility) guests() []*tuttiv1.Summary {
	return must(f.client.List(f.ctx, client.Filter{}))(f)
}

func TestOneWorkflowStartsOnThreeSites(t *testing.T) {
	t.Parallel()
	home, coast, hill := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 7*time.Minute), newFacility(t, "hill", "ash", -3*time.Minute)
	join(home, coast, 45*time.Millisecond)
	join(hill, home, 17*time.Millisecond)
	home.sh.shows(home.run(2, "submit", "-t", "1m", "--piece", "ash:1", "--piece", "coast/petrel:1"), "coast")
	coast.sh.shows(coast.run(2, "partner", "offer", "home", "-M", "petrel", "--user", "a=root", "--node-hours", "9"), "never runs as root")
	coast.offer(home)
	hill.offer(home)

	const report = `command = 'date +%s.%N > started; echo $TUTTI_HOME_JOB_ID > id; echo "$(id -un) $HOME ${SECRET-unset} $DATA $TUTTI_RENDEZVOUS" > seen'`
	file := fmt.Sprintf(`limit = "1m"
[[piece]]
cluster = "ash"
nodes = 1
dir = %q
%s
[[piece]]
cluster = "coast/petrel"
nodes = 2
dir = %q
env = {DATA = "~/in/$USER/$TUTTI_CLUSTER"}
%[2]s
[[piece]]
cluster = "hill/ash"
nodes = 4
dir = "$BASE/%[4]s"
env = {BASE = %[5]q}
%[2]s
`, home.work, report, coast.work, filepath.Base(hill.work), filepath.Dir(hill.work))
	submit := home.sh.command("submit", "--wait", "--dir", string(home.Folder), writeFile(t, "three.toml", file))
	submit.Env = append(submit.Env, "SECRET=home's")
	if out, err := submit.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	guest, word := guestAccount(t), strings.Fields(home.read("seen"))[3]
	home.sh.shows(home.read("seen"), "home's")
	home.sh.shows(coast.read("seen"), fmt.Sprintf("^%s %s unset %[2]s/in/%[1]s/petrel %[3]s$", guest.Username, guest.HomeDir, word))
	home.sh.shows(hill.read("seen"), word)
	job := must(home.client.Jobs(home.ctx, client.Search{}))(t)[0]
	for piece, f := range []*facility{home, coast, hill} {
		home.sh.shows(f.read("id"), fmt.Sprintf("^%d$", job.Id))
		var started float64
		must(fmt.Sscan(f.read("started"), &started))(t)
		home.within(f.name+"'s start, by the true clock", timeOf(job.Start), timeOf(started), startWindow)
		shown := must(home.client.Get(home.ctx, job.Id))(t).Runs[piece].Started
		home.within(f.name+"'s start, as home shows it", timeOf(started), timeOf(shown), startWindow)
	}
	home.sh.shows(home.run(0, "show", fmt.Sprint(job.Id)), "completed", `coast/petrel`, `petrel\[`)
	home.sh.shows(home.run(0, "usage", "--by", "cluster"), "coast/petrel", "hill/ash")

	// The host has charged its own account, by its own clock, and keeps nothing.
	coast.eventually("the guest to end", func() bool { return len(coast.guests()) == 0 })
	charged := must(coast.client.Jobs(coast.ctx, client.Search{}))(t)
	if len(charged) != 1 || charged[0].User != guest.Username || charged[0].Account != "guests" || charged[0].State != tuttiv1.State_STATE_COMPLETED ||
		math.Abs(charged[0].NodeSeconds-job.Uses[1].NodeSeconds) > 0.1 || math.Abs(charged[0].Start-job.Start-coast.ahead.Seconds()) > startWindow.Seconds() {
		t.Errorf("home has %v, and coast %v", job, charged)
	}
	coast.sh.shows(coast.run(0, "partner", "list"), "connected", "0 of 10")

	home.sh.shows(home.run(2, "submit", "-t", "1m", "-M", "coast/petrel", "-N", "5"), `coast/petrel has 4`)
	home.sh.shows(home.run(2, "submit", "-t", "1m", "-M", "coast/petrl"), `"petrel"`)
	home.sh.shows(home.run(2, "submit", "-t", "1m", "-M", "coast/petrel", "--user", "mallory"), `given mallory no account`)
	home.sh.shows(home.run(2, "submit", "-t", "1m", "-M", "coast/petrel", "--book", "--begin", "+1h"), `book does not work`)
	over := home.submit(&tuttiv1.JobSpec{Limit: 3 * 3600, Pieces: []*tuttiv1.Piece{{Cluster: "coast/petrel", Nodes: 4}}})
	home.sh.shows(home.finish(over.Id, tuttiv1.State_STATE_FAILED).Summary.Reason, "quota of 10")
}

func TestEitherSiteCanEndAWorkflowOrThePartnership(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(coast, home, 0)
	coast.offer(home)
	const sleeper = "echo $$ > pid; exec sleep 600"
	for _, c := range []struct {
		end    func(id uint64)
		reason string
	}{
		{func(id uint64) {
			home.run(0, "cancel", fmt.Sprint(id))
		}, "cancelled by"},
		{func(uint64) {
			guest := fmt.Sprint(coast.guests()[0].Id)
			coast.sh.shows(coast.run(0, "show", guest), "running", "a guest")
			coast.sh.shows(coast.run(1, "hold", guest), "can only cancel")
			coast.run(0, "cancel", guest)
		}, "by coast"},
		{func(uint64) { coast.run(0, "partner", "end", "home") }, "by coast"},
	} {
		id := home.submit(home.across(coast, sleeper, sleeper)).Id
		scripts := append(home.pidsIn("pid"), coast.pidsIn("pid")...)
		home.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
		c.end(id)
		home.sh.shows(home.finish(id, tuttiv1.State_STATE_CANCELLED).Summary.Reason, c.reason)
		home.eventually("both scripts to end", func() bool { return !scripts[:1].alive() && !scripts[1:].alive() })
		coast.eventually("the guest to end", func() bool { return strings.Contains(coast.run(0, "queue", "--json"), "[]") })
		check(t, os.Remove(filepath.Join(home.work, "pid")))
		check(t, os.Remove(filepath.Join(coast.work, "pid")))
	}
	home.sh.shows(home.run(2, "submit", "-t", "1m", "-M", "coast/petrel"), "does not offer")
}

func TestAPromiseAcrossSitesOutlivesBothLeadersAndEndsWithTheLink(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", -2*time.Minute)
	road := join(home, coast, 30*time.Millisecond)
	coast.offer(home)
	promised := home.promise(home.across(coast, "true", "true"), 15*time.Second)
	home.kill(parent, "leader")
	coast.kill(parent, "leader")
	if job := home.finish(promised.Id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
		t.Errorf("the promise was not kept: %v", job)
	}

	home.promise(home.across(coast, "true", "true"), 2*time.Minute)
	holds := func(f *facility) int32 { return must(f.client.Status(f.ctx, f.Config.Clusters[0].Name))(t).Held }
	if holds(coast) != 1 {
		t.Fatal("the host holds nothing")
	}
	road.Cut.Store(true)
	cut := time.Now()
	home.finish(home.submit(home.spec(1, time.Second, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	gone := home.eventually("the holds to go", func() bool { return holds(coast)+holds(home) == 0 })
	home.within("dropping the holds", cut, gone, aloneLimit)
	if gone.Sub(cut) < core.LinkLease-time.Second {
		t.Errorf("the holds went after only %v", gone.Sub(cut))
	}
	road.Cut.Store(false)
	home.eventually("a new promise", func() bool { return holds(coast)+holds(home) == 2 })
}

func TestTheDemoRunsAcrossThreeSites(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	check(t, os.Chmod(filepath.Dir(sh.temp), 0o711))
	check(t, os.Chmod(sh.temp, 0o777|os.ModeSticky)) // The guest's account needs it too.
	sh.shows(sh.run(0, "demo", "--partners"), `64 nodes of coast/corvid at .*T[+-][0-4]\.`, `(?s)ocean: year 3.*ocean: year 3`, `hill ran .* node-seconds to guests`,
		`grid/ went to hill, and results-hill/ came back`)
	if left := must(os.ReadDir(sh.temp))(t); len(left) > 0 {
		t.Errorf("the demo left %v", left)
	}
}

func TestAServiceRunsAtAPartnersSite(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", -5*time.Minute)
	join(home, coast, 17*time.Millisecond)
	coast.offer(home)
	spec := home.across(coast, "cp "+filepath.Join(coast.work, "ready")+" seen", "sleep 1; id -un > ready; sleep 600")
	user, service := spec.Pieces[0], spec.Pieces[1]
	user.Name, user.Needs, service.Name, service.Service, service.Script.Ready = "model", []string{"db"}, "db", true, "test -s ready"
	home.finish(home.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	home.sh.shows(home.read("seen"), guestAccount(t).Username)
	coast.eventually("the guest to end", func() bool { return len(coast.guests()) == 0 })

	home.run(0, "submit", "--wait", "-M", "coast/petrel", "-t", "1m", "--chdir", coast.work, writeFile(t, "plain.sh", "#!/bin/sh\necho $HOME > plain\n"))
	home.sh.shows(coast.read("plain"), "^"+guestAccount(t).HomeDir+"$")
}

func TestARestoredHostWaitsForItsAdminAndNothingRunsAgainByItself(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	road := join(home, coast, 0)
	coast.offer(home)
	coast.run(0, "backup", "coast.zip")
	id := home.submit(home.across(coast, "echo run >> runs; sleep 600", "echo run >> runs; sleep 600")).Id
	home.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))

	road.Cut.Store(true)
	check(t, coast.Down())
	coast.run(0, "restore", "coast.zip")
	coast.Site = must(launch.Up(coast.ctx, launch.Options{Dir: string(coast.Folder), Test: true}))(t)
	road.Cut.Store(false)
	coast.sh.shows(coast.run(0, "partner", "list"), "paused")
	coast.run(0, "partner", "resume", "home")
	job := home.await(id, "the hold", func(job *tuttiv1.Job) bool {
		return job.Summary.State != tuttiv1.State_STATE_RUNNING && job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
	})
	home.sh.shows(job.Summary.Reason, "restored")
	if runs := home.read("runs") + coast.read("runs"); strings.Count(runs, "run") != 2 {
		t.Errorf("it ran again: %v", job)
	}
	home.run(0, "cancel", fmt.Sprint(id))
	home.finish(home.submit(home.across(coast, "true", "true")).Id, tuttiv1.State_STATE_COMPLETED)
}

func TestARestoredHomeEndsWhatItDoesNotKnowAndRunsNothingTwiceAtOnce(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 3*time.Minute)
	road := join(home, coast, 0)
	coast.offer(home)
	remote := func(script string) *tuttiv1.JobSpec {
		spec := home.across(coast, "", script)
		spec.Pieces = spec.Pieces[1:]
		return spec
	}
	// The first run ignores SIGTERM, and has the lock until it is dead.
	spec := remote("exec 9> lock; flock -n 9 || exit 9; [ -e first ] && exit; trap '' TERM; echo $$ > first; sleep 600")
	spec.Held = true
	known := home.submit(spec).Id
	home.run(0, "backup", "home.zip")
	home.run(0, "release", fmt.Sprint(known))
	unknown := home.submit(remote("echo $$ > second; exec sleep 600")).Id
	scripts := coast.pidsIn("first", "second")

	road.Cut.Store(true)
	check(t, home.Down())
	home.run(0, "restore", "home.zip")
	home.Site = must(launch.Up(home.ctx, launch.Options{Dir: string(home.Folder)}))(t)
	road.Cut.Store(false)
	home.run(0, "release", fmt.Sprint(known))
	home.run(0, "partner", "resume", "coast")
	home.finish(known, tuttiv1.State_STATE_COMPLETED)
	home.eventually("the old scripts to end", func() bool { return !scripts[:1].alive() && !scripts[1:].alive() })
	if next := home.finish(home.submit(remote("true")).Id, tuttiv1.State_STATE_COMPLETED); next.Summary.Id <= unknown {
		t.Errorf("the id %d follows %d", next.Summary.Id, unknown)
	}
	coast.eventually("the guests to end", func() bool { return len(coast.guests()) == 0 })
}

func TestARestoredHomeTakesNoOtherAlternativeWhileAnOldPieceRunsAbroad(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	road := join(home, coast, 0)
	coast.offer(home)
	spec := home.across(coast, "echo > began; sleep 600", "echo $$ > first; exec sleep 600")
	spec.Pieces[1].Or, spec.Pieces, spec.Held, spec.Limit = spec.Pieces[:1], spec.Pieces[1:], true, 120
	id := home.submit(spec).Id
	home.run(0, "backup", "home.zip")
	home.run(0, "release", fmt.Sprint(id))
	old := coast.pidsIn("first")
	time.Sleep(8 * time.Second) // Its lease grows meanwhile.

	road.Cut.Store(true)
	check(t, home.Down())
	home.run(0, "restore", "home.zip")
	home.Site = must(launch.Up(home.ctx, launch.Options{Dir: string(home.Folder)}))(t)
	home.run(0, "release", fmt.Sprint(id))
	var twice error
	home.eventually("the old piece's lease to end", func() bool {
		if _, err := os.Stat(filepath.Join(home.work, "began")); err == nil && old.alive() {
			twice = fmt.Errorf("job %d began at home, and process %v still runs it abroad", id, old)
		}
		return twice != nil || !old.alive()
	})
	check(t, twice)
}

func TestGuestsHavePrologsGracesRequeuesArraysAndChoices(t *testing.T) {
	t.Parallel()
	prolog := writeFile(t, "prolog", "#!/bin/sh\necho $SLURM_JOB_USER >> $0.log\n")
	check(t, os.Chmod(prolog, 0o755))
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", time.Minute, fmt.Sprintf("prolog = %q", prolog))
	join(home, coast, 17*time.Millisecond)
	coast.offer(home)

	// Singletons run one at a time, and an array's tasks know their places.
	home.run(0, "submit", "--wait", "-t", "1m", "--chdir", coast.work, "-M", "coast/petrel",
		"-J", "one", "--after", "singleton", "--array", "1-2", "--command", "mkdir busy && echo $TUTTI_ARRAY_INDEX >> tasks && sleep 0.3 && rmdir busy")
	home.sh.shows(strings.ReplaceAll(coast.read("tasks"), "\n", " "), "^1 2$")
	home.sh.shows(string(must(os.ReadFile(prolog+".log"))(t)), guestAccount(t).Username)

	// A requeue from home gives the guest its grace, and the other piece's cancel leaves it running.
	spec := home.across(coast, "sleep 600", `trap 'sleep 6; echo saved > saved; exit' TERM; echo $TUTTI_ATTEMPT > attempt$TUTTI_ATTEMPT; until [ -e end ]; do sleep 0.1; done`)
	spec.Grace = new(20.0)
	id := home.submit(spec).Id
	coast.read("attempt1")
	home.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	home.sh.shows(home.run(1, "limit", "--to", "5m", fmt.Sprint(id)), "coast/petrel is not this site")
	home.run(0, "requeue", fmt.Sprint(id))
	coast.read("attempt2")
	must(os.Stat(filepath.Join(coast.work, "saved")))(t)
	home.await(id, "the second start", inState(tuttiv1.State_STATE_RUNNING))
	home.run(0, "cancel", fmt.Sprint(id, "+0"))
	coast.touch("end")
	home.finish(id, tuttiv1.State_STATE_COMPLETED)

	// The guest alone can be cancelled too.
	id = home.submit(home.across(coast, "until [ -e end ]; do sleep 0.1; done", "echo $$ > pid; exec sleep 600")).Id
	guest := coast.pidsIn("pid")
	home.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	home.run(0, "cancel", fmt.Sprint(id, "+1"))
	home.eventually("the guest's script to end", func() bool { return !guest.alive() })
	home.touch("end")
	home.finish(id, tuttiv1.State_STATE_COMPLETED)

	// With its own cluster full, a job takes the partner's.
	home.await(home.submit(home.spec(4, 10*time.Minute, "sleep 600")).Id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	file := fmt.Sprintf("limit = \"1m\"\n[[piece]]\ncluster = \"ash\"\nnodes = 1\ndir = %q\ncommand = \"echo $TUTTI_CLUSTER ${SECRET-unset} > chosen\"\nor = [{cluster = \"coast/petrel\", nodes = 1}]\n", coast.work)
	submit := home.sh.command("submit", "--wait", "--dir", string(home.Folder), writeFile(t, "either.toml", file))
	submit.Env = append(submit.Env, "SECRET=home's")
	if out, err := submit.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	home.sh.shows(coast.read("chosen"), "^petrel unset$")
}
