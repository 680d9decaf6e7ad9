package watchdog

import (
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// endLogins follows the end of a share whose watchdog began at a time, in clock ticks. It stops what the job's
// other nodes have started here by ssh. A machine that has slices, or is reached on loopback, may have more of the job.
func endLogins(order *wire.StartShare, since uint64, inGrace func() bool) {
	if !standsBy(order) && !watch.HasOtherShares(order) || order.Setting.GetSlices() != nil || order.Setting.GetBatchEnv() != nil || step.AddressFor(order.Setting.GetHost()) != "" {
		return
	}
	owner, err := findOwner(order.Task.GetUser())
	if err != nil {
		return
	}
	known := map[identity]bool{}
	logins := sweep{signal: syscall.SIGTERM, member: func(p stat) bool {
		if p.start < since {
			return false
		}
		if userOf(p.pid) == owner.Uid && isLoginOf(order, p.pid) {
			known[p.identity()] = true
		}
		return isOrBelowOneOf(p, known)
	}}
	for logins.run(); logins.found && inGrace(); logins.run() {
		logins.signal = 0
		time.Sleep(longestNap)
	}
	for logins.found && !logins.kill() {
		time.Sleep(killRetry)
	}
}

// inGrace is not for the watchdog's own goroutine.
func (w *watchdog) inGrace() bool {
	answer := make(chan bool, 1)
	w.events <- func() { answer <- w.rules.InGrace() }
	return <-answer
}

func isLoginOf(order *wire.StartShare, pid int) bool {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	env, _ := p.Environ() // One that cannot be read has no mark.
	return slices.Contains(env, jobenv.LoginMark(order)) && jobenv.Value(env, step.MarkName) == ""
}
