package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/scheduling/jobspec"
)

func TestKnownAnAgentThatRestartsInAPrologRunsItsEpilogBesideTheJob(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{
		"prolog": "if mkdir once; then echo $SLURMD_NODENAME > node\n" + awaitFile("moved") + "else echo yes > moved\n" + awaitFile("go") + "fi",
		"epilog": "echo tidies >> log; touch go",
	})
	id := s.submit(s.spec(1, time.Hour, "echo runs >> log")).Id
	revive := must(s.Kill(s.agentOf(s.read("node"))))(t)
	s.read("moved")
	check(t, revive())
	defer time.AfterFunc(30*time.Second, func() { s.touch("go") }).Stop() // In case the epilog waits, as it should.
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	var wrong error
	if log := s.awaitLog(2); log[0] != "runs" {
		wrong = fmt.Errorf("an epilog came between the job's prolog and its script: %q", log)
	}
	knownbug.Expect(t, "F34", wrong)
}

func TestKnownAHungTryOfReadyHidesItsScriptsExit(t *testing.T) {
	s := newSite(t)
	db := "name = 'db' | command = 'until [ -e once ]; do sleep 0.05; done' | ready = 'mkdir once && sleep 600; false' | ready_limit = '9s'"
	job := s.finish(s.submitFile("", db, "name = 'model' | needs = ['db'] | command = 'true'"), tuttiv1.State_STATE_FAILED)
	var wrong error
	if !strings.Contains(job.Summary.Reason, jobspec.NotReadyAtExit) {
		wrong = fmt.Errorf("it kept its nodes until it failed with %q", job.Summary.Reason)
	}
	knownbug.Expect(t, "T26-7", wrong)
}

func TestKnownTwoBadNodesFailAWholeArray(t *testing.T) {
	for name, options := range map[string]string{"both in use": "", "one excluded": "--exclude=ash4"} {
		t.Run(name, func(t *testing.T) {
			s := newSiteFrom(t, machinesSite)
			s.typed("sbatch -p ash -N1 --exclusive -t 10 --array=1-40 " + options +
				" --wrap 'case $SLURMD_NODENAME in ash[34]) sleep 0.2; echo fails >> log; exit 1;; esac; sleep 600'")
			failed, until := 0, time.Now().Add(time.Minute)
			s.eventually("its tasks to fail", func() bool {
				failed = strings.Count(s.read("log"), "fails")
				return failed >= 30 || time.Now().After(until)
			})
			var wrong error
			if failed > 16 {
				wrong = fmt.Errorf("%d of its 40 tasks have failed", failed)
			}
			knownbug.Expect(t, "E18", wrong)
		})
	}
}
