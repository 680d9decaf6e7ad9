package parent

import (
	"testing"

	"tutti/api/tuttiv1"
)

func TestAListingIsAnsweredWithinTwoSecondsThoughAForecastIsLate(t *testing.T) {
	r := waiting(t, spec("a", "b"))
	r.until(600)
	answer := r.call("ann", &tuttiv1.ListRequest{})
	r.estimate(a)
	r.until(601.9)
	if job := response[*tuttiv1.ListResponse](t, answer).Jobs[0]; job.State != tuttiv1.State_STATE_WAITING {
		t.Errorf("job = %v", job)
	}
}
