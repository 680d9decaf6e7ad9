package faults

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"tutti/check/record"
)

// A process is a replica or an agent.
type process struct {
	// dir is its folder in the site's, and args its command. Without env, it has the check's environment.
	dir       string
	args, env []string

	mu      sync.Mutex
	running *os.Process
	gone    chan struct{}
	// hooks is its standard input, through which its wall clock can be set wrong by skew.
	hooks io.Writer
	skew  float64
}

// start runs the process. If it ends unasked, that is reported to died.
func (p *process) start(died func(error)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	complaints, err := os.OpenFile(filepath.Join(p.dir, "stderr"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer complaints.Close()
	command := exec.Command(p.args[0], p.args[1:]...)
	command.Env, command.Stderr, command.SysProcAttr = p.env, complaints, &syscall.SysProcAttr{Setsid: true}
	if p.hooks, err = command.StdinPipe(); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	gone := make(chan struct{})
	p.running, p.gone = command.Process, gone
	go func() {
		err := command.Wait()
		p.mu.Lock()
		if p.running == command.Process {
			died(fmt.Errorf("%s ended by itself: %w", filepath.Base(p.dir), err))
		}
		p.mu.Unlock()
		close(gone)
	}()
	p.tellSkew()
	return nil
}

func (p *process) tellSkew() {
	fmt.Fprintf(p.hooks, "{\"Skew\": %d}\n", record.Duration(p.skew)) // One that is down is told when it starts.
}

func (p *process) setSkew(seconds float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.skew = seconds
	p.tellSkew()
}

func (p *process) signal(signal syscall.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == nil { // Another fault has it down.
		return nil
	}
	return p.running.Signal(signal)
}

// end sends a signal, if the process is running, and waits for its end.
func (p *process) end(signal syscall.Signal) error {
	p.mu.Lock()
	running, gone := p.running, p.gone
	p.running = nil
	p.mu.Unlock()
	if running == nil {
		return nil
	}
	err := running.Signal(signal)
	<-gone
	return err
}

func (p *process) data() string { return filepath.Join(p.dir, "data") }

// replace gives one folder the contents of another, or none if from is empty.
func replace(folder, from string) error {
	// Watchdogs go on writing to an agent's folder, so it is moved away before it is emptied.
	aside := fmt.Sprint(folder, ".", record.Now())
	err := os.Rename(folder, aside)
	if err == nil || errors.Is(err, os.ErrNotExist) {
		err = errors.Join(os.RemoveAll(aside), os.MkdirAll(folder, 0o700))
	}
	if err != nil || from == "" {
		return err
	}
	return filepath.WalkDir(from, func(path string, entry os.DirEntry, err error) error {
		target := folder + strings.TrimPrefix(path, from)
		var data []byte
		switch {
		case err != nil:
		case entry.IsDir():
			err = os.MkdirAll(target, 0o700)
		case entry.Type()&os.ModeNamedPipe != 0:
			err = syscall.Mkfifo(target, 0o600)
		default:
			if data, err = os.ReadFile(path); err == nil {
				err = os.WriteFile(target, data, 0o600)
			}
		}
		if errors.Is(err, os.ErrNotExist) { // A watchdog has just removed it.
			return nil
		}
		return err
	})
}

// signalWatchdogs signals the watchdogs that name an agent's folder and, if all is set, everything that they started.
func (p *process) signalWatchdogs(signal syscall.Signal, all bool) error {
	procs, err := procfs.AllProcs()
	var found []int
	children, born := map[int][]int{}, map[int]uint64{}
	for _, proc := range procs {
		// One that cannot be read has just ended.
		if stat, err := proc.Stat(); err == nil {
			children[stat.PPID], born[proc.PID] = append(children[stat.PPID], proc.PID), stat.Starttime
		}
		if args, _ := proc.CmdLine(); len(args) == 3 && args[1] == "watchdog" && filepath.Dir(args[2]) == p.data() {
			found = append(found, proc.PID)
		}
	}
	for i := 0; i < len(found); i++ {
		signalIfBorn(found[i], born[found[i]], signal)
		for _, child := range children[found[i]] {
			// An older one is the child of an earlier process with that id.
			if all && born[child] >= born[found[i]] {
				found = append(found, child)
			}
		}
	}
	return err
}

// signalIfBorn spares a process or thread that has been given the id since, as happens within a sweep on a busy machine.
func signalIfBorn(pid int, born uint64, signal syscall.Signal) {
	target, _ := os.FindProcess(pid) // It cannot fail on Linux, and holds on to whichever has the id now.
	defer target.Release()           //nolint:errcheck // It only closes a descriptor.
	if proc, err := procfs.NewProc(pid); err == nil {
		if stat, err := proc.Stat(); err == nil && stat.Starttime == born {
			_ = target.Signal(signal) // It may have just ended.
		}
	}
}
