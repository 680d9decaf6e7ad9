package batchjob

import (
	"bufio"
	"context"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/watchdog"
)

// mourners is how many guards, after the first node's, cancel a job that has lost that node.
const mourners = 3

// freshPulse is less than the pulse of a live bridge ever has left, and more than that of one which died a first vigil ago.
const freshPulse = 12 * time.Second

// namePrefix matches the beginning of the names of all that one bridge makes.
var namePrefix = regexp.MustCompile(`^tutti-[0-9a-f]+-`)

// A vigil is a guard's watch on its pilot. Slurm may take many minutes to miss the first node, and the bridge may be down.
type vigil struct {
	// orders is nil once srun has closed it. The first node was alive for that.
	orders <-chan string
	// After a silence of timeout the guard empties its node, and after one of patience it tries to cancel the job.
	timeout, patience time.Duration
	// retry is how long the silence must be for another try. A guard that is itself cut off must not end the job as it returns.
	retry time.Duration
	// leftToBridge is set by a try that found the bridge up.
	leftToBridge atomic.Bool
	// heard is when the silence began, and looked when it was last measured.
	heard, looked core.Time
}

func newVigil() *vigil {
	orders := make(chan string)
	go func() {
		defer close(orders)
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			orders <- lines.Text()
		}
	}()
	return &vigil{orders: orders, timeout: math.MaxInt64, patience: pilot.FirstVigil, retry: math.MaxInt64}
}

// hear takes what came from orders.
func (v *vigil) hear(line string, open bool) (word string, number int64) {
	word, text, _ := strings.Cut(line, " ")
	number, _ = strconv.ParseInt(text, 10, 64)
	v.heard, v.retry = watchdog.Now(), 0
	switch {
	case !open:
		v.orders = nil
	case word == beatWord:
		v.timeout = time.Duration(number)
	case word == steadyWord:
		v.patience = math.MaxInt64
	}
	return word, number
}

// silence returns how long the pilot has said nothing. A guard that was suspended with it begins to count again.
func (v *vigil) silence() time.Duration {
	now := watchdog.Now()
	if v.orders == nil || now > v.looked.Add(quietTime) {
		v.heard = now
	}
	v.looked = now
	return now.Sub(v.heard)
}

// awaitEnd returns once Slurm has signalled the guard, or the step's daemon, which would do that, has died.
func (v *vigil) awaitEnd(ending <-chan os.Signal, daemon int) {
	for os.Getppid() == daemon {
		v.mourn()
		select {
		case <-ending:
			return
		case line, open := <-v.orders:
			v.hear(line, open)
		case <-time.After(guardNap):
		}
	}
}

// mourn tries to cancel the job, if its pilot has been silent for long enough.
func (v *vigil) mourn() {
	place, _ := strconv.Atoi(os.Getenv("SLURM_NODEID"))
	if v.leftToBridge.Swap(false) {
		v.retry = v.silence() + beatPeriod
	}
	if silence := v.silence(); silence >= max(min(v.patience, v.timeout), v.retry) && 0 < place && place <= mourners {
		v.retry = silence + min(v.timeout, time.Hour)
		go v.cancelLostJob()
	}
}

// bridgeIsUp reports whether the pulse of the job's bridge has been put off lately.
func bridgeIsUp(ctx context.Context, commands string) bool {
	prefix := namePrefix.FindString(os.Getenv("SLURM_JOB_RESERVATION"))
	output, _ := command(ctx, commands, "squeue", "--noheader", "--all", "--user=root", "--name="+prefix+"pulse", "--format=%k").Output()
	until, _ := strconv.ParseInt(strings.TrimSpace(string(output)), 10, 64) // With no pulse in sight, it is long past.
	return time.Until(time.Unix(until, 0)) > freshPulse
}

// cancelLostJob leaves the job to a bridge that is up, which waits longer for a node that is only cut off.
// Otherwise it first marks the job, or the bridge would take the cancel for its owner's.
func (v *vigil) cancelLostJob() {
	ctx, cancel := context.WithTimeout(context.Background(), sweepTime)
	defer cancel()
	commands, id := os.Getenv(commandsName), os.Getenv("SLURM_JOB_ID")
	if bridgeIsUp(ctx, commands) {
		v.leftToBridge.Store(true)
	} else if command(ctx, commands, "scontrol", "update", "JobId="+id, "Comment="+pilot.LostMark).Run() == nil {
		_ = command(context.Background(), commands, "scancel", id).Run() // If the silence lasts, there is another try.
	}
}
