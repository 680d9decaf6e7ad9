package launch

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/upkeep/folder"
)

// A process is a replica or an agent, through all its lives. Its methods are
// called through locked.
type process struct {
	site   *Site
	addr   core.Addr
	folder folder.Process
	// host is nil unless it is an agent that shares a process. Its life is then the host's.
	host *host
	// through is the last agent that it runs, if it is such a host.
	through int
	// inherited names the scripts that an agent had before this launcher.
	inherited []string

	mu sync.Mutex
	// life is nil from when the launcher kills the process until it restarts it.
	life *life
	// kills and pauses count the faults in force, since faults may overlap.
	kills, pauses int
	hooked        hookedFaults
	// retired means that the site is down, so nothing may start again.
	retired bool
	// past and crash come from earlier lives.
	past  Usage
	crash error
}

// A life is one run of a process.
type life struct {
	cmd   *exec.Cmd
	hooks *hookPipe
	// ended is closed once the process has been reaped.
	ended chan struct{}
}

func newProcess(s *Site, addr core.Addr) *process {
	always := hookedFaults{{Skew: s.options.WallOffset, Simulated: s.options.Simulated, NoArbiters: s.options.NoArbiters}}
	return &process{site: s, addr: addr, host: s.hostOf(addr), folder: s.Folder.Process(s.Config, addr), hooked: always}
}

func (p *process) locked(act func(*process) error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return act(p)
}

func (p *process) command() *exec.Cmd {
	s := p.site
	role, number := "replica", p.addr.Replica
	if p.addr.Agent != 0 {
		role, number = "agent", p.addr.Agent
	}
	args := []string{role, s.Config.GroupName(p.addr.Group), strconv.Itoa(number), "--dir", string(s.Folder)}
	if p.through != 0 {
		args = append(args, "--through", strconv.Itoa(p.through))
	}
	if s.options.Test {
		args = append(args, "--test-hooks", "--witness", s.witnessDir())
	}
	cmd := exec.Command(s.options.Binary, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if s.options.Attached {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	return cmd
}

// renew replaces a revoked credential, and stops whatever is still using it. It also replaces one with old addresses.
func (p *process) renew() error {
	if !p.folder.Revoked(p.site.Authority) {
		return p.folder.Readdress(p.site.Config, p.site.Authority)
	}
	if _, err := stopHolder(p.folder); err != nil {
		return err
	}
	return p.folder.Issue(p.site.Authority, p.addr)
}

func (p *process) start() error {
	if p.life != nil || p.retired {
		return nil
	}
	if p.host != nil {
		return p.host.admit(p)
	}
	l, err := p.spawn()
	if err != nil {
		return err
	}
	p.life = l
	if l.hooks != nil {
		l.hooks.send(p.hooked.faults())
	}
	return nil
}

func (p *process) spawn() (*life, error) {
	log, err := p.folder.OpenLog()
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if !p.site.options.Attached {
		if err := folder.MarkSpawned(log); err != nil {
			return nil, err
		}
	}
	l := &life{cmd: p.command(), ended: make(chan struct{})}
	l.cmd.Stderr = log
	if p.site.options.Test {
		var theirs io.Closer
		if l.hooks, theirs, err = attachHooks(l.cmd); err != nil {
			return nil, err
		}
		defer theirs.Close()
	}
	started := make(chan error)
	go l.run(started)
	if err := <-started; err != nil {
		return nil, fmt.Errorf("cannot start %s: %w", p.folder.Name(), err)
	}
	return l, nil
}

func (l *life) run(started chan<- error) {
	// The kernel sends Pdeathsig when the starting thread ends, so that thread is
	// kept for as long as the process lives. It is then unlocked, or Go would end
	// it, and with it any process that other code had started from it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(l.ended)
	defer l.hooks.close()
	err := l.cmd.Start()
	started <- err
	if err == nil {
		_ = l.cmd.Wait() // ProcessState has the result.
	}
}

func (l *life) over() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}

func (p *process) running() bool { return p.life != nil && !p.life.over() }

func (p *process) signal(signal syscall.Signal) error {
	if p.life == nil {
		return nil
	}
	if err := p.life.cmd.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (p *process) kill() error {
	if p.life == nil {
		return nil
	}
	if p.host != nil {
		p.life = nil
		return p.host.dismiss(p)
	}
	p.crash, p.past = p.crashed(), p.usage()
	if err := p.signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.life.ended
	p.life = nil
	return nil
}

func (p *process) retire() error {
	p.retired = true
	if p.host != nil {
		return p.host.locked((*process).retire)
	}
	return p.kill()
}

// takeBack is retire for a start that has failed. Scripts from before it run on.
func (p *process) takeBack() error {
	if err := p.retire(); err != nil || p.addr.Agent == 0 {
		return err
	}
	if pid, err := p.folder.Holder(); pid != 0 || err != nil || len(watchdog.Recorded(p.folder.Data())) == 0 {
		return err
	}
	return watchdog.StopAllBut(p.folder.Data(), p.inherited)
}

// freeze returns once every thread of the process has stopped.
func (p *process) freeze() error {
	if p.host != nil {
		return p.host.update(p)
	}
	if err := p.signal(syscall.SIGSTOP); err != nil || !p.running() {
		return err
	}
	for {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, p.life.cmd.Process.Pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if err == nil || errors.Is(err, unix.ECHILD) {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// crashed describes the first time that the process ended without being killed
// by the launcher, or returns nil.
func (p *process) crashed() error {
	if p.host != nil {
		return p.host.crashed(p)
	}
	if p.crash != nil || p.life == nil || !p.life.over() {
		return p.crash
	}
	log, _ := os.ReadFile(p.folder.Log()) // The exit status will do without it.
	return fmt.Errorf("%s ended (%s): %s\nIts log is %s",
		p.folder.Name(), p.life.cmd.ProcessState, lastWords(string(log)), p.folder.Log())
}

// lastWords returns the first line that follows a log's last record, which is
// where an error message or a panic begins, or else that record.
func lastWords(log string) string {
	lines := strings.Split(strings.TrimSpace(log[strings.LastIndex(log, "\ntime=")+1:]), "\n")
	if len(lines) > 1 && strings.HasPrefix(lines[0], "time=") {
		return lines[1]
	}
	return lines[0]
}

// Crashes names the processes that have ended without being told to, or returns
// nil. A test that has finished should expect nil.
func (s *Site) Crashes() error { return s.each(s.Addrs(), (*process).crashed) }
