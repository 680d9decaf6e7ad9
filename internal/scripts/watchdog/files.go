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

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// A stream is a file that a script has on some standard descriptors.
type stream struct {
	kind, path string
	fds        []int
	dir        string
}

// streamsOf lists a script's streams in the order in which they are opened.
func streamsOf(order *wire.StartShare, dir string) (streams []stream) {
	script := order.Task.Script
	output := cmp.Or(script.Output, jobenv.UsualOutput(order.Job, jobenv.PieceWord(order.Task, int(order.Task.Piece)), jobenv.Pieces(order)))
	for _, s := range []stream{
		{"output", output, []int{syscall.Stdout, syscall.Stderr}, dir},
		{"error", script.Error, []int{syscall.Stderr}, dir},
		{"input", script.Input, []int{syscall.Stdin}, dir},
	} {
		if s.path == "" {
			continue
		}
		if script.Patterns {
			s.path = jobenv.FileName(s.path, order, jobenv.PlaceOfScript(order))
		}
		s.path = jobenv.Within(dir, s.path)
		streams = append(streams, s)
	}
	return streams
}

// openStreams is a step of the launch for each of a script's streams.
func openStreams(order *wire.StartShare, dir string, open func(*wire.StartShare, stream) error) error {
	for _, s := range streamsOf(order, dir) {
		launcher.enter("opening the %s file", s.kind)
		if err := open(order, s); err != nil {
			return fmt.Errorf("cannot open the %s file: %w", s.kind, withoutPath(err))
		}
	}
	return nil
}

// redirect points a stream's descriptors at its file.
func redirect(order *wire.StartShare, s stream) error {
	if s.fds[0] == syscall.Stdin {
		return attach(os.OpenFile(s.path, os.O_RDONLY|syscall.O_NOCTTY, 0))(s.fds...)
	}
	file, err := openOutput(order, s.path)
	if marked := s.path; errors.Is(err, errBeingEmptied) {
		s.path = jobenv.Within(s.dir, fmt.Sprintf("tutti-%d.%s", order.Job, s.kind))
		file, err = openInstead(marked, s.path)
	}
	if err := attach(file, err)(s.fds...); err != nil {
		return err
	}
	name, files := strings.ToValidUTF8(s.path, "?"), jobenv.Identify(s.fds[0])
	if s.fds[0] == syscall.Stdout {
		return tell(&wire.ShareState{Output: name, Files: files})
	}
	return tell(&wire.ShareState{Error: name, Files: files})
}

// reopen does that again, if the path has come to name another file or none. It empties nothing.
func reopen(order *wire.StartShare, s stream) error {
	var open, named unix.Stat_t
	if unix.Fstat(s.fds[0], &open) == nil && unix.Stat(s.path, &named) == nil {
		if marked := named.Mode&unix.S_ISVTX != 0; marked || open.Dev == named.Dev && open.Ino == named.Ino {
			return nil
		}
	}
	if s.fds[0] == syscall.Stdin {
		return redirect(order, s)
	}
	return attach(jobenv.OpenOutput(s.path, true, order.Task.Script.Patterns))(s.fds...)
}

func hasName(fd int) bool {
	var open unix.Stat_t
	return unix.Fstat(fd, &open) == nil && open.Nlink > 0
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
