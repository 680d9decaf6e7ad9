package watchdog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/rows"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A prober is the process that repeats a script's ready command, and exits with 0 once that has. It is
// one of the script's own, so it is frozen and stopped with them. A byte on its standard input tells
// it to begin, and the end of that to make one last try.

const (
	probeWord = "probe"
	// The pause between two tries is a twentieth of the time so far, within these bounds.
	leastProbePause, longestProbePause = 5 * time.Millisecond, time.Second
	// mostTries is how many may run at once, each of which has had such a share of the limit.
	mostTries = 3
	// keptWords is how much output the tries may pile up, and shownWords how much of its end is reported.
	keptWords, shownWords = 1 << 20, 300
)

// A prober, to its watchdog, is its standard input and its output.
type prober struct{ orders, words *os.File }

// startProber follows the launcher's start. Any later, the watchdog might have found itself with no child.
func (w *watchdog) startProber() (pid int, _ error) {
	if w.order.Task.Script.GetReady() == "" {
		return 0, nil
	}
	p, cmd := &w.prober, step.Self("watchdog", string(w.folder), probeWord)
	in, orders, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	defer in.Close()
	if p.words, err = inMemory(); err != nil {
		return 0, err
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = in, p.words, p.words, &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	p.orders = orders
	return cmd.Process.Pid, nil
}

// Probe implements watch.Processes.
func (w *watchdog) Probe(last bool) {
	if last {
		w.prober.orders.Close()
	} else {
		_, _ = w.prober.orders.Write([]byte{0}) // A prober that has died is about to be reaped.
	}
}

// lastWords returns the last line that the ready command has written.
func (w *watchdog) lastWords() string {
	words := w.prober.words
	if words == nil {
		return ""
	}
	info, err := words.Stat()
	if err != nil {
		return ""
	}
	tail, _ := io.ReadAll(io.NewSectionReader(words, max(0, info.Size()-shownWords), shownWords)) // It is in memory.
	tail = bytes.TrimSpace(tail)
	return strings.ToValidUTF8(string(tail[bytes.LastIndexByte(tail, '\n')+1:]), "")
}

// probe is the prober.
func probe(f folder, spec *rows.WatchdogSpec) error {
	takeTag(spec)
	_, _ = os.Stdin.Read([]byte{0}) // If the input has ended, the first try is the last.
	if spec.Order.Task.Waits {
		spec.Order.Setting.Meeting = presentMeeting(spec.Order, rostersIn(f, placesFile, &memory{}))
	}
	if err := enterGroup(spec); err != nil {
		return err
	}
	last := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // However it ends, no more tries are wanted.
		close(last)
	}()
	try, err := prepareTry(spec)
	if err != nil {
		return err
	}
	patience := time.Duration(spec.Order.Task.Readiness.GetLimit()) / mostTries
	for began, final := time.Now(), false; !passes(try, patience); {
		if final {
			os.Exit(1) // An error would be printed after the command's own words.
		}
		select {
		case <-last:
			final = true
		case <-time.After(min(max(time.Since(began)/20, leastProbePause), longestProbePause)):
		}
	}
	return nil
}

// passes makes a try. One that outlasts its patience may have hung or may only be slow, so another begins beside it,
// and is repeated for as long as it runs. Once any has passed, the others are killed.
func passes(try func(context.Context) error, patience time.Duration) bool {
	ctx, cancel := context.WithCancel(context.Background())
	var tries sync.WaitGroup
	defer tries.Wait()
	defer cancel()
	results := make(chan error, mostTries)
	for running, next := 0, time.After(0); ; {
		select {
		case <-next:
			if running < mostTries {
				running, next = running+1, time.After(patience)
				tries.Go(func() { results <- try(ctx) })
			}
		case err := <-results:
			if running, next = running-1, time.After(longestProbePause); err == nil || running == 0 {
				return err == nil
			}
		}
	}
}

// prepareTry becomes the owner, and returns what runs the ready command once, as the script is run.
func prepareTry(spec *rows.WatchdogSpec) (try func(context.Context) error, _ error) {
	script := spec.Order.Task.Script
	owner, err := becomeOwner(spec.Order.Task)
	if err != nil {
		return nil, err
	}
	if err := placeGuest(spec, owner, true); err != nil {
		return nil, err
	}
	text, file, dir := clean(script.Ready), filepath.Join(spec.Scratch, "ready"), cmp.Or(script.Dir, owner.HomeDir)
	if err := cmp.Or(dieWithWatchdog(), os.WriteFile(file, []byte(text), 0o700), os.Chdir(dir)); err != nil {
		return nil, err
	}
	syscall.Umask(jobenv.UmaskOf(script))
	if script.Login {
		script.Env = overLogin(spec, owner, dir)
	}
	env, _ := jobenv.WithTempDir(environment(spec, owner, dir)) // The script is warned.
	args := append(interpreter(text), file)
	if err := unix.Access(args[0], unix.X_OK); err != nil {
		return nil, cannotRun(args, err)
	}
	resetSignals()
	return func(ctx context.Context) error {
		if size, _ := os.Stdout.Seek(0, io.SeekCurrent); size > keptWords { // One that cannot be told is left to grow.
			_, err := os.Stdout.Seek(0, io.SeekStart)
			if err := errors.Join(err, os.Stdout.Truncate(0)); err != nil {
				return err
			}
		}
		cmd := &exec.Cmd{Path: args[0], Args: slices.Clone(args), Env: env, Stdout: os.Stdout, Stderr: os.Stdout, SysProcAttr: &syscall.SysProcAttr{Setpgid: true}}
		undo := dieFirst()
		err := cmd.Start()
		undo()
		if err != nil {
			return err
		}
		defer context.AfterFunc(ctx, func() { _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) })() // It may have just ended.
		return cmd.Wait()
	}, nil
}
