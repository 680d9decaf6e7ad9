package batchjob

import (
	"bufio"
	"context"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/watchdog"
)

// mourners is how many guards, after the first node's, cancel a job that has lost that node.
const mourners = 3

// A vigil is a guard's watch on its pilot. Slurm may take many minutes to miss the first node, and the bridge may be down.
type vigil struct {
	// orders is nil once srun has closed it. The first node was alive for that.
	orders <-chan string
	// timeout is the silence after which the pilot counts as lost.
	timeout time.Duration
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
	return &vigil{orders: orders, timeout: math.MaxInt64}
}

// hear takes what came from orders.
func (v *vigil) hear(line string, open bool) (word string, number int64) {
	word, text, _ := strings.Cut(line, " ")
	number, _ = strconv.ParseInt(text, 10, 64)
	v.heard = watchdog.Now()
	if !open {
		v.orders = nil
	} else if word == beatWord {
		v.timeout = time.Duration(number)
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
	place, _ := strconv.Atoi(os.Getenv("SLURM_NODEID"))
	for os.Getppid() == daemon {
		if v.silence() >= v.timeout && 0 < place && place <= mourners {
			_ = cancelLostJob() // The next round tries again.
			v.heard, v.timeout = watchdog.Now(), quietTime
		}
		select {
		case <-ending:
			return
		case line, open := <-v.orders:
			v.hear(line, open)
		case <-time.After(guardNap):
		}
	}
}

// cancelLostJob first marks the job, or the bridge would take the cancel for its owner's.
func cancelLostJob() error {
	commands, id := os.Getenv(commandsName), os.Getenv("SLURM_JOB_ID")
	if err := command(context.Background(), commands, "scontrol", "update", "JobId="+id, "Comment="+pilot.LostMark).Run(); err != nil {
		return err
	}
	return command(context.Background(), commands, "scancel", id).Run()
}
