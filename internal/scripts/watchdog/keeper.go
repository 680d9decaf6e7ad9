package watchdog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scripts/step"
	"tutti/internal/text/units"
)

// A keeper is the process above one run of an admin's program. Like a watchdog it needs no agent: it kills
// the program at its limit, with all that it has made, and records how it ended.
type keeper struct {
	folder folder
	spec   *rows.ProgramSpec
	tree   tree
}

const (
	// keepWord makes the watchdog verb the keeper of the program in a folder.
	keepWord = "keep"
	// programWord makes it that program.
	programWord = "program"
	// keeperNap is how often a keeper looks whether its program is to stop.
	keeperNap = 100 * time.Millisecond
	// daemonPatience is how long a program's process group may outlive it.
	daemonPatience = time.Second
	// outputKept is how much of the end of a program's output is kept.
	outputKept = 4 << 10
)

func keep(f folder) error {
	k := &keeper{folder: f, spec: &rows.ProgramSpec{}}
	self, err := statOf(os.Getpid())
	boot, bootErr := bootID()
	report := &rows.ProgramReport{Boot: boot, Pid: int32(self.pid), PidStart: self.start}
	if err := errors.Join(err, bootErr, becomeSubreaper(), f.read(specFile, k.spec), f.write(reportFile, report, false)); err != nil {
		return err
	}
	told, wasTold := notifyShutdown(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	output, failure := k.run(told)
	if failure != nil && wasTold() {
		return errStopped // Its machine is shutting down, which is no fault of the program's.
	}
	if report.Ended = true; failure != nil {
		report.Words, report.Output = lastWords(output, failure), output
	}
	return f.write(reportFile, report, false)
}

// run leaves all that may hang to another process, so that the limit counts from before the start.
func (k *keeper) run(told <-chan os.Signal) (output []byte, _ error) {
	said, say, sayErr := os.Pipe()
	refused, refuse, err := os.Pipe()
	if err = cmp.Or(sayErr, err); err != nil {
		return nil, err
	}
	cmd := step.Self("watchdog", programWord, string(k.folder))
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = []string{oneThread}, say, say, []*os.File{refuse}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(cmd.Start(), say.Close(), refuse.Close()); err != nil {
		return nil, fmt.Errorf("cannot start a process: %w", rootCause(err))
	}
	tail, refusal := make(chan []byte), make(chan string, 1)
	go func() { tail <- readTail(said) }()
	go func() {
		why := string(readTail(refused))
		if by := core.Time(k.spec.StartBy); why == "" && by != 0 && Now() >= by {
			why = "starting it took too long"
		}
		refusal <- why
	}()
	err = k.await(cmd.Process.Pid, told)
	// A daemon that it has started may keep a pipe open, and so may a process that sleeps in the kernel.
	_ = cmp.Or(said.SetReadDeadline(time.Now().Add(keeperNap)), refused.SetReadDeadline(time.Now().Add(keeperNap)))
	if why := <-refusal; err != nil && !errors.Is(err, errStopped) && why != "" {
		err = errors.New(why)
	}
	return <-tail, err
}

// becomeProgram turns this process into the program in a folder, or tells its keeper why not on a pipe that exec closes.
func becomeProgram(f folder) {
	_, _ = syscall.Write(inherited, []byte(execProgram(f).Error())) // Its keeper may have gone.
	os.Exit(1)
}

func execProgram(f folder) error {
	spec := &rows.ProgramSpec{}
	if f.read(specFile, spec) != nil {
		return errStopped
	}
	if err := cmp.Or(dieWithWatchdog(), checkProgram(spec.Path)); err != nil {
		return err
	}
	if by := core.Time(spec.StartBy); by != 0 {
		if Now() > by {
			return errors.New(agent.NotBegun)
		}
		if err := dieUnlessExecBy(by); err != nil {
			return err
		}
	}
	syscall.Umask(0o022)
	return cannotStart(spec.Path, syscall.Exec(spec.Path, append([]string{spec.Path}, spec.Args...), (&exec.Cmd{Env: append([]string{}, spec.Env...)}).Environ()))
}

// await returns once the program has ended. As in Slurm, its process group ends with it,
// and a daemon that it has started in a group of its own goes on.
func (k *keeper) await(program int, told <-chan os.Signal) error {
	exits, limit := make(chan exit), time.Duration(k.spec.Limit)
	go reapAll(exits)
	for deadline, naps := Now().Add(limit), time.Tick(keeperNap); ; {
		select {
		case ended := <-exits:
			if ended.pid != program {
				continue
			}
			endGroup(program, exits)
			if code := exitCode(ended.status); code != 0 {
				return fmt.Errorf("exit code %d", code)
			}
			return nil
		case <-told:
			return k.stop(exits, errStopped)
		case <-naps:
		}
		if Now() >= deadline {
			return k.stop(exits, errors.New("killed at its limit of "+units.FormatDuration(limit)))
		}
		if !k.folder.has(specFile) {
			return k.stop(exits, errStopped)
		}
	}
}

// endGroup kills what is left in a process group. A daemon that the program's last line started first has time to leave it.
func endGroup(group int, exits <-chan exit) {
	for deadline := Now().Add(daemonPatience); syscall.Kill(-group, 0) == nil && Now() < deadline; {
		select {
		case <-exits:
		case <-time.After(killRetry):
		}
	}
	_ = syscall.Kill(-group, syscall.SIGKILL) // It is most often empty.
}

// stop returns the cause once no process is left. One that sleeps in the kernel is not waited for without end.
func (k *keeper) stop(exits <-chan exit, cause error) error {
	k.tree.signal(syscall.SIGTERM)
	for killAt, retries := Now().Add(core.KillGrace), time.Tick(killRetry); ; {
		select {
		case _, more := <-exits:
			if !more {
				return cause
			}
		case <-retries:
			if Now() >= killAt.Add(orphanPatience) {
				return fmt.Errorf("%w, and some of its processes have outlived SIGKILL", cause)
			}
			if Now() >= killAt {
				k.tree.kill()
			}
		}
	}
}

func (f folder) has(name string) bool {
	_, err := os.Lstat(f.path(name))
	return err == nil
}

func readTail(r io.Reader) (tail []byte) {
	for chunk := make([]byte, 64<<10); ; {
		n, err := r.Read(chunk)
		tail = append(tail, chunk[:n]...)
		if tail = tail[max(0, len(tail)-outputKept):]; err != nil {
			return tail
		}
	}
}

// cannotStart names the causes that the kernel's own words hide.
func cannotStart(path string, err error) error {
	var head [256]byte
	if file, err := os.Open(path); err == nil {
		_, _ = file.Read(head[:]) // Without it, the kernel's words must do.
		file.Close()
	}
	first, _, _ := bytes.Cut(head[:], []byte("\n"))
	switch err = rootCause(err); {
	case bytes.HasPrefix(first, []byte("\ufeff")):
		err = errors.New("it begins with a byte order mark")
	case bytes.HasSuffix(first, []byte("\r")):
		err = errors.New("its lines end in CRLF")
	case errors.Is(err, syscall.ENOEXEC):
		err = errors.New("it has no #! line")
	case errors.Is(err, syscall.ENOENT):
		err = errors.New("its interpreter is missing")
	}
	return fmt.Errorf("cannot start %s: %w", path, err)
}
