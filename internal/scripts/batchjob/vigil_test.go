package batchjob

import (
	"bufio"
	"context"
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
	"tutti/internal/scripts/watchdog"
)

func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] == guardWord {
		fmt.Println(runGuard(""))
		return
	} else if len(os.Args) > 1 && os.Args[1] == Word {
		fmt.Println(Main(os.Args[2:]))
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
		script := strings.Join([]string{"#!/bin/sh", "cd " + dir, w.commands[name], "[ " + name + " = squeue -o $1 = show ] || : > ended"}, "\n")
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

// startGuard runs a second node's guard with stand-ins for Slurm's commands, and gives it an hour's grace and one beat.
// Await returns once it has said a word, and reports whether it did.
func startGuard(t *testing.T, commands map[string]string) (guard *exec.Cmd, orders io.Writer, await func(word string) bool) {
	dir := t.TempDir()
	for name, script := range commands {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+script), 0o700))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	guard = exec.CommandContext(ctx, os.Args[0], guardWord)
	guard.Env = []string{commandsName + "=" + dir, "SLURM_NODEID=1"}
	orders, err := guard.StdinPipe()
	must(t, err)
	said, err := guard.StdoutPipe()
	must(t, errors.Join(err, guard.Start()))
	fmt.Fprintln(orders, graceWord, int64(time.Hour))
	fmt.Fprintln(orders, beatWord, int64(time.Hour))
	lines := bufio.NewScanner(said)
	return guard, orders, func(word string) bool {
		for lines.Scan() {
			if strings.Contains(lines.Text(), word) {
				return true
			}
		}
		return false
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAGuardThatHasLostItsPilotKeepsTheGraceOnlyForTasks(t *testing.T) {
	t.Parallel()
	dir, task := t.TempDir(), exec.CommandContext(t.Context(), "sleep", "600")
	must(t, task.Start())
	guard, _, await := startGuard(t, map[string]string{
		"squeue":   "echo 'COMPLETING|N/A|ash[1-2]|None|'",
		"scontrol": fmt.Sprintf("echo PID; [ -e %s/gone ] || echo %d 7 1", dir, task.Process.Pid),
		"scancel":  "kill $PPID",
	})
	await(toldWord)
	time.Sleep(2 * time.Second)
	must(t, os.WriteFile(filepath.Join(dir, "gone"), nil, 0o600))
	must(t, task.Process.Signal(syscall.SIGTERM))
	if end := task.Wait(); !strings.Contains(fmt.Sprint(end), syscall.SIGTERM.String()) {
		t.Errorf("the task lost its grace: %v", end)
	}
	if err := guard.Wait(); err != nil {
		t.Errorf("the guard kept an empty node: %v", err)
	}
}

func TestAGuardOfAnEmptyNodeAwaitsAPausedPilotWhileItsJobRuns(t *testing.T) {
	t.Parallel()
	guard, orders, await := startGuard(t, map[string]string{"squeue": "echo 'RUNNING|N/A|ash[1-2]|None|'", "scontrol": "echo PID"})
	fmt.Fprintln(orders, steadyWord, 0)
	fmt.Fprintln(orders, markWord, 0)
	await(markWord)
	must(t, guard.Process.Signal(syscall.SIGTERM))
	await(toldWord)
	time.Sleep(pilot.FirstVigil + 2*time.Second)
	fmt.Fprintln(orders, markWord, 0)
	if !await(markWord) {
		t.Error("it has left")
	}
}

func TestAGuardAsksSlurmAgainWhileItsPilotStaysSilent(t *testing.T) {
	asked := filepath.Join(t.TempDir(), "asked")
	t.Setenv(commandsName, fakeCommand(t, "squeue", fmt.Sprintf("[ -e %s ] || { touch %[1]s; exit 1; }; echo 'NODE_FAIL|N/A|ash1|NodeDown|'", asked)))
	v := &vigil{orders: make(chan string), timeout: time.Hour}
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(guardNap) {
		v.looked = watchdog.Now()
		if v.heard = v.looked.Add(-pilot.FirstVigil); v.enquire().nodeDown {
			return
		}
	}
	t.Error("one question that had no answer was its last")
}

func TestAGuardDoesNotAwaitAVanishedSlurmForEver(t *testing.T) {
	v, ending := &vigil{alone: lastVigil - guardNap}, make(chan os.Signal)
	giveUp := time.AfterFunc(time.Minute, func() { close(ending) })
	if v.awaitEnd(ending, os.Getppid()); !giveUp.Stop() {
		t.Error("it is still there")
	}
}

func TestAStallOfAGuardBeginsNoNewTimeout(t *testing.T) {
	for silent, most := range map[time.Duration]time.Duration{80 * time.Second: 40 * time.Second, time.Hour: quietTime} {
		now := watchdog.Now()
		v := &vigil{orders: make(chan string), timeout: 2 * time.Minute, lastWord: now.Add(-silent), looked: now.Add(-4 * time.Second)}
		if left := v.timeLeft(); left <= 0 || left > most {
			t.Errorf("after %v without a word, a guard that has stalled waits for %v more", silent, left)
		}
	}
}
