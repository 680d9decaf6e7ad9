package e2e

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// noted is a program's line that adds its context, its node and some words to the file log.
func noted(words string) string {
	return `echo ${SLURM_SCRIPT_CONTEXT%_slurmd} $SLURMD_NODENAME ` + words + " >> log\n"
}

// awaitFile is a line that waits for a test to touch a file.
func awaitFile(name string) string { return "until [ -e " + name + " ]; do sleep 0.05; done\n" }

// awaitLog waits until the file log has so many lines, and returns them.
func (s *site) awaitLog(lines int) (log []string) {
	s.Helper()
	s.eventually(fmt.Sprint(lines, " lines of the log"), func() bool {
		log = strings.Split(s.read("log"), "\n")
		return len(log) >= lines
	})
	return log
}

func (s *site) wantLog(want ...string) {
	s.Helper()
	if got := s.awaitLog(len(want)); !slices.Equal(got, want) {
		s.Fatalf("the log is %q, want %q", got, want)
	}
}

func TestAPrologAndAnEpilogAreToldWhatSlurmsAre(t *testing.T) {
	s := newSiteWithPrograms(t, strings.ReplaceAll(smallSite, "cpus = 4", "cpus = 4\ngpus = 2\nfeatures = ['nvme']"), "", map[string]string{
		"prolog": "env > prolog.env; sleep 1\n" + noted("$SLURM_JOB_NAME"),
		"epilog": "env > epilog.env; sleep 1\n" + noted("$SLURM_JOB_NAME"),
	})
	spec := s.spec(1, time.Minute, "echo script $SLURMD_NODENAME >> log; exit 3")
	spec.Name, spec.Comment, spec.Pieces[0].Features = "first", "no turbo", []string{"nvme"}
	first := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_FAILED)
	s.wantCharge(first, 0, 0.9)
	node := first.Runs[0].Nodes
	s.wantLog("prolog "+node+" first", "script "+node, "epilog "+node+" first")
	me := must(user.Current())(t)
	told := []string{
		fmt.Sprint("SLURM_JOB_ID=", first.Summary.Id), "SLURM_JOB_USER=" + me.Username, "SLURM_JOB_UID=" + me.Uid, "SLURM_JOB_GID=" + me.Gid,
		"SLURM_CLUSTER_NAME=ash", "SLURM_JOB_PARTITION=ash", "SLURM_JOB_NODELIST=" + node, "SLURM_JOB_COMMENT=no turbo", "SLURM_JOB_CONSTRAINTS=nvme",
		"SLURM_JOB_GPUS=0,1", "CUDA_VISIBLE_DEVICES=0,1", "SLURM_JOB_WORK_DIR=" + s.work,
	}
	for file, want := range map[string][]string{"prolog.env": told, "epilog.env": append(told, "SLURM_JOB_EXIT_CODE=768", "SLURM_JOB_EXIT_CODE2=3:0")} {
		env := strings.Split(s.read(file), "\n")
		if missing := slices.DeleteFunc(slices.Clone(want), func(entry string) bool { return slices.Contains(env, entry) }); len(missing) > 0 {
			t.Errorf("%s lacks %q", file, missing)
		}
		if slices.ContainsFunc(env, func(entry string) bool { return strings.HasPrefix(entry, "TUTTI=") }) {
			t.Errorf("%s has a variable of the job's own", file)
		}
	}
}

func TestAFailedPrologOrEpilogTakesOutItsNode(t *testing.T) {
	s := newSiteWithPrograms(t, smallSite, `prolog_limit = "2s"`, map[string]string{
		"prolog": `case $SLURMD_NODENAME in ash1) echo no GPU; exit 2;; ash2) echo mounting; sleep 600 & echo $! > pid; wait;; esac`,
		"epilog": `[ $SLURMD_NODENAME != ash3 ] || { echo /tmp is stuck >&2; exit 1; }`,
	})
	var ids []uint64
	for range 4 {
		ids = append(ids, s.submit(s.spec(1, time.Minute, "sleep 1")).Id)
	}
	for _, id := range ids {
		if node := s.finish(id, tuttiv1.State_STATE_COMPLETED).Runs[0].Nodes; node < "ash3" {
			t.Errorf("job %d ran on %s", id, node)
		}
	}
	s.awaitDrains("ash1: its prolog failed: no GPU (exit code 2)", "ash2: its prolog failed: mounting (killed at its limit of 2s)",
		"ash3: its epilog failed: /tmp is stuck (exit code 1)")
	if s.pidsIn("pid").alive() {
		t.Error("the hung prolog's child lives")
	}
}

func TestAnAgentThatRestartsRunsEachEpilogOnce(t *testing.T) {
	s := newSiteWithPrograms(t, loneNodeSite, "", map[string]string{
		"prolog": noted("begins") + awaitFile("prepared") + noted("ends"),
		"epilog": noted("begins") + awaitFile("tidied") + noted("ends"),
	})
	restart := func() { check(t, must(s.Kill(s.agentOf("ash1")))(t)()) }
	s.touch("tidied")
	id := s.submit(s.spec(1, time.Minute, "echo script >> log; "+awaitFile("done"))).Id
	s.awaitLog(1)
	restart()
	time.Sleep(time.Second)
	s.touch("prepared")
	prolog, epilog := []string{"prolog ash1 begins", "prolog ash1 ends"}, []string{"epilog ash1 begins", "epilog ash1 ends"}
	want := slices.Concat(prolog, prolog, []string{"script"}) // The node rejoins its job, so its epilog waits for the end.
	s.wantLog(want...)

	s.remove("tidied")
	next := s.submit(s.spec(1, time.Minute, "true")).Id
	revive := must(s.Kill(s.agentOf("ash1")))(t)
	s.touch("done")
	check(t, revive())
	s.awaitLog(len(want) + 1)
	restart()
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	time.Sleep(time.Second)
	s.touch("tidied")
	s.finish(next, tuttiv1.State_STATE_COMPLETED)
	s.wantLog(slices.Concat(want, epilog, prolog, epilog)...)
}

func TestAWorkflowStartsOnceItsNodesArePreparedAndItsDataStaged(t *testing.T) {
	s := newSiteWithPrograms(t, smallSite, "", map[string]string{"prolog": "sleep 1; : > prepared.$SLURMD_NODENAME"})
	script := "ls staged.* | wc -l; date +%s.%N > started.$TUTTI_PIECE"
	spec := s.spec(2, time.Minute, script, script)
	spec.Pieces[1].Script.Prepare = `set -e; rm prepared.$SLURMD_NODENAME; sleep 1; echo "$USER copies for $TUTTI_JOB_ID with ${TUTTI:+its variables}"; : > staged.$SLURM_NODEID`
	spec.Pieces[1].PrepareLimit = 10
	job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	copies := fmt.Sprintf("%s copies for %d with its variables\n", must(user.Current())(t).Username, job.Summary.Id)
	if first, second := s.read(filepath.Base(job.Runs[0].Output)), s.read(filepath.Base(job.Runs[1].Output)); first != "2" || second != copies+copies+"2" {
		t.Errorf("the pieces wrote %q and %q", first, second)
	}
	s.within("the gap between the starts", timeOf(job.Runs[0].Started), timeOf(job.Runs[1].Started), startWindow)
}

func TestNoPieceStartsUnlessItsPrepareCommandSucceeds(t *testing.T) {
	s := newSite(t)
	const lingers = "setsid -f sh -c 'echo $$ > pid.$TUTTI_JOB_ID; exec sleep 600'; until [ -s pid.$TUTTI_JOB_ID ]; do sleep 0.05; done; echo no such dataset; "
	submit := func(limit float64, prepare string, scripts ...string) uint64 {
		spec := s.spec(1, time.Minute, scripts...)
		spec.Pieces[0].Script.Prepare, spec.Pieces[0].PrepareLimit = lingers+prepare, limit
		return s.submit(spec).Id
	}
	const script = ": > started"
	cancelled := submit(600, "sleep 600", script, script)
	for id, why := range map[uint64]string{
		submit(10, "exit 3", script, script): "exit code 3; see tutti-", submit(10, "exit 4", script): "exit code 4; see tutti-",
		submit(2, "sleep 600", script, script):               "did not end within 2s; see tutti-",
		submit(2, "trap '' TERM; sleep 600", script, script): "did not end within 2s; see tutti-",
	} {
		reason := s.finish(id, tuttiv1.State_STATE_FAILED).Summary.Reason
		_, file, _ := strings.Cut(reason, "see ")
		if !strings.Contains(reason, why) || s.read(file) != "no such dataset" {
			t.Errorf("the reason is %q", reason)
		}
		s.wantFrom(s.visitor("output", id), 0, "no such dataset")
		s.wantFrom(s.apart(s.visitor("output", id)), 0, "no such dataset")
		s.deathOf(s.pidsIn(fmt.Sprint("pid.", id)))
	}
	left := s.pidsIn(fmt.Sprint("pid.", cancelled))
	must(s.client.Cancel(s.ctx, cancelled))(t)
	s.within("the end of a cancelled stage-in", time.Now(), s.deathOf(left), aloneLimit)
	if _, err := os.Stat(filepath.Join(s.work, "started")); err == nil {
		t.Error("a piece started")
	}
}
