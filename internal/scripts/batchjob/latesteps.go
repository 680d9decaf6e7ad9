package batchjob

import (
	"context"
	"os"
	"regexp"
	"strconv"
	"syscall"

	"tutti/internal/scripts/watchdog"
)

// A step that is being launched as its piece is stopped has no task yet to signal. So the pilot names the steps that
// were asked for before the stop, and each guard gives those their SIGTERM as they appear. One that is begun in the grace gets none.

// stepAndSrun matches a step's number, and that of its srun's process.
var stepAndSrun = regexp.MustCompile(`StepId=\d+\.(\d+) .* SrunHost:Pid=\S*:(\d+)`)

func (s *guardedScripts) nameEarlierSteps() {
	stopped := s.stopped
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), slowAnswer)
		defer cancel()
		steps, _ := query(ctx, s.ticket.Commands, "scontrol", "--oneliner", "show", "step", os.Getenv("SLURM_JOB_ID")) // Those that run have had it.
		for _, match := range stepAndSrun.FindAllStringSubmatch(string(steps), -1) {
			step, _ := strconv.ParseInt(match[1], 10, 64) // Both are digits.
			if srun, _ := strconv.Atoi(match[2]); watchdog.BeganBefore(srun, stopped) {
				s.post(func() { s.guards.order(earlierWord, step) })
			}
		}
	}()
}

// lateSteps is a guard's side of that. It says of each step whether it has had the latest SIGTERM.
type lateSteps map[int]bool

// signal sends one to all the node's tasks.
func (l lateSteps) signal(node string, signal syscall.Signal) {
	if signal == syscall.SIGTERM {
		clear(l)
	}
	_, _ = signalTasks(node, signal, func(step int) bool { // Only the lease depends on the guard.
		if signal == syscall.SIGTERM {
			l[step] = true
		}
		return true
	})
}

func (l lateSteps) expect(step int) {
	if !l[step] && !isOwnStep(step) {
		l[step] = false
	}
}

func (l lateSteps) catchUp(node string) {
	owed := map[int]bool{}
	for step, had := range l {
		if !had {
			owed[step] = true
		}
	}
	if len(owed) > 0 {
		_, _ = signalTasks(node, syscall.SIGTERM, func(step int) bool { // As above.
			if owed[step] {
				l[step] = true
			}
			return owed[step]
		})
	}
}

func isOwnStep(step int) bool { return strconv.Itoa(step) == os.Getenv("SLURM_STEP_ID") }
