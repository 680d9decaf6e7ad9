package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A mark says when something happened, by its machine's clock.
type mark struct {
	What, Host string
	At         float64
	// T is the agreed start. Above has when the processes above this one began, from its parent up, to the kernel's tick.
	T     float64   `json:",omitempty"`
	Above []float64 `json:",omitempty"`
	// Ahead says of a submission that it names a time to begin.
	Ahead bool `json:",omitempty"`
}

func printMark(args []string) error {
	m := mark{What: args[0], At: now(), Ahead: slices.ContainsFunc(args, func(word string) bool { return strings.Contains(word, "--begin") })}
	var sinceBoot unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot); err != nil {
		return err
	}
	const ticksPerSecond = 100
	boot := m.At - float64(sinceBoot.Nano())/1e9
	m.Host, _ = os.Hostname()
	m.T, _ = strconv.ParseFloat(os.Getenv("TUTTI_START"), 64) // Outside a job there is none.
	for pid := os.Getppid(); m.What == "rank" && pid > 1; {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return err
		}
		stat, err := process.Stat()
		if err != nil {
			return err
		}
		m.Above, pid = append(m.Above, boot+(float64(stat.Starttime)+0.5)/ticksPerSecond), stat.PPID
	}
	return json.NewEncoder(os.Stdout).Encode(m)
}

func run(args []string) error {
	if len(args) < 4 {
		return errors.New("name sbatch, tutti, the number of runs, and the pieces")
	}
	sbatch, tutti, pieces := args[0], args[1], args[3:]
	runs, err := strconv.Atoi(args[2])
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	script := fmt.Sprintf("#!/bin/sh\n#SBATCH --time=10 --chdir=/tmp %s\n%[2]s mark script\nsrun --het-group=0-%[3]d %[2]s mark rank\n%[2]s mark over\n",
		strings.Join(pieces, "\n#SBATCH hetjob\n#SBATCH "), self, len(pieces)-1)
	for range runs {
		submit := exec.Command(sbatch, "--parsable", "--wait")
		submit.Stdin, submit.Stderr = strings.NewReader(script), os.Stderr
		if err := printMark(append([]string{"submitted"}, pieces...)); err != nil {
			return err
		}
		said, err := submit.Output()
		if err = errors.Join(err, printMark([]string{"completed"})); err != nil {
			return err
		}
		id, _, _ := strings.Cut(strings.TrimSpace(string(said)), ";")
		output := exec.Command(tutti, "output", id)
		output.Stdout, output.Stderr = os.Stdout, os.Stderr
		if err := output.Run(); err != nil {
			return err
		}
		time.Sleep(3 * time.Second)
	}
	return nil
}
