package watchdog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A rehearsal takes the steps of a launch, with the owner's rights, and stops short of the script.
// It runs nothing of the owner's, and leaves no file made or changed.

// rehearseWord makes the watchdog verb rehearse the launch in a folder, and print what it finds.
const rehearseWord = "rehearse"

// rehearse returns what it finds, with any trouble in a launcher's words.
func (s *Scripts) rehearse(order *wire.StartShare) *wire.Checked {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	done := make(chan *wire.Checked, 1)
	go func() { done <- s.stage(ctx, s.newSpec(order)) }()
	select {
	case found := <-done:
		return found
	case <-time.After(agent.RehearsalPatience):
		return finding(fmt.Errorf("saving it and opening its folder and files takes over %v", agent.RehearsalPatience))
	}
}

// stage does the agent's and the watchdog's part, and has another process do the launcher's.
func (s *Scripts) stage(ctx context.Context, spec *rows.WatchdogSpec) *wire.Checked {
	// One level down, no later agent takes it for a script's record.
	outer, err := os.MkdirTemp(s.dir, "tutti-check-")
	f := folder(folder(outer).path(rehearseWord))
	if err == nil {
		defer os.RemoveAll(outer) //nolint:errcheck // The next agent removes it.
		err = f.create(spec)
	}
	if err != nil {
		return finding(fmt.Errorf("cannot write in %s: %w", s.dir, rootCause(err)))
	}
	defer removeScratch(spec)
	var said bytes.Buffer
	cmd, found := step.Self("watchdog", string(f), rehearseWord), &wire.Checked{}
	cmd.Stdout, cmd.SysProcAttr = &said, &syscall.SysProcAttr{Setsid: true}
	if err = cmd.Start(); err == nil {
		defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })() // It may have just ended.
		err = cmd.Wait()
	}
	if err = cmp.Or(err, proto.Unmarshal(said.Bytes(), found)); err != nil {
		return finding(err)
	}
	return found
}

// printRehearsal is the launcher's part.
func printRehearsal(spec *rows.WatchdogSpec) error {
	data, err := proto.Marshal(playLaunch(spec))
	if err == nil {
		_, err = os.Stdout.Write(data)
	}
	return err
}

func playLaunch(spec *rows.WatchdogSpec) *wire.Checked {
	if _, err := planConfinement(spec.Order); err != nil {
		return finding(err)
	}
	owner, err := becomeOwner(spec.Order.Task)
	if err != nil {
		return finding(err)
	}
	paths, last, err := tryPaths(spec, owner)
	found := finding(err)
	found.Turns = turnsTo(paths)
	if err == nil || usersDoing(err, last) {
		found.Mounts = mountsUnder(paths)
	}
	return found
}

// tryPaths returns all the paths that a launch needs, and the last that it came to.
func tryPaths(spec *rows.WatchdogSpec, owner *user.User) (paths []string, last string, err error) {
	order := spec.Order
	if standsBy(order) {
		return []string{order.Setting.Dir}, order.Setting.Dir, findFolder(order)
	}
	if err := placeGuest(spec, owner, false); err != nil {
		return nil, "", err
	}
	script := order.Task.Script
	dir, program := cmp.Or(script.Dir, owner.HomeDir), interpreter(clean(script.Text))[0]
	paths = []string{dir, jobenv.Within(dir, program)}
	for _, s := range streamsOf(order, dir) {
		paths = append(paths, s.path)
	}
	if _, _, err = saveScript(spec, owner); err == nil {
		err = enterFolder(dir)
	}
	if err != nil {
		return paths, dir, err
	}
	err = openStreams(order, dir, func(order *wire.StartShare, s stream) error {
		last = s.path
		return tryStream(order, s)
	})
	if err == nil {
		last = paths[1]
		_, err = findInterpreter(script.Text)
	}
	return paths, last, err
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
		return tryStream(order, stream{s.kind, jobenv.Within(filepath.Dir(s.path), target), s.fds, s.dir})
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
