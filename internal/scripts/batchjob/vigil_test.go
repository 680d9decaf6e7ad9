package batchjob

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tutti/internal/scheduling/pilot"
)

func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] == guardWord {
		fmt.Println(guard(""))
		return
	}
	m.Run()
}

// A wake is a guard on a second node, whose pilot falls silent at its gate.
type wake struct {
	// commands has the scripts that stand in for Slurm's. Once a job is marked or cancelled, they make the file "ended".
	commands map[string]string
	// returns is when the pilot is heard again, if it is.
	returns time.Duration
	// suspended has the guard stopped just after its pilot, and resumed just before it.
	suspended, ended bool
}

func (w wake) play(dir string) (ended bool, err error) {
	for _, name := range []string{"squeue", "scontrol", "scancel"} {
		script := strings.Join([]string{"#!/bin/sh", "cd " + dir, w.commands[name], "[ " + name + " = squeue ] || : > ended"}, "\n")
		if err := os.WriteFile(filepath.Join(dir, name), []byte(script), 0o700); err != nil {
			return false, err
		}
	}
	guard := exec.Command(os.Args[0], guardWord)
	guard.Env = []string{commandsName + "=" + dir, "SLURM_NODEID=1"}
	var orders io.Writer
	if orders, err = guard.StdinPipe(); err == nil {
		err = guard.Start()
	}
	if err != nil {
		return false, err
	}
	for at := time.Duration(0); at < pilot.FirstVigil+5*time.Second; at += beatPeriod {
		if at == 0 || w.returns != 0 && at >= w.returns {
			fmt.Fprintln(orders, beatWord, int64(time.Minute))
		}
		if signal := map[time.Duration]os.Signal{3 * beatPeriod: syscall.SIGSTOP, w.returns - beatPeriod: syscall.SIGCONT}[at]; w.suspended && signal != nil {
			err = errors.Join(err, guard.Process.Signal(signal))
		}
		time.Sleep(beatPeriod)
	}
	_, missing := os.Stat(filepath.Join(dir, "ended"))
	err = errors.Join(err, guard.Process.Kill())
	_, unreaped := guard.Process.Wait()
	return missing == nil, errors.Join(err, unreaped)
}

func TestAGuardEndsAJobOnlyIfItsPilotAndItsBridgeStaySilent(t *testing.T) {
	const once = "[ -e tried ] || { : > tried; exit 1; }"
	var all sync.WaitGroup
	for story, w := range map[string]wake{
		"a dead bridge": {commands: map[string]string{"squeue": "echo 1"}, ended: true},
		"a dead bridge, and a clock that is behind":  {commands: map[string]string{"squeue": "echo 9999999999"}, ended: true},
		"a job that is suspended":                    {suspended: true, returns: pilot.FirstVigil + 3*beatPeriod},
		"a pilot that returns in time":               {returns: pilot.FirstVigil - 3*beatPeriod},
		"a pulse that has been reaped":               {ended: true},
		"a live bridge, and a clock that is ahead":   {commands: map[string]string{"squeue": "echo $(($(date +%s) / 4))"}},
		"a controller that will not show the pulse":  {commands: map[string]string{"squeue": "exit 1"}},
		"a pilot that returns while Slurm is slow":   {commands: map[string]string{"squeue": "sleep 2.5"}, returns: pilot.FirstVigil + beatPeriod},
		"a mark that would outlast a failed scancel": {commands: map[string]string{"scontrol": "exit", "scancel": once}, ended: true},
	} {
		all.Go(func() {
			if ended, err := w.play(t.TempDir()); ended != w.ended || err != nil {
				t.Errorf("with %s, whether the job was ended is %v: %v", story, ended, err)
			}
		})
	}
	all.Wait()
}

func TestAGuardDoesNotAwaitAVanishedSlurmForEver(t *testing.T) {
	v, ending := &vigil{alone: lastVigil - guardNap}, make(chan os.Signal)
	giveUp := time.AfterFunc(time.Minute, func() { close(ending) })
	if v.awaitEnd(ending, os.Getppid()); !giveUp.Stop() {
		t.Error("it is still there")
	}
}
