package lobby

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/timers"
)

// A busyHost has only live jobs, and counts how often it is asked of each.
type busyHost struct {
	Host
	looks map[uint64]int
}

func (h busyHost) Live(id uint64) (Job, bool) {
	h.looks[id]++
	return Job{State: tuttiv1.State_STATE_RUNNING}, true
}

func TestWatchesAreRecheckedInSlicesAndAgainAfterNews(t *testing.T) {
	const watches = 5 * jobsPerBatch
	env, host := coretest.NewEnv(1), busyHost{looks: map[uint64]int{}}
	l := &Lobby{env: env, timers: &timers.Queue{}, host: host, watches: map[uint64]*watch{}}
	for i := range uint64(watches) {
		l.watches[core.JobID(core.ParentGroup, i+1)] = &watch{}
	}
	l.Recheck()
	l.Recheck()
	if len(host.looks) > jobsPerBatch {
		t.Errorf("one batch looked at %d jobs", len(host.looks))
	}
	for l.timers.Next() != core.Never {
		env.Time = l.timers.Next()
		l.timers.Run(env.Time)
	}
	for id := range l.watches {
		if host.looks[id] != 2 {
			t.Fatalf("job %d was looked at %d times", id, host.looks[id])
		}
	}
}
