package watchdog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protodelim"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/jobenv"
)

var (
	errTooLate  = errors.New(agent.TooLate)
	errUnsaved  = errors.New("cannot save the script")
	errNoFolder = errors.New("cannot enter the working folder")
	errUntimed  = errors.New("cannot keep the script to its window")
	errNoGroup  = errors.New("cannot make a control group")
)

// launch turns this process into the script, or into what stands by for it. It
// is a process of its own so that it has nothing but the owner's rights when it
// opens the owner's paths, and so that a hung file system cannot hold up the
// watchdog. It tells the watchdog how it went on a pipe that exec closes.
func launch(spec *rows.WatchdogSpec) error {
	takeTag(spec)
	become := becomeScript
	if standsBy(spec.Order) {
		become = standBy
	}
	launcher.watch(spec.Order.Window)
	err := enterGroup(spec)
	if err == nil {
		err = become(spec)
	}
	launcher.finish()
	if _, late := errors.AsType[startedError](err); late || err == nil {
		if late && spec.Order.Task.Waits {
			tellNotBegun()
		}
		return err
	}
	word := failure(err.Error())
	switch _, mayPass := errors.AsType[lookupError](err); {
	case mayPass, errors.Is(err, errUnsaved), errors.Is(err, errNoGroup), errors.Is(err, errUntimed):
		word = watch.Setback(err.Error())
	case errors.Is(err, errTooLate):
		// An error would be printed in the job's output, which may by now be a later attempt's.
		word.Outcome, err = wire.Outcome_OUTCOME_NOT_STARTED, nil
	case errors.Is(err, syscall.EADDRINUSE):
		word.Outcome, word.Detail = wire.Outcome_OUTCOME_NOT_STARTED, agent.PortTaken
	}
	return cmp.Or(tell(word), err)
}

// tell adds fields to what the watchdog will read.
func tell(word *wire.ShareState) error {
	var whole bytes.Buffer
	_, err := protodelim.MarshalTo(&whole, word)
	if err == nil {
		_, err = syscall.Write(inherited, whole.Bytes())
	}
	return err
}

func becomeScript(spec *rows.WatchdogSpec) error {
	owner, err := awaitOwner(spec.Order)
	if err != nil {
		return err
	}
	if err := placeGuest(spec, owner, true); err != nil {
		return err
	}
	file, dir, err := saveScript(spec, owner)
	if err != nil {
		return err
	}
	dieFirst()
	// The folder need not be there until the start.
	if enterFolder(dir) == nil && spec.Order.Task.Script.Login && startsAtExec(spec.Order) {
		launcher.enter("running its owner's login profile")
		loginOf(spec, owner)
	}
	if err := passGate(spec.Order); err != nil {
		return err
	}
	signWitness()
	if err := enterFolder(dir); err != nil {
		return err
	}
	if err := cmp.Or(tell(&wire.ShareState{Folder: jobenv.IdentifyPath(".")}), openStreams(spec.Order, dir, redirect)); err != nil {
		return err
	}
	program, err := findInterpreter(spec.Order.Task.Script.Text)
	if err != nil {
		return err
	}
	return execScript(spec, owner, dir, program, file)
}

// saveScript returns its file, and its working folder.
func saveScript(spec *rows.WatchdogSpec, owner *user.User) (file, dir string, err error) {
	script := spec.Order.Task.Script
	file, dir = filepath.Join(spec.Scratch, "script"), cmp.Or(script.Dir, owner.HomeDir)
	launcher.enter("saving the script in %s", filepath.Dir(spec.Scratch))
	if err = os.Mkdir(spec.Scratch, 0o700); err == nil {
		err = cmp.Or(os.WriteFile(file, []byte(clean(script.Text)), 0o700), saveInputs(spec))
	}
	if err != nil {
		return "", "", fmt.Errorf("%w: %w", errUnsaved, err)
	}
	syscall.Umask(jobenv.UmaskOf(script))
	return file, dir, nil
}

func enterFolder(dir string) error {
	launcher.enter("entering the working folder")
	if err := os.Chdir(dir); err != nil {
		return fmt.Errorf("%w: %w", errNoFolder, withoutPath(err))
	}
	return nil
}

// begin is the last step before the share counts as started.
func begin(order *wire.StartShare) error {
	launcher.finish()
	if err := dieWithWatchdog(); err != nil {
		return err
	}
	now := Now()
	if now > core.Time(order.Window.Closes) {
		return errTooLate
	}
	if startsAtExec(order) {
		if err := dieUnlessExecBy(core.Time(order.Window.Closes)); err != nil {
			return fmt.Errorf("%w: %w", errUntimed, err)
		}
	}
	return tell(&wire.ShareState{Started: int64(now), Told: jobspec.Told(order)})
}

// dieWithWatchdog must follow the change of user, which would undo it.
func dieWithWatchdog() error {
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(syscall.SIGKILL), 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	if watchdog, err := unix.Getsid(0); err != nil || watchdog != os.Getppid() {
		return errNoWatchdog
	}
	return nil
}
