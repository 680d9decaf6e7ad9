package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"tutti/internal/contract/pki"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

// stopGrace is how long a process has between SIGTERM and SIGKILL.
const stopGrace = 3 * time.Second

// Down kills the site's processes and scripts. Undoing a fault afterwards does
// nothing. The folder stays, and can be resumed.
func (s *Site) Down() (err error) {
	s.downOnce.Do(func() {
		defer s.release()
		s.probes.close()
		err = s.each(s.Addrs(), (*process).retire)
		_, downErr := Down(s.Folder)
		err = errors.Join(err, downErr)
	})
	return err
}

// Stop is Down with each job's grace, for a site that another command may be starting or restarting. That one gives up first.
func Stop(ctx context.Context, f folder.Folder) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	defer f.Stopping(ctx).Close()
	return down(f, watchdog.StopAllWithGrace)
}

// Down stops the processes that run in a folder on this machine, whoever started
// them, and then their scripts. It returns how many processes it stopped.
func Down(f folder.Folder) (int, error) { return down(f, watchdog.StopAll) }

func down(f folder.Folder, stopScripts func(dir string) error) (int, error) {
	processes, err := f.Processes()
	if err != nil {
		return 0, err
	}
	var (
		wg      sync.WaitGroup
		mu      sync.Mutex
		stopped int
	)
	for _, p := range processes {
		wg.Go(func() {
			ran, stopErr := stopHolder(p)
			if stopErr == nil && p.IsAgent() {
				stopErr = errors.Join(stopScripts(p.Data()), watchdog.StopChores(p.Programs()))
			}
			mu.Lock()
			defer mu.Unlock()
			err = errors.Join(err, stopErr)
			if ran {
				stopped++
			}
		})
	}
	wg.Wait()
	return stopped, err
}

// EnsureStopped refuses a site that has a process in this folder, or a replica that answers from anywhere.
func EnsureStopped(ctx context.Context, f folder.Folder, authority *pki.Authority) error {
	caller, err := admin.For(authority)
	if err != nil {
		return err
	}
	replicas := caller.Replicas()
	if i := slices.Index(caller.Probe(ctx, replicas), nil); i >= 0 {
		return fmt.Errorf("the site is running, at %s: stop all of it first, with `tutti down`", caller.Address(replicas[i]))
	}
	processes, err := f.Processes()
	if errors.Is(err, folder.ErrNoSite) {
		return nil
	}
	for _, p := range processes {
		if pid, err := p.SettledHolder(); pid != 0 || err != nil {
			return cmp.Or(err, fmt.Errorf("%s is running: stop all of the site first, with `tutti down`", p.Name()))
		}
	}
	return err
}

// HasScripts reports whether any script of the folder's agents is running or frozen.
func HasScripts(f folder.Folder) bool {
	processes, _ := f.Processes() // A folder with no site has none.
	return slices.ContainsFunc(processes, func(p folder.Process) bool { return p.IsAgent() && watchdog.Running(p.Data()) != nil })
}

// StopScripts ends, with their grace, all that has outlived the agents of a stopped site.
func StopScripts(f folder.Folder) error {
	_, err := down(f, watchdog.StopAllWithGrace)
	if errors.Is(err, folder.ErrNoSite) {
		return nil
	}
	return err
}

// stopHolder stops the process that has locked p, and reports whether one had.
func stopHolder(p folder.Process) (bool, error) {
	pid, err := p.SettledHolder()
	if pid == 0 {
		return false, err
	}
	// The handle is a pidfd, which stays with one process for good. That the id
	// still holds the lock afterwards shows that it is the right one.
	handle, err := os.FindProcess(pid)
	if err != nil {
		return false, err
	}
	defer handle.Release() //nolint:errcheck // It only closes a descriptor.
	signal := syscall.SIGTERM
	for begun := time.Now(); time.Since(begun) < 10*stopGrace; time.Sleep(5 * time.Millisecond) {
		if holder, err := p.Holder(); holder != pid {
			return true, err
		}
		if time.Since(begun) > stopGrace {
			signal = syscall.SIGKILL
		}
		if err := handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return false, fmt.Errorf("cannot stop %s (process %d): %w", p.Name(), pid, err)
		}
	}
	return false, fmt.Errorf("%s (process %d) has outlived SIGKILL", p.Name(), pid)
}
