package e2e

import (
	"errors"
	"fmt"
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
