package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/watchdog"
)

// savesSlowly has a file for each piece. Its first run takes longer to save than the usual grace, and any other ends at once.
const savesSlowly = `log=log$TUTTI_JOB_ID-$TUTTI_PIECE
if [ -e $log ]; then echo again >> $log; exit 0; fi
trap 'sleep 7; echo saved >> $log; exit 1' TERM
echo began >> $log; sleep 999 & wait`

func (s *site) startSaving(spec *tuttiv1.JobSpec) uint64 {
	spec.Grace = new(120.0)
	id := s.running(spec).Summary.Id
	for piece := range spec.Pieces {
		s.read(fmt.Sprint("log", id, "-", piece))
	}
	return id
}

func (s *site) wantLogs(id uint64, pieces int, want string) {
	s.Helper()
	for piece := range pieces {
		if got := strings.Join(strings.Fields(s.read(fmt.Sprint("log", id, "-", piece))), " "); got != want {
			s.Errorf("piece %d of job %d has logged %q, want %q", piece, id, got, want)
		}
	}
}

func TestEachSchedulersRestoreStopsItsScriptsWithTheirGraceAndRunsThemAgainOnceAsked(t *testing.T) {
	t.Parallel()
	for _, group := range []string{"ash", "parent"} {
		t.Run(group, func(t *testing.T) {
			sh, s := newOperatedSite(t, smallSite)
			ranged := s.spec(1, time.Hour, savesSlowly)
			ranged.Pieces[0].MaxNodes = 2
			pieces := map[uint64]int{s.startSaving(s.spec(1, time.Hour, savesSlowly, savesSlowly)): 2}
			ordinary := s.startSaving(s.spec(1, time.Hour, savesSlowly))
			pieces[s.startSaving(ranged)] = 1
			if group == "ash" {
				pieces[ordinary] = 1
			}
			sh.run(0, "backup", "site.zip")
			time.Sleep(2 * time.Second) // The leases grow.
			s.loseDisks(group)
			sh.run(0, "restore", "--group", group, "site.zip")
			sh.run(0, "up")
			for id, count := range pieces {
				s.await(id, "its hold", func(job *tuttiv1.Job) bool {
					return job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE && strings.Contains(job.Summary.Reason, "held after a restore")
				})
				s.eventually("its save", func() bool { return strings.Contains(s.read(fmt.Sprint("log", id, "-0")), "saved") })
				s.wantLogs(id, count, "began saved")
			}
			sh.run(0, "release", "--restored")
			for id, count := range pieces {
				s.finish(id, tuttiv1.State_STATE_COMPLETED)
				s.wantLogs(id, count, "began saved again")
			}
			if group == "parent" {
				s.await(ordinary, "it to run on", inState(tuttiv1.State_STATE_RUNNING))
				s.wantLogs(ordinary, 1, "began")
			}
		})
	}
}

func TestAWholeRestoreGivesTheirGraceToScriptsThatHaveOutlivedTheirAgents(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	id := s.startSaving(s.spec(1, time.Hour, savesSlowly))
	sh.run(0, "backup", "site.zip")
	for _, p := range must(s.Folder.Processes())(t) {
		s.terminate(p.Name())
	}
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	s.eventually("its save", func() bool { return strings.Contains(s.read(fmt.Sprint("log", id, "-0")), "saved") })
	s.wantLogs(id, 1, "began saved")
}

func TestAWholeRestoreGivesItsGraceToAFrozenScript(t *testing.T) {
	sh, s := newOperatedSite(t, machines("15s"))
	id := s.startSaving(s.spec(1, time.Hour, savesSlowly))
	node := must(s.client.Peek(s.ctx, id))(t).Runs[0].Nodes
	scripts := s.Folder.Process(s.Config, s.agentOf(node)).Data()
	says := func(what func(*wire.ShareState) bool) func() bool {
		return func() bool {
			files, _ := filepath.Glob(filepath.Join(scripts, "*", "account"))
			return slices.ContainsFunc(files, func(file string) bool {
				report := &rows.WatchdogReport{}
				data, err := os.ReadFile(file)
				return err == nil && proto.Unmarshal(data, report) == nil && what(report.GetState())
			})
		}
	}
	s.eventually("its short fence", says(func(state *wire.ShareState) bool {
		return agent.IsOn(max(state.GetTurn(), watchdog.Running(scripts)[0].ShortFence.GetTurn()))
	}))
	sh.run(0, "backup", "site.zip")
	for _, p := range must(s.Folder.Processes())(t) {
		s.terminate(p.Name())
	}
	s.eventually("the freeze", says(func(state *wire.ShareState) bool { return state.GetFrozenAt() != 0 }))
	sh.run(0, "restore", "site.zip")
	s.wantLogs(id, 1, "began")
	sh.run(0, "up")
	s.await(id, "its requeue", func(job *tuttiv1.Job) bool { return job.Attempt > 1 && jobspec.Held(job.Summary.Cause) })
	s.eventually("its end", func() bool { return watchdog.Running(scripts) == nil })
	s.wantLogs(id, 1, "began saved")
}

func TestTheKeyOfAJobThatARestoredClusterLacksMakesNoSecondJob(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "backup", "site.zip")
	keyed := func() *tuttiv1.JobSpec {
		spec := s.spec(2, time.Hour, savesSlowly)
		spec.Key, spec.NoRequeue, spec.Grace = "once", true, new(120.0)
		return spec
	}
	id := s.startSaving(keyed())
	s.loseDisks("ash")
	sh.run(0, "restore", "--group", "ash", "site.zip")
	sh.run(0, "up")
	again := s.submit(keyed())
	if again.Id != id || again.State != tuttiv1.State_STATE_FAILED || again.NodeSeconds < 2*7 {
		t.Errorf("the repeat of job %d gets %v", id, again)
	}
	s.wantLogs(id, 1, "began saved")
}

func TestAScriptThatExitsWithZeroInARestoresGraceIsHeldThoughItWasReleased(t *testing.T) {
	t.Parallel()
	const finishes = `trap 'echo > told$TUTTI_JOB_ID; until [ -e released ]; do sleep 0.1; done; exit 0' TERM; echo began >> log$TUTTI_JOB_ID-$TUTTI_PIECE; sleep 999 & wait`
	for group, scripts := range map[string][]string{"ash": {finishes}, "parent": {finishes, finishes}} {
		t.Run(group, func(t *testing.T) {
			sh, s := newOperatedSite(t, smallSite)
			ids := []uint64{s.startSaving(s.spec(1, time.Hour, scripts...))}
			later := s.spec(1, time.Hour, scripts...)
			later.Held, later.Grace = true, new(120.0)
			ids = append(ids, s.submit(later).Id)
			sh.run(0, "backup", "site.zip")
			sh.run(0, "release", fmt.Sprint(ids[1]))
			s.read(fmt.Sprint("log", ids[1], "-0"))
			time.Sleep(2 * time.Second) // The leases grow.
			s.loseDisks(group)
			sh.run(0, "restore", "--group", group, "site.zip")
			sh.run(0, "up")
			for _, id := range ids {
				s.read(fmt.Sprint("told", id))
				sh.run(0, "release", fmt.Sprint(id))
			}
			s.touch("released")
			for _, id := range ids {
				s.await(id, "its hold", func(job *tuttiv1.Job) bool { return strings.Contains(job.Summary.Reason, "had exited with 0") })
				s.wantLogs(id, len(scripts), "began")
			}
		})
	}
}

func TestReleasingAllThatARestoreHoldsLeavesOutARevokedUsersJobs(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	held := map[uint64]bool{}
	for _, user := range []string{"ann", "bob"} {
		for pieces := 1; pieces <= 2; pieces++ {
			spec := &tuttiv1.JobSpec{User: user, Limit: 60, Begin: float64(time.Now().Add(time.Hour).Unix())}
			for range pieces {
				spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: "ash", Nodes: 1})
			}
			held[s.submit(spec).Id] = user == "ann"
		}
	}
	sh.run(0, "revoke", "--unlisted", "--keep-jobs", "bob")
	sh.run(0, "backup", "site.zip")
	sh.run(0, "revoke", "--unlisted", "ann")
	sh.restoreWhole()
	sh.run(0, "release", "--restored")
	for id, want := range held {
		if job := s.await(id, "word of it", func(*tuttiv1.Job) bool { return true }); jobspec.Held(job.Summary.Cause) != want {
			t.Errorf("it is %v", job.Summary)
		}
	}
}
