package batchjob

import (
	"bufio"
	"cmp"
	"context"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/watchdog"
)

const (
	// mourners is how many guards, after the first node's, cancel a job that has lost that node.
	mourners = 3
	// lastVigil outlasts the outages that a workflow does. Leaving costs its node only a minute, if Slurm returns.
	lastVigil = 15 * time.Minute
	// lateBeat is the least silence for which Slurm is asked anything.
	lateBeat = beatPeriod + beatPeriod/2
	// A live bridge changes its pulse within stillTime, and a guard reads that each pulseGap.
	// It counts the gaps and not the time, of which a suspension may have taken any amount.
	stillTime = pilot.FirstVigil - lateBeat
	stillGaps = 5
	pulseGap  = stillTime / stillGaps
	// The bridge is rung ringGaps before a verdict. Its answer excuses a pulse that is on show only so often, since it may be cut off from Slurm.
	ringGaps, mostExcuses = 3, 4
)

// namePrefix matches the beginning of the names of all that one bridge makes.
var namePrefix = regexp.MustCompile(`^tutti-[0-9a-f]+-`)

// A vigil is a guard's watch on its pilot. Slurm may take many minutes to miss the first node, and the bridge may be down.
type vigil struct {
	// orders is nil once srun has closed it. The first node was alive for that.
	orders <-chan string
	// After a silence of timeout the guard empties its node, and after one of patience it cancels the job, if the bridge is down.
	// The first beat gives the timeout, and no silence counts before it.
	timeout, patience time.Duration
	// relent, unless it is nil, ends the watch on the bridge that this silence has begun.
	relent context.CancelFunc
	// heard is when the silence began, looked when it was last measured, and asked when Slurm was last asked.
	heard, looked, asked core.Time
	// lastWord is when the pilot was really last heard, and woke when the guard last went on after a stall.
	lastWord, woke core.Time
	// answer, unless it is nil, comes to hold what Slurm has last said of the job in this silence.
	answer *atomic.Pointer[standing]
	// alone is how long it has awaited its end with no word.
	alone time.Duration
}

func newVigil() *vigil {
	orders := make(chan string)
	go func() {
		defer close(orders)
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			orders <- lines.Text()
		}
	}()
	return &vigil{orders: orders, timeout: math.MaxInt64, patience: pilot.FirstVigil}
}

// hear takes what came from orders.
func (v *vigil) hear(line string, open bool) (word string, number int64) {
	word, text, _ := strings.Cut(line, " ")
	number, _ = strconv.ParseInt(text, 10, 64)
	v.lastWord = watchdog.Now()
	v.countFrom(v.lastWord)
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

// countFrom ends a silence.
func (v *vigil) countFrom(now core.Time) {
	if v.relent != nil {
		v.relent()
	}
	v.heard, v.relent, v.answer = now, nil, nil
}

// silence returns how long the pilot has said nothing. A guard that was suspended with it begins to count again.
func (v *vigil) silence() time.Duration {
	now := watchdog.Now()
	if v.orders == nil || now > v.looked.Add(quietTime) {
		v.woke = now
		v.countFrom(now)
	}
	v.looked = now
	return now.Sub(v.heard)
}

// timeLeft returns how long the guard goes on without a word of the pilot's. The bridge's fence counts from the last,
// so a stall begins no new timeout. It only leaves a pilot that was suspended too the time to be heard.
func (v *vigil) timeLeft() time.Duration {
	v.silence()
	return max(v.timeout-v.looked.Sub(v.lastWord), quietTime-v.looked.Sub(v.woke))
}

// enquire asks Slurm about a job whose pilot has long been silent, again and again, and returns the last answer if that has come.
func (v *vigil) enquire() standing {
	if v.timeout == math.MaxInt64 || v.silence() < pilot.FirstVigil {
		return standing{}
	}
	if v.answer == nil || v.looked >= v.asked.Add(sweepTime+pilot.FirstVigil) {
		answer := &atomic.Pointer[standing]{}
		answer.Store(&standing{})
		v.answer, v.asked = answer, v.looked
		go func() { answer.Store(new(standingOf(os.Getenv(commandsName)))) }()
	}
	return *v.answer.Load()
}

// awaitEnd returns once Slurm has signalled the guard, or the step's daemon, which would do that, has died.
// In case Slurm has gone for good, it also does once the pilot has said nothing for some time.
func (v *vigil) awaitEnd(ending <-chan os.Signal, daemon int) {
	for os.Getppid() == daemon && v.alone < lastVigil {
		v.mourn()
		select {
		case <-ending:
			return
		case line, open := <-v.orders:
			v.hear(line, open)
			v.alone = 0
		case <-time.After(guardNap):
			v.alone += guardNap
		}
	}
}

// mourn begins to watch the bridge, in time to cancel the job as its patience with the pilot runs out.
func (v *vigil) mourn() {
	place, _ := strconv.Atoi(os.Getenv("SLURM_NODEID"))
	left := min(v.patience, v.timeout) - v.silence()
	if v.relent == nil && v.timeout != math.MaxInt64 && left <= stillTime && v.silence() >= lateBeat && 0 < place && place <= mourners {
		silent, relent := context.WithCancel(context.Background())
		v.relent = relent
		go func() {
			if commands := os.Getenv(commandsName); awaitStillPulse(silent, commands) {
				cancelLostJob(commands)
			}
		}()
	}
}

// awaitStillPulse reports whether the bridge's pulse stood still before the pilot was heard again. A bridge that is up
// waits longer for a node that is only cut off. The pulse is compared only with itself, since the clocks may differ.
// Slurm may hide it, it may be late, and a plain account has none, so the bridge itself is asked too.
func awaitStillPulse(silent context.Context, commands string) bool {
	ticket := guardsTicket()
	name, keeper := namePrefix.FindString(ticket.Name)+"pulse", cmp.Or(ticket.Keeper, "root")
	answered, excuses := &atomic.Bool{}, 0
	for last, looks := "", 0; silent.Err() == nil; time.Sleep(pulseGap) {
		ctx, cancel := context.WithTimeout(silent, sweepTime)
		pulse, err := command(ctx, commands, "squeue", "--noheader", "--all", "--user="+keeper, "--name="+name, "--format=%k").Output()
		cancel()
		switch looks++; {
		case err != nil:
			looks = 0 // This node may be the one that is cut off, and no bridge can reach a controller that is away.
		case string(pulse) != last:
			last, looks, excuses = string(pulse), 1, 0
		case looks == stillGaps+1-ringGaps:
			ring := &atomic.Bool{}
			answered = ring
			go func() { ring.Store(callBridge(&wire.PilotCall{}) != nil) }()
		case looks > stillGaps && answered.Load() && (last == "" || excuses < mostExcuses):
			looks, excuses = 1, excuses+1
		case looks > stillGaps:
			return silent.Err() == nil
		}
	}
	return false
}

// cancelLostJob first marks the job, or the bridge would take the cancel for its owner's. It never gives up,
// since on a job that lived on, the mark would make its owner's cancel look like a lost node.
func cancelLostJob(commands string) {
	id := os.Getenv("SLURM_JOB_ID")
	for _, words := range [][]string{{"scontrol", "update", "JobId=" + id, "Comment=" + pilot.LostMark}, {"scancel", id}} {
		for pause := pulseGap; command(context.Background(), commands, words[0], words[1:]...).Run() != nil; pause = min(2*pause, time.Minute) {
			time.Sleep(pause)
		}
	}
}
