package watchdog

import (
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

// pauseWatchdogOverItsFence starts the script, and returns once its fence has passed. Meanwhile comes before that.
func (r *rig) pauseWatchdogOverItsFence(meanwhile func()) (watchdog int) {
	r.order.Fence = int64(Now().Add(5 * time.Second))
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	fence := Now().Add(6 * time.Second)
	r.scripts.Renew(&wire.Renewal{Share: r.order.Share, Fence: int64(fence)})
	before := r.ticks()
	r.eventually("it runs", func() bool { return r.ticks() > before })
	watchdog = r.watchdogPid()
	r.send(syscall.SIGSTOP, watchdog)
	r.Cleanup(func() { _ = syscall.Kill(watchdog, syscall.SIGCONT) })
	meanwhile()
	time.Sleep(fence.Sub(Now()))
	return watchdog
}

func TestAnAgentFreezesAScriptWhoseWatchdogIsPausedAtTheFence(t *testing.T) {
	t.Run("by signals", func(t *testing.T) { newRig(t, ticking).wantFrozenByAgent("") })
	t.Run("in a control group", func(t *testing.T) { newRig(t, ticking).wantFrozenByAgent(ownCgroup(t)) })
}

func (r *rig) wantFrozenByAgent(above cgroup) {
	r.scripts.takeCgroup(above)
	watchdog := r.pauseWatchdogOverItsFence(func() {})
	r.eventually("it stands still", func() bool {
		before := r.ticks()
		time.Sleep(time.Second)
		return r.ticks() == before
	})
	frozen := r.ticks()
	r.scripts.Renew(&wire.Renewal{Share: r.order.Share, Fence: int64(Now().Add(time.Hour)), Overtime: int64(time.Hour)})
	r.send(syscall.SIGCONT, watchdog)
	r.eventually("it goes on", func() bool { return r.ticks() > frozen })
}
