package parent

import (
	"testing"

	"tutti/api/tuttiv1"
)

func TestTheExitOfAPieceThatWasToldToStopIsNotRetried(t *testing.T) {
	t.Parallel()
	r := scriptsGoing(t, false)
	r.live[r.job().Summary.Id].spec.RetryOn = []int32{143}
	first, partner := stopped(a, failed, 110, 0), released(stopped(b, failed, 110.01, 0))
	first.Pieces[0].ExitCode, partner.Pieces[0].ExitCode = 1, 143
	r.until(112)
	r.report(a, first)
	r.report(b, partner)
	if got := r.job().Summary; got.State != tuttiv1.State_STATE_FAILED {
		t.Errorf("it is %v", got)
	}
}
