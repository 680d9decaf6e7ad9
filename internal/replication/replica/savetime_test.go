package replica_test

import (
	"testing"
	"time"
)

func TestASlowSaveIsForgotten(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	setDelay := func(d time.Duration) {
		for _, m := range g.replicas() {
			m.diskDelay = d
		}
	}
	env := g.leader().env
	setDelay(time.Second)
	g.submit(1)
	if save := env.SaveTime(1); save < 2*time.Second {
		t.Errorf("just after a write of 1 s, a save is to take %s", save)
	}
	setDelay(time.Millisecond)
	if g.run(10 * time.Second); env.SaveTime(1) > 100*time.Millisecond {
		t.Errorf("10 s later, it is to take %s", env.SaveTime(1))
	}
}
