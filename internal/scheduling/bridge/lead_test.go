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

func TestAPrologIsTimedThoughNoScanComesAsItEnds(t *testing.T) {
	f := atGate(t)
	f.slurm.state.Prologs, f.call.Ready, f.slurm.job(f.pilot).Start = 1, false, f.env.Time
	f.pass(3)
	f.slurm.away = true
	f.pass(5)
	f.call.Ready = true
	f.pass(1)
	f.slurm.away = false
	if f.pass(2); len(f.state.Prologs) == 0 {
		t.Error("the bridge has learnt nothing")
	}
}
