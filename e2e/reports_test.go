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
