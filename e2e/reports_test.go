package e2e

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestSacctOfAFinishedJobNeedsOnlyItsOwnCluster(t *testing.T) {
	s := newSite(t)
	id := s.finish(s.submit(s.spec(1, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED).Summary.Id
	s.kill(birch, trace.AllReplicas)
	newShell(t).shows(s.says(0, "sacct", "-j", fmt.Sprint(id)), "COMPLETED")
}

func TestReportsListAJobAtAPartner(t *testing.T) {
	t.Parallel()
	home, host := newFacility(t, "inland", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, host, time.Millisecond)
	host.offer(home)
	id := fmt.Sprint(home.running(home.across(host, "sleep 60", "sleep 60")).Summary.Id)
	for _, line := range []string{"sacct", "scontrol show job", "squeue -o %i,%C", "sacct -M coast/petrel", "squeue -M ash,coast/petrel"} {
		home.sh.shows(home.says(0, strings.Fields(line)...), id)
	}
	home.sh.shows(home.says(1, "sacct", "-M", "coast/patrol"), "no cluster")
}

func TestSacctFindsAJobThatMissedItsDeadlineByItsState(t *testing.T) {
	s := newSite(t)
	s.says(10, strings.Fields("tutti submit -M ash -t 1s --hold --deadline +8s --wait")...)
	newShell(t).shows(s.says(0, "sacct", "-s", "DL", "-S", "now-1hour", "-E", "now+1hour"), "DEADLINE")
}

func TestAnArrayTakesNoExitCodeFromACancelledTask(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Minute, `[ $TUTTI_ARRAY_INDEX = 2 ] && echo $TUTTI_JOB_ID > second && sleep 60`)
	spec.Array = &tuttiv1.Array{Indices: "1-2", Throttle: 1}
	id := s.submit(spec).Id
	s.says(0, "scancel", s.read("second"))
	s.finish(s.submit(s.spec(4, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	if array := must(s.client.Wait(s.ctx, id))(t); array.ExitCode != 1 {
		t.Errorf("its exit code is %d", array.ExitCode)
	}
}

func TestAWaitForAStartCountsARunThatWasRequeued(t *testing.T) {
	s := newSite(t)
	id := s.running(s.spec(1, time.Minute, "sleep 60")).Summary.Id
	s.says(0, "scontrol", "requeuehold", fmt.Sprint(id))
	s.await(id, "the requeue", inState(tuttiv1.State_STATE_PENDING))
	s.says(0, "tutti", "wait", "--for", "start", "--timeout", "10s", fmt.Sprint(id))
}

func TestOutputIsFollowedThroughALongGrace(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Minute, "trap 'sleep 13; echo saved; exit' TERM; sleep 60 & echo > began; wait")
	spec.Grace = new(30.0)
	id := fmt.Sprint(s.running(spec).Summary.Id)
	s.read("began")
	s.says(0, "scancel", id)
	newShell(t).shows(s.says(0, "tutti", "output", "-f", id), "saved")
}

func TestOutputFromANodeWaitsForASlowReader(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Minute, "seq 500000")
	spec.Pieces[0].Script.Output = "log"
	cmd := s.apart(s.visitor("output", "--timeout", "5s", s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED).Summary.Id))
	out := must(cmd.StdoutPipe())(t)
	check(t, cmd.Start())
	time.Sleep(7 * time.Second)
	if got, err := must(io.ReadAll(out))(t), cmd.Wait(); err != nil || string(got) != s.read("log")+"\n" {
		t.Errorf("it gave %d bytes, and %v", len(got), err)
	}
}

func TestAJobAtAPartnerHasItsCPUsItsLongestLimitAndItsNamedVariables(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), openFacility(t, 4*time.Minute, "nodes_per_agent = 1")
	join(home, coast, time.Millisecond)
	coast.offer(home)
	run, spec := home.slurmShell(), home.across(coast, "sleep 60", "sleep 60")
	id, cluster := home.running(spec).Summary.Id, spec.Pieces[1].Cluster
	home.await(id, "its nodes", func(job *tuttiv1.Job) bool { return len(job.Summary.Nodes) == 2 && job.Summary.Nodes[1] != "" })
	cpus := fmt.Sprint("sacct -nP -o AllocCPUS -j ", id)
	during, _ := run(cpus)
	home.says(0, "scancel", fmt.Sprint(id))
	if after, _ := run(cpus); during != after || after == "" {
		t.Errorf("it had %q while it ran, and %q afterwards", during, after)
	}
	held := home.across(coast, "true", "true")
	held.Held = true
	home.sh.shows(home.says(1, "scontrol", "update", "TimeLimit=UNLIMITED", fmt.Sprint("JobId=", home.submit(held).Id)), "quota")
	if got, _ := run("DEPTH='4$0' srun -t1 -M " + cluster + " -D " + spec.Pieces[1].Script.Dir + " --export=ALL,DEPTH,PATH printenv DEPTH"); got != "4$0\n" {
		t.Errorf("the task had %q", got)
	}
}

func TestSacctCountsEachRunAtItsOwnCPUs(t *testing.T) {
	sh, s := newOperatedSite(t, strings.Replace(smallSite, "cpus = 4", "cpus = 64", 1))
	spec := s.spec(1, time.Hour, `sleep 2; [ $TUTTI_ATTEMPT -gt 1 ] || { echo $TUTTI_CLUSTER > first; sleep 600; }`)
	spec.Pieces[0].Or = []*tuttiv1.Piece{{Cluster: "birch", Nodes: 1}}
	id := s.submit(spec).Id
	sh.run(0, "drain", s.read("first")+"[1-4]")
	s.says(0, "scontrol", "requeue", fmt.Sprint(id))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	var whole, first, second int
	got, _ := s.slurmShell()("sacct -nP -o CPUTimeRAW && sacct -nPD -o CPUTimeRAW")
	if _, err := fmt.Sscan(got, &whole, &first, &second); err != nil || first == 0 || whole != first+second {
		t.Errorf("the job and its runs have %q", got)
	}
}
