package e2e

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestEndingAPartnershipWaitsOutAGuestsGrace(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 0)
	coast.offer(home)
	spec := home.across(coast, "sleep 600", "trap 'sleep 15; echo yes > saved; exit' TERM; sleep 600 & wait")
	spec.Limit, spec.Grace = 600, new(60.0)
	id := home.submit(spec).Id
	home.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	home.run(0, "submit", "--limit", "1m", "--chdir", home.work, "--after", fmt.Sprint("afterany:", id), "--command", "echo saved: $(cat "+coast.work+"/saved) > found")
	time.Sleep(10 * time.Second) // The lease comes to cover the grace.
	home.run(0, "partner", "end", "coast")
	home.sh.shows(home.read("found"), "^saved: yes$")
	coast.eventually("the guest to end", func() bool { return len(coast.guests()) == 0 })
}
