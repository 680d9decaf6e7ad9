package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// stubbornInGrace notes the start of its first attempt's grace, and ends that only for USR1.
const stubbornInGrace = `[ $TUTTI_ATTEMPT${TUTTI_RESTARTS:-} = 1 ] || exit 0
	trap 'echo > told$TUTTI_PIECE' TERM; trap 'echo > got$TUTTI_PIECE; exit 1' USR1; echo > up$TUTTI_PIECE
	while :; do sleep 0.1; done`

// signalInGrace stops a job by a command, and has a signal then reach the scripts of some pieces.
func (s *site) signalInGrace(spec *tuttiv1.JobSpec, stop string, pieces ...string) {
	spec.Grace = new(100.0)
	id := s.submit(spec).Id
	await := func(name string) {
		for _, piece := range pieces {
			s.read(name + piece)
		}
	}
	await("up")
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.typed(fmt.Sprintf(stop, id))
	await("told")
	if strings.Contains(stop, "requeue") {
		s.wantTyped(fmt.Sprint("tutti restart-piece ", id, "+0"), "cannot have a piece restarted")
	}
	s.wantTyped(fmt.Sprint("tutti signal USR1 ", id), "sent")
	await("got")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestASignalReachesAScriptInItsGrace(t *testing.T) {
	t.Parallel()
	for _, stop := range []string{"tutti requeue %d", "tutti restart-piece %d+0"} {
		for kind, scripts := range map[string][]string{"job": {stubbornInGrace}, "workflow": {stubbornInGrace, "true"}} {
			t.Run(kind+" "+strings.Fields(stop)[1], func(t *testing.T) {
				s := newSite(t)
				s.signalInGrace(s.spec(1, time.Hour, scripts...), stop, "0")
			})
		}
	}
}

// withLastStart gives a job a deadline for which it must start soon, and returns by when.
func withLastStart(spec *tuttiv1.JobSpec) time.Time {
	last := time.Now().Add(20 * time.Second)
	spec.Deadline = float64(last.Unix()) + spec.Limit
	return last
}

func TestARequeueIsRefusedIfTheDeadlineAllowsNoOtherRun(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Hour, "until [ -e end ]; do sleep 0.1; done")
	last := withLastStart(spec)
	id := s.submit(spec).Id
	s.nodesNow(id)
	time.Sleep(time.Until(last.Add(time.Second)))
	s.wantTyped(fmt.Sprint("tutti requeue ", id), "no time left for another run")
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestAJobThatMayHaveCompletedUnheardIsNotFailedForItsDeadline(t *testing.T) {
	t.Parallel()
	for code, want := range []tuttiv1.State{tuttiv1.State_STATE_COMPLETED, tuttiv1.State_STATE_FAILED} {
		for pieces := range 2 {
			t.Run(fmt.Sprint(want, " ", pieces+1), func(t *testing.T) {
				s := newSiteFrom(t, machines("5s"))
				// Without its working folder, it can leave no receipt.
				script := "rmdir $PWD; cd " + s.work + "\n" + signs + "until [ -e end ]; do sleep 0.1; done; " + []string{"true", "kill -KILL $PPID; sleep 600"}[code]
				spec := s.spec(1, 25*time.Second, []string{script, "true"}[:pieces+1]...)
				spec.Pieces[0].Script.Dir, spec.Pieces[0].Script.Output = t.TempDir(), "/dev/null"
				withLastStart(spec)
				id := s.submit(spec).Id
				machine := s.machineOf(0)
				s.nodesNow(id)
				resume := must(s.Pause(machine.agent))(t)
				s.touch("end")
				s.awaitHold(id, tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES)
				check(t, resume())
				if job := s.finish(id, want); code != 0 && !strings.HasPrefix(job.Summary.Reason, jobspec.MissedDeadline) {
					t.Errorf("job = %v", job)
				}
			})
		}
	}
}

func TestMoreTimeCutsNoLongerLimitOfAnAlternative(t *testing.T) {
	s := newSite(t)
	spec := s.spec(4, time.Hour, "echo $((SLURM_JOB_END_TIME - SLURM_JOB_START_TIME)) > limit.$TUTTI_CLUSTER; exec sleep 600")
	spec.Pieces[0].Limit, spec.Pieces[0].Or = 600, []*tuttiv1.Piece{{Cluster: "birch", Nodes: 1, Limit: 3600}}
	id := s.submit(spec).Id
	s.read("limit.ash")
	s.nodesNow(id)
	must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: id, Limit: new(900.0)}))(t)
	s.wantTyped(fmt.Sprint("tutti drain ash1 --reason broken && tutti requeue ", id), "will run again")
	if limit := s.read("limit.birch"); limit != "3600" {
		t.Fatalf("its alternative has %s s", limit)
	}
	s.nodesNow(id)
	s.wantTyped(fmt.Sprint("rm limit.ash && tutti resume ash1 && tutti drain birch[1-4] --reason broken && tutti requeue ", id), "will run again")
	if limit := s.read("limit.ash"); limit != "900" {
		t.Errorf("its first choice has %s s", limit)
	}
	s.kill(parent, trace.Leader)
	if job := s.await(id, "a new leader", inState(tuttiv1.State_STATE_RUNNING)); job.Asked[0].Or[0].Limit != 3600 {
		t.Errorf("it now asks for %v", job.Asked)
	}
}
