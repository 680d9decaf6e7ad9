package batchjob

import (
	"context"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/watchdog"
)

// The steps that were asked for before a piece's stop get its SIGTERM. One that is begun in the grace gets none, though
// it may be running by the time that a guard looks. So a guard signals only those with a task that is surely older than the stop.
// One that was being launched has none, so the pilot also names the earlier steps, and each guard signals those as they appear.

// stepAndSrun matches a step's number, and that of its srun's process.
var stepAndSrun = regexp.MustCompile(`StepId=\d+\.(\d+) .* SrunHost:Pid=\S*:(\d+)`)

func (s *guardedScripts) terminateStepsBefore(stopped core.Time) {
	s.guards.terminateBefore(stopped)
	patience := max(slowAnswer, s.guards.grace)
	go func() {
		for _, match := range stepAndSrun.FindAllStringSubmatch(listSteps(s.ticket.Commands, patience), -1) {
			step, _ := strconv.ParseInt(match[1], 10, 64) // Both are digits.
			if srun, _ := strconv.Atoi(match[2]); watchdog.BeganBefore(srun, stopped) {
				s.post(func() { s.guards.order(earlierWord, step) })
			}
		}
	}()
}

// listSteps asks Slurm for the job's until it answers, or until a signal would be of no more use.
func listSteps(commands string, patience time.Duration) string {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for pause := guardNap; ; pause = min(2*pause, slowAnswer) {
		steps, err := query(ctx, commands, "scontrol", "--oneliner", "show", "step", os.Getenv("SLURM_JOB_ID"))
		if err == nil || ctx.Err() != nil {
			return string(steps)
		}
		time.Sleep(pause)
	}
}

// lateSteps is a guard's side of that. It says of each step whether it has had the latest SIGTERM.
type lateSteps map[int]bool

// signal sends one to the node's tasks of each step that had any at some time.
func (l lateSteps) signal(t *tasks, signal syscall.Signal, at core.Time) {
	reached, _ := t.signal(signal, func(_ int, pids []int) bool { // Only the lease depends on the guard.
		return at == core.Never || slices.ContainsFunc(pids, func(pid int) bool { return watchdog.BeganBefore(pid, at) })
	})
	if signal == syscall.SIGTERM {
		clear(l)
		maps.Copy(l, reached)
	}
}

func (l lateSteps) expect(step int) {
	if !l[step] && !isOwnStep(step) {
		l[step] = false
	}
}

func (l lateSteps) catchUp(t *tasks) {
	owed := map[int]bool{}
	for step, had := range l {
		if !had {
			owed[step] = true
		}
	}
	if len(owed) > 0 {
		reached, _ := t.signal(syscall.SIGTERM, func(step int, _ []int) bool { return owed[step] }) // As above.
		maps.Copy(l, reached)
	}
}
