package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A slowMount is a sound machine whose rehearsals outlast a vetting's patience.
type slowMount struct {
	mount
	world *world
	host  *host
}

func (m *slowMount) Check(launch *wire.StartShare, done func(*wire.Checked)) {
	w := m.world
	w.timers.Set(&timers.Timer{}, w.now.Add(3*vettingPatience/2), func() { w.onHost(m.host, func() { m.mount.Check(launch, done) }) })
}

func TestAPieceThatRunsOnlyOnceStartsThoughEverySpareIsSlowToo(t *testing.T) {
	w := newWorld(t, newCluster(16, 1, 1))
	for _, h := range w.hosts {
		w.cut(h)
		h.agent = agent.New(h.env, w.cluster, h.number, &slowMount{world: w, host: h})
		w.connect(h)
	}
	w.pass(time.Second)
	task := scriptOf("ann")
	task.NoRequeue = true
	w.arm(task, 1)
	w.do(func(f *Fleet) { f.Go(job1, nil) })
	if w.pass(core.ArmAhead + core.StartWindow); w.status(job1).Outcome != wire.Outcome_OUTCOME_COMPLETED {
		t.Errorf("the run is %v", w.status(job1))
	}
}
