package watchdog

import (
	"cmp"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// readerWord makes the watchdog verb read a visit's files, with only their owner's rights.
const readerWord = "files"

// A reader is that process, as its host sees it.
type reader struct {
	io.Reader
	io.Writer
	cmd *exec.Cmd
}

func startReader(visit *wire.Visit) (io.ReadWriteCloser, error) {
	cmd := step.Self("watchdog", readerWord)
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := cmp.Or(inErr, outErr); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	step.NewLink(out, in).Send(&wire.Visit{Owner: visit.Owner, Files: visit.Files})
	return &reader{out, in, cmd}, nil
}

// Close may be called twice. It does not wait, since a file system may have hung.
func (r *reader) Close() error {
	if r.cmd.Process.Kill() == nil {
		go r.cmd.Process.Wait() //nolint:errcheck // It was killed.
	}
	return errors.Join(r.Reader.(io.Closer).Close(), r.Writer.(io.Closer).Close())
}

// readFiles answers each request on standard input.
func readFiles() error {
	link, visit := step.NewLink(os.Stdin, os.Stdout), &wire.Visit{}
	if err := link.Receive(visit); err != nil {
		return err
	}
	_, stranger := becomeOwner(&wire.Task{User: visit.Owner})
	for request := (&wire.ReadFile{}); link.Receive(request) == nil; {
		answer, err := &wire.FileRead{}, stranger
		if !slices.Contains(visit.Files, request.Path) {
			err = errors.New("it is not the output of the job's latest run")
		}
		if err == nil {
			data := make([]byte, min(max(request.Length, 0), step.LargestRead))
			answer.Data, answer.Size, err = jobenv.ReadOutput(request.Path, data, request.Offset)
		}
		if err != nil {
			answer.Trouble = strings.ToValidUTF8(err.Error(), "?")
		}
		link.Send(answer)
	}
	return nil
}
