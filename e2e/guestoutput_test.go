package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

func TestOutputNamesTheGuestOfAHeldWorkflowThatItLeavesOut(t *testing.T) {
	t.Parallel()
	home, host := newFacility(t, "inland", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, host, time.Millisecond)
	host.offer(home)
	id := home.running(home.across(host, "sleep 60", "echo result; echo > written; sleep 60")).Summary.Id
	host.read("written")
	home.says(0, "scontrol", "requeuehold", fmt.Sprint(id))
	home.await(id, "the hold", inState(tuttiv1.State_STATE_WAITING))
	said := home.says(1, "tutti", "output", fmt.Sprint(id))
	home.sh.shows(said, "coast/petrel")
	t.Run("and cannot read it", func(t *testing.T) {
		var wrong error
		if !strings.Contains(said, "result") {
			wrong = errors.New("the guest's output is missing")
		}
		knownbug.Expect(t, "T29-10", wrong)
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
