package watchdog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// redirect points the standard descriptors at the script's files. Only the first run
// of a job with one script empties any, because other pieces or runs may share them.
func redirect(order *wire.StartShare, dir string) error {
	script := order.Task.Script
	path := func(name string) string {
		if script.Patterns {
			name = jobenv.FileName(name, order, jobenv.PlaceOfScript(order))
		}
		return jobenv.Within(dir, name)
	}
	keep := script.Append || jobspec.RestartsOf(order) > 0 || jobenv.HasPartnerScripts(order)
	output := path(cmp.Or(script.Output, jobenv.UsualOutput(order.Job, int(order.Task.Piece), jobenv.Pieces(order))))
	launcher.enter("opening the output file")
	if err := attach(openInTime(order, output, keep))(syscall.Stdout, syscall.Stderr); err != nil {
		return fmt.Errorf("cannot open the output file: %w", withoutPath(err))
	}
	if err := tell(&wire.ShareState{Output: strings.ToValidUTF8(output, "?")}); err != nil {
		return err
	}
	if script.Error != "" {
		name := path(script.Error)
		launcher.enter("opening the error file")
		if err := attach(openInTime(order, name, keep))(syscall.Stderr); err != nil {
			return fmt.Errorf("cannot open the error file: %w", withoutPath(err))
		}
		if err := tell(&wire.ShareState{Error: strings.ToValidUTF8(name, "?")}); err != nil {
			return err
		}
	}
	if script.Input != "" {
		launcher.enter("opening the input file")
		if err := attach(os.OpenFile(path(script.Input), os.O_RDONLY|syscall.O_NOCTTY, 0))(syscall.Stdin); err != nil {
			return fmt.Errorf("cannot open the input file: %w", withoutPath(err))
		}
	}
	return nil
}

// openInTime empties a file only while the script may still start. After a pause of this machine, or
// of its file system, the file may hold a later attempt's output.
func openInTime(order *wire.StartShare, name string, keep bool) (*os.File, error) {
	file, err := jobenv.OpenOutput(name, true, order.Task.Script.Patterns)
	if err != nil || keep {
		return file, err
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() && Now() <= core.Time(order.Window.Closes) {
		err = file.Truncate(0)
	}
	return file, err
}

// withoutPath makes an error fit for a job's reason, which anyone can read. The owner sees the path in the job itself.
func withoutPath(err error) error {
	if named, ok := errors.AsType[*fs.PathError](err); ok {
		return named.Err
	}
	return err
}

// attach takes the result of opening a file, and moves the file to some descriptors.
func attach(file *os.File, err error) func(fds ...int) error {
	return func(fds ...int) error {
		if err != nil {
			return err
		}
		defer file.Close()
		for _, fd := range fds {
			err = cmp.Or(err, unix.Dup2(int(file.Fd()), fd))
		}
		return err
	}
}
