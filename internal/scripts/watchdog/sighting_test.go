package watchdog

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
)

// exitUnwatched starts the script, pauses its watchdog, lets it exit once the agent has seen it run for so long,
// and wakes the watchdog later. It returns when the agent saw the exit.
func (r *rig) exitUnwatched(after time.Duration, meanwhile func()) core.Time {
	r.scripts.Start(r.order)
	started := core.Time(r.await(func(s *wire.ShareState) bool { return s.Ran }).Started)
	f, watchdog := r.scripts.handles[r.order.Share].folder, r.watchdogPid()
	r.eventually("it has shown a sign of life", func() bool { return f.lastHeartbeat() != 0 })
	seenBy := r.scripts.handles[r.order.Share].vitals()
	r.send(syscall.SIGSTOP, watchdog)
	defer r.send(syscall.SIGCONT, watchdog)
	meanwhile()
	r.eventually("it has run for long enough", func() bool { return core.Time(seenBy.sighting().Opens) > started.Add(after) })
	r.write("end", "")
	r.eventually("the agent has seen the exit", func() bool { return seenBy.sighting().Closes != 0 })
	seen := Now()
	time.Sleep(watch.StalledFor)
	return seen
}

func TestAScriptThatOverrunsWhileItsWatchdogIsPausedHasTimedOut(t *testing.T) {
	const limit = 6 * time.Second
	r := newRig(t, awaitsEnd)
	r.order.Task.Limit = int64(limit)
	r.exitUnwatched(limit+time.Second, func() {})
	r.awaitEnd(wire.Outcome_OUTCOME_TIMEOUT)
}

func TestALongerLimitCountsThoughTheWatchdogWasPaused(t *testing.T) {
	const limit = 6 * time.Second
	r := newRig(t, awaitsEnd)
	r.order.Task.Limit = int64(limit)
	r.exitUnwatched(limit+time.Second, func() { r.scripts.Prolong(&wire.ProlongShare{Share: r.order.Share, Limit: int64(time.Hour)}) })
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
}

func TestAnExitUnderAPausedWatchdogIsNotDatedAtTheWaking(t *testing.T) {
	r := newRig(t, awaitsEnd)
	seen := r.exitUnwatched(time.Second, func() {})
	if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); end.Stopped < end.Started+int64(time.Second) || end.Ended < end.Stopped || end.Ended > int64(seen) {
		t.Errorf("it had exited by %d, and ended as %v", seen, end)
	}
}

const unseenLimit = 10 * time.Second

func TestAnOverrunIsToldFromATimelyExitThoughNothingWatchedEither(t *testing.T) {
	for runs, want := range map[time.Duration]wire.Outcome{0: wire.Outcome_OUTCOME_COMPLETED, unseenLimit + time.Second: wire.Outcome_OUTCOME_TIMEOUT} {
		t.Run(want.String(), func(t *testing.T) {
			r := newRig(t, "echo $$ >pids; "+awaitsEnd)
			r.exitUnseen(runs)
			r.awaitEnd(want)
		})
	}
}

func TestKnownAnUnseenOverrunPastTheFenceCompletes(t *testing.T) {
	r := newRig(t, "echo $$ >pids; "+awaitsEnd)
	r.order.Fence = int64(Now().Add(unseenLimit))
	r.exitUnseen(unseenLimit + time.Second)
	var wrong error
	if end := r.await(func(s *wire.ShareState) bool { return s.Phase == wire.ShareState_PHASE_ENDED }); end.Outcome == wire.Outcome_OUTCOME_COMPLETED {
		wrong = errors.New("it ran past its limit, and has completed")
	}
	knownbug.Expect(t, "E24", wrong)
}

// exitUnseen has a script run for so long, while its agent and its watchdog are away until after its limit.
func (r *rig) exitUnseen(runs time.Duration) {
	r.order.Task.Limit = int64(unseenLimit)
	r.scripts.Start(r.order)
	started := core.Time(r.await(func(s *wire.ShareState) bool { return s.Ran }).Started)
	f, watchdog, script, heard := r.scripts.handles[r.order.Share].folder, r.watchdogPid(), r.pids(1)[0], Now()
	r.eventually("it has settled down", func() bool { return f.lastHeartbeat() > heard.Add(longestNap) })
	r.scripts.Close()
	r.send(syscall.SIGSTOP, watchdog)
	time.Sleep(started.Add(runs).Sub(Now()))
	r.write("end", "")
	r.eventually("the script has exited", func() bool { return !r.alive(script) })
	time.Sleep(started.Add(unseenLimit + time.Second).Sub(Now()))
	r.send(syscall.SIGCONT, watchdog)
	r.open()
}
