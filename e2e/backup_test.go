package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// fresh submits a job to each scheduler, and checks that its id is above all the old.
func (s *site) fresh(old []uint64) []uint64 {
	s.Helper()
	for _, clusters := range [][]string{{"ash"}, {"birch"}, {"ash", "birch"}} {
		id := s.submit(simulated(1, 0, clusters...)).Id
		if i := slices.IndexFunc(old, func(was uint64) bool { return core.GroupOf(was) == core.GroupOf(id) && was >= id }); i >= 0 {
			s.Errorf("job %d came after job %d", id, old[i])
		}
		old = append(old, id)
	}
	return old
}

func (s *site) mayHaveRunOnce(ids ...uint64) {
	s.Helper()
	for _, id := range ids {
		if job := must(s.client.Peek(s.ctx, id))(s); jobspec.Restarts(job.Attempt, job.FalseStarts) != 1 {
			s.Errorf("want one restart, got %v", job)
		}
	}
}

func TestABackupOfABusySiteIsRestored(t *testing.T) {
	sh, s := newOperatedSite(t, strings.ReplaceAll(smallSite, "[1-4]", "[1-100]"))
	sh.run(0, "credential", "ann")
	sh.run(0, "credential", "bob")
	sh.run(0, "revoke", "bob")
	finished := s.finish(s.submit(s.spec(1, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	const waits = "echo $$ > pid-$TUTTI_PIECE-$TUTTI_ATTEMPT; until [ -e done ]; do sleep 0.1; done"
	coupled := s.running(s.spec(2, time.Hour, waits, waits))
	single := s.running(simulated(3, time.Hour, "ash"))
	promised := s.promise(simulated(2, time.Second, "ash", "birch"), 4*time.Minute)
	held := simulated(1, 0, "birch")
	held.Held, held.Key = true, "held"
	heldID := s.submit(held).Id
	var once []uint64
	for _, clusters := range [][]string{{"birch"}, {"ash", "birch"}} {
		spec := simulated(1, time.Hour, clusters...)
		spec.NoRequeue = true
		once = append(once, s.running(spec).Summary.Id)
	}
	array := simulated(1, 0, "birch")
	array.Array = &tuttiv1.Array{Indices: "1-5", Throttle: 2}
	array.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: coupled.Summary.Id}}
	s.submit(array)

	// Workflows are at every stage while the schedulers are copied.
	stop := s.flood([]string{"ash"}, []string{"birch"}, []string{"ash", "birch"})
	time.Sleep(500 * time.Millisecond)
	before := must(s.client.Jobs(s.ctx, client.Search{}))(t)
	s.terminate(s.leader("ash"))
	sh.run(0, "backup", "site.zip")
	ids := s.fresh(stop())
	lost := ids[len(ids)-3:]
	sh.shows(sh.run(1, "restore", "site.zip"), "is running")
	sh.run(0, "down")
	stale := must(os.ReadFile(s.process("ash-replica-1").Credential()))(t)
	sh.shows(sh.run(0, "restore", "site.zip"), "processes.before")
	sh.run(0, "up")

	s.refusedEverywhere(writeFile(t, "stale.pem", string(stale)))
	s.refusedEverywhere(filepath.Join(sh.home, "bob.pem"))
	sh.shows(sh.run(0, "show", "1000001001", "--credential", "ann.pem"), "completed")
	if job := must(s.client.Peek(s.ctx, finished.Summary.Id))(t); job.String() != finished.String() {
		t.Errorf("it was %v\nand is now %v", finished, job)
	}
	if known := must(s.client.List(s.ctx, client.Filter{IDs: lost}))(t); len(known) > 0 || s.submit(held).Id != heldID {
		t.Errorf("later jobs are there, or an earlier key is not: %v", known)
	}
	s.heldAfterRestore(once...)
	for _, id := range once {
		sh.run(0, "settle", fmt.Sprint(id), "--as", "failed")
	}
	sh.run(0, "release", "--restored")
	for _, job := range []*tuttiv1.Job{coupled, single} {
		s.await(job.Summary.Id, "a second attempt", func(now *tuttiv1.Job) bool {
			return now.Attempt == 2 && now.Summary.State == tuttiv1.State_STATE_RUNNING
		})
	}
	s.read("pid-0-2")
	s.read("pid-1-2")
	s.await(promised.Id, "a new promise", inState(tuttiv1.State_STATE_PROMISED))
	s.mayHaveRunOnce(coupled.Summary.Id, single.Summary.Id, promised.Id, heldID)
	s.touch("done")
	var rest []uint64
	for _, job := range before {
		switch {
		case slices.Contains([]uint64{single.Summary.Id, promised.Id, heldID}, job.Id):
			must(s.client.Cancel(s.ctx, job.Id))(t)
		case slices.Contains(once, job.Id):
			s.finish(job.Id, tuttiv1.State_STATE_FAILED)
		default:
			rest = append(rest, job.Id)
		}
	}
	s.allComplete(rest)
	s.neverShared()
	s.restoreFromTheAuthority(sh, s.fresh(ids))
}

// restoreFromTheAuthority restores the same backup again, when nothing else is left.
func (s *site) restoreFromTheAuthority(sh *shell, ids []uint64) {
	t := s.T
	sh.run(0, "down")
	for _, entry := range must(os.ReadDir(string(s.Folder)))(t) {
		if entry.Name() != "authority.pem" {
			check(t, os.RemoveAll(filepath.Join(string(s.Folder), entry.Name())))
		}
	}
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	s.fresh(ids)
	s.refusedEverywhere(filepath.Join(sh.home, "bob.pem"))
}

func TestIDsGoOnRisingWhenANewerBackupIsRestoredAfterAnOlder(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "backup", "older.zip")
	ids := s.fresh(nil)
	time.Sleep(5 * time.Second) // The backups are further apart than the restores.
	sh.run(0, "backup", "newer.zip")
	for _, file := range []string{"older.zip", "newer.zip"} {
		sh.run(0, "down")
		sh.run(0, "restore", file)
		sh.run(0, "up")
		ids = s.fresh(ids)
	}
}

// neverShared checks every finished job's last run against the others on its nodes.
func (s *site) neverShared() {
	s.Helper()
	byNode := map[string][]*tuttiv1.PieceRun{}
	for _, summary := range must(s.client.History(s.ctx, client.Search{}))(s) {
		job := must(s.client.Peek(s.ctx, summary.Id))(s)
		for _, run := range job.Runs {
			if run.Started == 0 || run.Ended == 0 {
				continue
			}
			if timeOf(run.Started).Sub(timeOf(job.Runs[0].Started)).Abs() > startWindow {
				s.Errorf("its pieces started apart: %v", job)
			}
			for _, node := range must(hostlist.Expand(run.Nodes))(s) {
				for _, other := range byNode[node] {
					if min(run.Ended, other.Ended)-max(run.Started, other.Started) > 0 {
						s.Errorf("%s had both %v and %v", node, run, other)
					}
				}
				byNode[node] = append(byNode[node], run)
			}
		}
	}
}

func TestOnlyAWholeBackupOfThisSiteIsRestored(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", grownSite))
	s.running(withCPUs(simulated(6, time.Hour, "ash")))
	s.running(simulated(1, time.Hour, "elm"))
	sh.run(0, "credential", "ann")
	sh.shows(sh.run(3, "backup", "site.zip", "--credential", "ann.pem"), "only an admin")
	sh.run(0, "backup", "site.zip")
	sh.shows(sh.run(2, "backup", "site.zip"), "already exists")

	// A copy runs beside the site, with its own ports and authority.
	other := newShell(t)
	other.shows(other.run(0, "restore", filepath.Join(sh.home, "site.zip")), "new site")
	other.up()
	other.shows(other.run(0, "queue"), `1000001001 .*ash:6`, `1000001003 .*elm:1`)
	other.run(0, "backup", "other.zip")

	sh.run(0, "down")
	sh.shows(sh.run(2, "restore", filepath.Join(other.home, "other.zip")), "another site")
	whole := must(os.ReadFile(filepath.Join(sh.home, "site.zip")))(t)
	flipped := bytes.Clone(whole)
	flipped[bytes.Index(whole, []byte("rows/1"))+40] ^= 1
	for _, damaged := range [][]byte{nil, whole[:len(whole)/2], whole[:len(whole)-1], flipped, []byte(smallSite)} {
		sh.shows(sh.run(2, "restore", writeFile(t, "damaged.zip", string(damaged))), "not a whole backup")
	}
	if aside := must(filepath.Glob(filepath.Join(string(s.Folder), "processes.*")))(t); len(aside) > 0 {
		t.Errorf("a refused restore left %v", aside)
	}
}
