package watchdog

import (
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// signal passes on some more signals, all at once.
func (r *rig) signal(sent *wire.Signals, more ...*tuttiv1.Signal) *wire.Signals {
	for _, signal := range more {
		sent = jobspec.WithSignal(sent, signal)
	}
	r.scripts.Signal(&wire.SignalShare{Share: r.order.Share, Signals: sent})
	return sent
}

func TestSignalsThatComeTogetherAreDeliveredOneByOne(t *testing.T) {
	if _, err := exec.LookPath("perl"); err != nil {
		t.Skip(err)
	}
	// It takes a signal only while it waits for one.
	r := newRig(t, `exec perl -MPOSIX -e 'open $got, ">", "got"; $SIG{$_} = sub { syswrite $got, "$_[0]\n" } for qw(USR1 USR2);
		sigprocmask(SIG_BLOCK, POSIX::SigSet->new(SIGUSR1, SIGUSR2)); system "echo $$ >pids"; sigsuspend(POSIX::SigSet->new) while 1'`)
	r.scripts.Start(r.order)
	r.pids(1)
	const count = 70
	var backlog []*tuttiv1.Signal
	for range count {
		backlog = append(backlog, toScript(syscall.SIGUSR1))
	}
	r.signal(nil, append(backlog, toScript(syscall.SIGUSR2))...)
	r.eventually("the last signal comes", func() bool { return strings.Contains(r.file("got"), "USR2") })
	if got := strings.Count(r.file("got"), "USR1"); got != count {
		t.Errorf("%d of %d signals came", got, count)
	}
}

func TestAThawLeavesStoppedWhatItsOwnerHadStopped(t *testing.T) {
	r := newRig(t, ticking)
	r.startFenced(8 * time.Second)
	toAll := func(number syscall.Signal) *tuttiv1.Signal {
		return &tuttiv1.Signal{Number: int32(number), Target: tuttiv1.Signal_TARGET_ALL}
	}
	pids, sent := r.pids(2), r.signal(nil, toAll(syscall.SIGSTOP))
	r.awaitFreeze()
	r.renew(time.Hour, 0)
	r.await(func(s *wire.ShareState) bool { return s.FrozenAt == 0 })
	r.eventually("it stays stopped", func() bool {
		before := r.ticks()
		time.Sleep(300 * time.Millisecond)
		// One that has just forked waits for its child.
		return r.ticks() == before && !slices.ContainsFunc(pids, func(pid int) bool { return !strings.ContainsAny(stateOf(pid), "TD") })
	})
	r.write("end", "")
	r.signal(sent, toAll(syscall.SIGCONT))
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
}
