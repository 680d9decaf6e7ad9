package bridge

import (
	"testing"
	"time"

	"tutti/internal/scheduling/leads"
)

func TestTheTimeThatAJobRunsPastItsLimitIsNoEpilog(t *testing.T) {
	r := newRig(t, running(1, -3000, 0))
	r.slurm.state.Epilog = true
	r.until(15)
	r.slurm.state.Jobs = nil
	r.until(30)
	if took := leads.Longest(r.state.Epilogs["1 CPU"]); took == 0 || took > idlePeriod+time.Second {
		t.Errorf("its epilog is taken to have lasted %v", took)
	}
}
