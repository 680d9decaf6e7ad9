package batchjob

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/watchdog"
)

// guardNap bounds each wait, because Go's timers stop while the machine is suspended.
const guardNap = 250 * time.Millisecond

// guard kills the job's tasks on its node when it is told to, when its deadline passes, and
// when the pilot is gone. Slurm does none of that while its controller is down, and takes
// KillWait over it otherwise.
func guard(dir string) error {
	node, daemon := ownNode(), os.Getppid()
	ending := make(chan os.Signal, 1)
	signal.Notify(ending, syscall.SIGTERM)
	signal.Ignore(syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGPIPE)
	voice := newVoice(node)
	defer voice.close()
	voice.say(hereWord, 0)
	var mark, toldUntil core.Time
	v, late, naps := newVigil(), lateSteps{}, time.Tick(guardNap)
	deadline, graceEnds, grace := core.Never, core.Never, core.KillGrace
	heed := func() {
		toldUntil, v.answer = watchdog.Now().Add(grace), nil
		graceEnds = min(graceEnds, toldUntil)
		voice.say(toldWord, 0)
	}
	for watchdog.Now() < min(deadline, graceEnds) {
		v.mourn()
		if v.silence() >= v.timeout {
			voice.say(aloneWord, int64(watchdog.Now()-mark))
			break
		}
		select {
		case <-naps:
			late.catchUp(node)
			switch job := v.enquire(); {
			case job.ended && graceEnds != core.Never && isEmpty(node):
				graceEnds = 0 // No pilot will have it stay, and Slurm frees the node only well after the guard has gone.
			case job.ended && job.nodeDown && (graceEnds == core.Never || !job.awaitedHere):
				deadline = 0 // Slurm cannot reach this node, or has let it go, and the workflow is about to run again.
			}
		case <-ending:
			heed()
		case line, open := <-v.orders:
			switch word, number := v.hear(line, open); {
			case !open && os.Getenv("SLURM_NODEID") == "0":
				// The pilot may have died with the shell that would clean up after it.
				if pilotIsGone(dir) {
					_ = clean(dir) // The tasks must go all the same.
				}
				deadline = 0
			case !open || word == sweepWord:
				deadline = 0
			case word == signalWord:
				late.signal(node, syscall.Signal(number), core.Never)
			case word == stopWord, word == overdueWord && toldUntil < mark+core.Time(number) && len(ending) == 0:
				late.signal(node, syscall.SIGTERM, mark+core.Time(number))
			case word == earlierWord:
				late.expect(int(number))
			case word == graceWord:
				grace = time.Duration(number)
			case word == stayWord:
				graceEnds = core.Never
			case word == markWord:
				mark = watchdog.Now()
				voice.say(word, number)
			case word == untilWord && watchdog.Now() < deadline:
				deadline = mark + core.Time(number)
				voice.say(word, number)
			}
		}
	}
	if deadline != 0 {
		v.patience = quietTime // A pilot that lives would have put the deadline off, or called for the sweep.
	}
	if err := emptyNode(node); err != nil {
		return err
	}
	// The signal that ended the tasks, and so the script, may have come with the order to sweep.
	if len(ending) > 0 {
		heed()
	}
	voice.say(sweepWord, 0)
	// It stays until Slurm ends the job. A controller or a slurmd that is away then finds the step
	// when it is back, and ends it at once. With no step to find, Slurm keeps the node for a minute more.
	if graceEnds == core.Never {
		v.awaitEnd(ending, daemon)
	}
	return nil
}

func isEmpty(node string) bool {
	steps, err := listTasks(node)
	return err == nil && len(steps) == 0
}

func emptyNode(node string) error {
	for ; ; time.Sleep(guardNap / 10) {
		if reached, err := signalTasks(node, syscall.SIGKILL, func(int, []int) bool { return true }); len(reached) == 0 {
			return err
		}
	}
}

// signalTasks signals the processes of some of the job's steps, and returns the steps that it has reached.
// Parents go first, or a shell would take the death of its command for a reason to run the next.
func signalTasks(node string, signal syscall.Signal, picks func(step int, pids []int) bool) (reached map[int]bool, err error) {
	steps, err := listTasks(node)
	maps.DeleteFunc(steps, func(step int, pids []int) bool { return !picks(step, pids) })
	reached = map[int]bool{}
	for step, pids := range steps {
		pids = watchdog.OldestFirst(pids)
		var spared []int
		if signal == syscall.SIGTERM {
			spared = watchdog.SrunsAmong(pids) // Each would kill its tasks, which have their own from the guards.
		}
		for _, pid := range pids {
			if slices.Contains(spared, pid) || syscall.Kill(pid, signal) == nil {
				reached[step] = true
			}
		}
	}
	return reached, err
}

// listTasks returns the processes of the job's numbered steps, never this one's. Under proctrack/linuxproc, Slurm lists
// the whole machine for a step that is being launched. Such a list has the guard itself in it, and counts as empty.
func listTasks(node string) (map[int][]int, error) {
	// It asks only the node's own step daemons. It also fails if one of those has just ended.
	output, err := query(context.Background(), os.Getenv(commandsName), "scontrol", "listpids", os.Getenv("SLURM_JOB_ID"), node)
	if len(output) == 0 {
		return nil, fmt.Errorf("scontrol listpids: %w", err)
	}
	steps := map[int][]int{}
	for line := range strings.Lines(string(output)) {
		var pid, job, step int
		if _, err := fmt.Sscan(line, &pid, &job, &step); err == nil && pid > 1 && !isOwnStep(step) {
			steps[step] = append(steps[step], pid)
		}
	}
	maps.DeleteFunc(steps, func(_ int, pids []int) bool { return slices.Contains(pids, os.Getpid()) })
	return steps, nil
}
