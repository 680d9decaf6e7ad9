package watchdog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A rehearsal takes the steps of a launch, with the owner's rights, and stops short of the script.
// It runs nothing of the owner's, and leaves no file made or changed.

// rehearseWord makes the watchdog verb rehearse the launch in a folder, and print what goes wrong.
const rehearseWord = "rehearse"

// rehearse returns what goes wrong, in a launcher's words, or nothing.
func (s *Scripts) rehearse(order *wire.StartShare) (trouble string) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- s.stage(ctx, s.newSpec(order)) }()
	select {
	case err := <-done:
		if err == nil {
			return ""
		}
		return err.Error()
	case <-time.After(agent.RehearsalPatience):
		return fmt.Sprint("saving it and opening its folder and files takes over ", agent.RehearsalPatience)
	}
}

// stage does the agent's and the watchdog's part, and has another process do the launcher's.
func (s *Scripts) stage(ctx context.Context, spec *rows.WatchdogSpec) error {
	// One level down, no later agent takes it for a script's record.
	outer, err := os.MkdirTemp(s.dir, "tutti-check-")
	f := folder(folder(outer).path(rehearseWord))
	if err == nil {
		defer os.RemoveAll(outer) //nolint:errcheck // The next agent removes it.
		err = f.create(spec)
	}
	if err != nil {
		return fmt.Errorf("cannot write in %s: %w", s.dir, rootCause(err))
	}
	defer removeScratch(spec)
	var said strings.Builder
	cmd := step.Self("watchdog", string(f), rehearseWord)
	cmd.Stdout, cmd.SysProcAttr = &said, &syscall.SysProcAttr{Setsid: true}
	if err = cmd.Start(); err == nil {
		defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })() // It may have just ended.
		err = cmd.Wait()
	}
	if said.Len() > 0 {
		return errors.New(said.String())
	}
	return err
}

// playLaunch is the launcher's part.
func playLaunch(spec *rows.WatchdogSpec) error {
	owner, err := becomeOwner(spec.Order.Task)
	if err != nil {
		return err
	}
	if standsBy(spec.Order) {
		return findFolder(spec.Order)
	}
	_, dir, err := moveIn(spec, owner)
	if err != nil {
		return err
	}
	if err := openStreams(spec.Order, dir, tryStream); err != nil {
		return err
	}
	_, err = findInterpreter(spec.Order.Task.Script.Text)
	return err
}

// tryStream fails where a launcher would fail to open a stream.
func tryStream(order *wire.StartShare, s stream) error {
	if info, err := os.Stat(s.path); err == nil && !info.Mode().IsRegular() && !info.IsDir() {
		return nil // A pipe's other end, or a device, would notice.
	}
	mode := os.O_WRONLY | os.O_APPEND
	if s.fds[0] == syscall.Stdin {
		mode = os.O_RDONLY
	}
	file, err := os.OpenFile(s.path, mode, 0)
	if err == nil {
		return file.Close()
	}
	if target, notLink := os.Readlink(s.path); notLink == nil && errors.Is(err, fs.ErrNotExist) {
		return tryStream(order, stream{s.kind, jobenv.Within(filepath.Dir(s.path), target), s.fds})
	}
	// A missing output would be made, and with patterns so would its folders.
	for dir := s.path; errors.Is(err, fs.ErrNotExist) && mode != os.O_RDONLY && dir != ""; {
		dir = dir[:max(0, strings.LastIndexByte(dir, '/'))]
		if file, err = os.CreateTemp(dir+"/", ".tutti-check-"); err == nil {
			return cmp.Or(file.Close(), os.Remove(file.Name()))
		}
		if _, missing := os.Lstat(dir); missing == nil || !order.Task.Script.Patterns {
			break
		}
	}
	return err
}
