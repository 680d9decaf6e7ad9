package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAGuestIsStoppingOnlyInItsGrace(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 0)
	coast.offer(home)
	atItsHost := func(id uint64, what string, is func(*tuttiv1.Summary) bool) {
		job := home.await(id, "its start", func(job *tuttiv1.Job) bool { return job.Summary.State == tuttiv1.State_STATE_RUNNING })
		coast.await(job.Runs[0].HostJob, what, func(guest *tuttiv1.Job) bool {
			return guest.Summary.State == tuttiv1.State_STATE_RUNNING && is(guest.Summary)
		})
	}
	const head = "limit = \"10m\"\ngrace = \"2m\"\n"
	saving := home.submitFrom(head + stagedPiece("coast/petrel", coast.work, "", "", "trap '' TERM; echo > began; "+untilEnd))
	coast.read("began")
	atItsHost(saving, "its limit", func(s *tuttiv1.Summary) bool { return s.Stops == s.Start+600 })
	home.run(0, "requeue", "--hold", fmt.Sprint(saving))
	atItsHost(saving, "its grace", func(s *tuttiv1.Summary) bool { return s.Stops == s.Start && strings.HasPrefix(s.Reason, "stopping") })
	check(t, os.WriteFile(coast.work+"/end", nil, 0o644))

	done := home.submitFrom(head + stagedPiece("coast/petrel", coast.work, "", "", "true") + stagedPiece("ash", home.work, "", "", untilEnd))
	atItsHost(done, "its end", func(s *tuttiv1.Summary) bool { return s.Stops == 0 && strings.Contains(s.Reason, "have ended") })
}
