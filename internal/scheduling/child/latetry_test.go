package child

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

// The scheduler cannot tell a try that was held up on its way from one that was sent after the refusal.
func TestATryThatArrivesAfterItsRepeatWasRefusedMakesNoJob(t *testing.T) {
	r := rigOf(t, rigSite+"[policy]\nmax_jobs = 1\n")
	blocker, late := r.submit(spec("ann", 1, 60, 60)), keyedSpec()
	if repeat := r.sendSpec(keyedSpec()); repeat.err == nil {
		t.Fatalf("the repeat got %v", repeat)
	}
	call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: blocker})
	r.until(30)
	var wrong error
	if made := r.sendSpec(late); made.id != 0 {
		wrong = fmt.Errorf("it made job %d", made.id)
	}
	knownbug.Expect(t, "a refused submission can still make its job", wrong)
}
