package watchdog

import (
	"fmt"
	"os"
	"os/signal"
	"os/user"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/rows"
	"tutti/internal/scripts/jobenv"
)

// findInterpreter returns the words that run a script, if this process may run them.
func findInterpreter(text string) ([]string, error) {
	launcher.enter("finding its interpreter")
	program := interpreter(clean(text))
	if err := unix.Access(program[0], unix.X_OK); err != nil {
		return nil, cannotRun(program, err)
	}
	// A mount may hang only at an open, and a rehearsal must find that too. Exec needs no right to read it.
	if fd, err := syscall.Open(program[0], syscall.O_RDONLY|syscall.O_NONBLOCK|syscall.O_NOCTTY|syscall.O_CLOEXEC, 0); err == nil {
		_ = syscall.Close(fd) // Nothing was written.
	}
	return program, nil
}

func cannotRun(program []string, err error) error {
	// Anyone can read the job's reason, so its first line is quoted only in its output.
	fmt.Fprintf(os.Stderr, "tutti: cannot run the script with %.200q: %v\n", program[0], err)
	return fmt.Errorf("cannot run the script with the interpreter of its first line: %w", err)
}

// execScript turns this process into the script's program, with what its submitter passed on.
func execScript(spec *rows.WatchdogSpec, owner *user.User, dir string, program []string, file string) error {
	script, told := spec.Order.Task.Script, !startsAtExec(spec.Order)
	if script.Login && !told {
		launcher.enter("running its owner's login profile")
		script.Env = overLogin(spec, owner, dir)
	}
	launcher.enter("setting up its environment")
	env, err := prepareScript(spec, owner, dir, file)
	if err != nil {
		return err
	}
	if err := begin(spec.Order); err != nil {
		return err
	}
	if told {
		if err := syscall.Close(inherited); err != nil {
			return err
		}
	}
	if script.Login && told {
		script.Env = overLogin(spec, owner, dir)
		if env, err = prepareScript(spec, owner, dir, file); err != nil {
			return startedError{err}
		}
	}
	if spec.Order.Task.Waits {
		if err := awaitCue(spec.Order, dir); err != nil {
			return startedError{err}
		}
		if env, err = prepareScript(spec, owner, dir, file); err != nil {
			return startedError{err}
		}
	}
	tellLogin(spec.Order, owner)
	resetSignals()
	argv := slices.Concat(program, []string{file}, script.Args)
	if err = cannotRun(program, jobenv.LimitsOf(script).Exec(argv[0], argv, env)); told {
		return startedError{err}
	}
	return err
}

// A startedError came after the watchdog had been told of the start, so it goes to the job's output.
type startedError struct{ error }

// prepareScript makes the script's file ready to run, and returns its environment.
func prepareScript(spec *rows.WatchdogSpec, owner *user.User, dir, file string) ([]string, error) {
	env, err := jobenv.WithTempDir(environment(spec, owner, dir))
	if err != nil {
		warn(err)
	}
	if spec.Links != "" {
		if env, err = outlastProfile(file, clean(spec.Order.Task.Script.Text), jobenv.Commands(env, spec.Links), env); err != nil {
			return nil, fmt.Errorf("%w: %w", errUnsaved, err)
		}
	}
	return env, nil
}

// warn writes to the script's standard error.
func warn(err error) { fmt.Fprintln(os.Stderr, "tutti: warning:", err) }

// resetSignals sees to it that the next program that this thread runs neither ignores nor
// blocks any signal, however the agent was started. One that is caught is reset by exec,
// and Go catches all but these by itself.
func resetSignals() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGCONT, syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{}, nil) // It fails only for a bad argument.
}
