package batchjob

import (
	"context"
	"fmt"
	"os"
	"os/signal"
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
	var mark core.Time
	v, late, naps := newVigil(), lateSteps{}, time.Tick(guardNap)
	deadline, graceEnds, grace := core.Never, core.Never, core.KillGrace
	heed := func() {
		graceEnds = min(graceEnds, watchdog.Now().Add(grace))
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
				late.signal(node, syscall.Signal(number))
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

func emptyNode(node string) error {
	for ; ; time.Sleep(guardNap / 10) {
		if found, err := signalTasks(node, syscall.SIGKILL, func(int) bool { return true }); !found {
			return err
		}
	}
}

// signalTasks signals the processes of some of the job's numbered steps, never this one, and reports whether there were any.
func signalTasks(node string, signal syscall.Signal, picks func(step int) bool) (found bool, err error) {
	// It asks only the node's own step daemons. It also fails if one of those has just ended.
	output, err := query(context.Background(), os.Getenv(commandsName), "scontrol", "listpids", os.Getenv("SLURM_JOB_ID"), node)
	if len(output) == 0 {
		return false, fmt.Errorf("scontrol listpids: %w", err)
	}
	for line := range strings.Lines(string(output)) {
		var pid, job, step int
		if _, err := fmt.Sscan(line, &pid, &job, &step); err == nil && pid > 1 && !isOwnStep(step) && picks(step) {
			found = syscall.Kill(pid, signal) == nil || found
		}
	}
	return found, nil
}
