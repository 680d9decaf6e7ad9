package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestOutputReadsTheLastRunOfAHeldWorkflowAtAPartner(t *testing.T) {
	t.Parallel()
	home, host := newFacility(t, "inland", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, host, time.Millisecond)
	host.offer(home)
	id := home.running(home.across(host, "sleep 60", "echo result; echo > written; sleep 60")).Summary.Id
	host.read("written")
	home.await(id, "the guest's file", func(job *tuttiv1.Job) bool { return job.Runs[1].Output != "" })
	home.says(0, "scontrol", "requeuehold", fmt.Sprint(id))
	home.await(id, "the hold", inState(tuttiv1.State_STATE_WAITING))
	home.sh.shows(home.says(0, "tutti", "output", fmt.Sprint(id)), "result")
	must(home.client.Cancel(home.ctx, id))(t)
	home.finish(id, tuttiv1.State_STATE_CANCELLED)
	home.sh.shows(home.says(0, "tutti", "output", fmt.Sprint(id)), "result")
}

func TestOutputReadsTheLastRunOfAHeldJobOnItsNode(t *testing.T) {
	forJobAndWorkflow(t, func(t *testing.T, others []string) {
		s := newSite(t)
		spec := s.spec(1, time.Hour, append([]string{"echo from the job; echo > written; " + untilEnd}, others...)...)
		spec.Pieces[0].Script.Output = "log"
		id := s.running(spec).Summary.Id
		s.read("written")
		s.says(0, "scontrol", "requeuehold", fmt.Sprint(id))
		s.await(id, "its hold", func(job *tuttiv1.Job) bool { return job.Attempt-job.FalseStarts > 1 })
		s.wantFrom(s.apart(s.visitor("output", "--only-piece=0", id)), 0, "from the job")
	})
}

func TestOutputNamesTheFileOfAnEarlierRunThatThisMachineLacks(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Hour, "echo one; echo > first; "+untilEnd, "echo two; echo > second; "+untilEnd)
	spec.Pieces[0].Script.Output, spec.Pieces[1].Script.Output = "here", "there"
	id := s.submit(spec).Id
	s.read("first")
	s.read("second")
	s.says(0, "scontrol", "requeuehold", fmt.Sprint(id))
	s.await(id, "its hold", inState(tuttiv1.State_STATE_WAITING))
	check(t, os.Remove(filepath.Join(s.work, "there")))
	if said := s.says(1, "tutti", "output", fmt.Sprint(id)); !strings.Contains(said, "one") || !strings.Contains(said, "there is not on this machine") {
		t.Errorf("it said %q", said)
	}
}
