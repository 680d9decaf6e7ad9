package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestTheExampleChainsItsSegments(t *testing.T) {
	s := newSite(t)
	bin, shell := t.TempDir(), s.slurmShell()
	check(t, os.Symlink(must(os.Executable())(t), filepath.Join(bin, "tutti")))
	example := must(filepath.Abs("../examples/chain.sh"))(t)
	out, code := shell(fmt.Sprintf("PATH=%s:$PATH tutti submit -M ash --grace 1m --limit 8s --signal B:USR1@4 -o chain.out %s 14 >/dev/null && squeue -h -o %%A", bin, example))
	id, err := s.client.Resolve(s.ctx, strings.TrimSpace(out))
	if code != 0 || err != nil {
		t.Fatalf("submit gave %d, %q: %v", code, out, err)
	}
	heir := s.spec(1, time.Minute, "cp chain.out seen")
	heir.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: id}}
	heirID := s.submit(heir).Id
	s.awaitText("chain.out", "segment 2 ")
	s.kill(ash, trace.Leader)

	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.finish(heirID, tuttiv1.State_STATE_COMPLETED)
	if seen := s.read("seen"); !strings.HasSuffix(seen, "the sum is 105") || job.Attempt < 3 || !strings.Contains(seen, fmt.Sprint("segment ", job.Attempt)) {
		t.Errorf("its dependent saw %q: %v", seen, job)
	}
}

// Each asks in its first run, and must have exactly one more.
func TestAJobThatAsksRunsAgainHoweverItEnds(t *testing.T) {
	t.Parallel()
	const first = "echo ${SLURM_RESTART_COUNT:-0} >> runs-$TUTTI_PIECE; [ -n \"$SLURM_RESTART_COUNT\" ] && exit\n"
	for name, scripts := range map[string][]string{
		"with 0":          {"$TUTTI requeue; exit 0"},
		"with a failure":  {"$TUTTI requeue; exit 255"},
		"when it is told": {"$TUTTI requeue; sleep 600"},
		"at its limit":    {"trap '$TUTTI requeue; exit 15' TERM; sleep 600 & wait"},
		"from a task":     {"$TUTTI run sh -c '[ $SLURM_PROCID = 0 ] || $TUTTI requeue'"},
		"in a workflow":   {"sleep 600", "sleep 1; $TUTTI requeue; exit 0"},
		"as the last":     {"true", "sleep 2; $TUTTI requeue; exit 0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiteFrom(t, machines("2m"))
			for i := range scripts {
				scripts[i] = first + scripts[i]
			}
			job := s.finish(s.submit(s.spec(2, 8*time.Second, scripts...)).Id, tuttiv1.State_STATE_COMPLETED)
			if runs := s.read("runs-0"); runs != "0\n1" || !strings.Contains(fmt.Sprint(job.History), "requeued: the job asked") {
				t.Errorf("it ran as %q: %v", runs, job)
			}
		})
	}
}

func TestAJobAsksToBeRequeuedAndHeldWhileNoSchedulerRuns(t *testing.T) {
	s := newSite(t)
	script := "[ -e asked ] && exit; echo > up; until [ -e down ]; do sleep 0.1; done; $TUTTI requeue --hold; echo $? > asked"
	id := s.submit(s.spec(1, time.Minute, script)).Id
	s.read("up")
	revive := s.kill(ash, trace.AllReplicas)
	s.touch("down")
	if code := s.read("asked"); code != "0" {
		t.Fatalf("the command exited with %s", code)
	}
	check(t, revive())
	s.await(id, "the hold", func(job *tuttiv1.Job) bool { return job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD })
	shell := s.slurmShell()
	shell(fmt.Sprint("scontrol release ", id))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if out, code := shell(fmt.Sprint("scontrol requeue ", id, " 2>&1")); code == 0 || !strings.Contains(out, "submit it again") {
		t.Errorf("for a finished job, scontrol gave %d: %s", code, out)
	}
}

func TestTasksHaveTheirJobsGraceWhenItIsRequeued(t *testing.T) {
	s := newSiteFrom(t, machines("2m"))
	spec := s.spec(2, time.Minute, `[ -n "$SLURM_RESTART_COUNT" ] && exec cat saved-0 saved-1
trap '' TERM; echo $$ > pid
$TUTTI run sh -c 'trap "sleep 12; echo > saved-$SLURM_PROCID; exit" TERM; echo > up-$SLURM_PROCID; while :; do sleep 0.1; done' &
exec sleep 600`)
	spec.Grace = new(15.0)
	id := s.submit(spec).Id
	s.read("up-0")
	s.read("up-1")
	shell, asked := s.slurmShell(), time.Now()
	if out, code := shell(fmt.Sprint("scontrol requeue ", id)); code != 0 {
		t.Fatalf("scontrol gave %d: %s", code, out)
	}
	died := s.deathOfStubborn()
	if grace := died.Sub(asked); grace < 15*time.Second {
		t.Errorf("its grace was at most %v", grace)
	}
	s.within("the end of the grace", asked, died, 17500*time.Millisecond)
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestMoreTimeOutlastsLeadersAndAgents(t *testing.T) {
	t.Parallel()
	for name, scripts := range map[string][]string{"a job": {"sleep 25"}, "a workflow": {"sleep 25", "sleep 25"}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			id := s.submit(s.spec(2, 15*time.Second, scripts...)).Id
			s.await(id, "its start", inState(tuttiv1.State_STATE_RUNNING))
			asked := time.Now()
			if out, code := s.slurmShell()(fmt.Sprintf("scontrol update JobId=%d TimeLimit=+1 2>&1", id)); code != 0 {
				t.Fatalf("scontrol gave %d: %s", code, out)
			}
			s.within("the new limit", asked, time.Now(), 5*time.Second)
			s.kill(parent, trace.Leader)
			s.kill(ash, trace.Leader)
			check(t, s.kill(ash, trace.OneAgent)())
			if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 || job.Summary.Limit != 75 {
				t.Errorf("it ended as %v", job)
			}
		})
	}
}
