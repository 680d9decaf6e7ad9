// Package launch runs a whole site as processes on one machine, and lets
// benchmarks and tests inflict faults on them.
package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

// Options says what to start, and how.
type Options struct {
	// Dir is the site's folder: new, empty, or one to resume.
	Dir string
	// SiteFile defaults to the folder's own, and for a new site to Harrowgate.
	SiteFile string
	// Binary is the tutti program. It defaults to the running one.
	Binary string
	// Attached processes die with the caller. Others run until [Down].
	Attached bool
	// Test implies Attached, and turns on fault hooks and witness files.
	Test bool
	// Simulated has a test's site run none of the admin's programs.
	Simulated bool
	// NoArbiters has the work of its silent machines wait for the long fence.
	NoArbiters bool
	// Disposable means that the site will never be resumed, so it leaves no claim on its ports.
	Disposable bool
	// AgentsPerProcess, if it is over 1, has that many of a test's agents share each process.
	AgentsPerProcess int
	// WallOffset is added to every wall clock of a test, from its start. Site time
	// may disagree with them, so Up does not wait for warnings to pass.
	WallOffset time.Duration
	// Restart, if set, has the replicas that are running restarted one at a time. It
	// is told of each once that is back.
	Restart func(name string)
}

// A Site is a running site. Its methods may be called from any goroutine.
type Site struct {
	// Config is the site file's contents.
	Config *site.Site
	Folder folder.Folder
	// Admin is the creator's credential, whose file is Folder.Credential().
	Admin *pki.Credential
	// Authority issues further credentials.
	Authority *pki.Authority
	// Resumed reports that the folder already held the site.
	Resumed bool
	// Warning is what the schedulers still warned of when Up returned, or nil.
	Warning error
	// Drained describes each drain that has followed moved nodes to their new cluster.
	Drained []string

	options   Options
	processes map[core.Addr]*process
	// hosts has the processes that agents share, by the first agent of each.
	hosts  map[core.Addr]*host
	probes *probes
	// unlisted has the nodes that go back to a running agent, and that its cluster did not list as Up began.
	unlisted map[string]core.Addr
	// held is the folder's lock and the reservation of its ports.
	held []io.Closer
	// turn is held until Up returns.
	turn     io.Closer
	downOnce sync.Once
}

// Up starts those processes of a site that are not running, and returns once
// every scheduler answers and every node is up. If it fails, it stops them again,
// unless this is a restart.
func Up(ctx context.Context, options Options) (*Site, error) {
	dir, dirErr := filepath.Abs(options.Dir)
	self, selfErr := os.Executable()
	if err := errors.Join(dirErr, selfErr); err != nil {
		return nil, err
	}
	options.Binary = cmp.Or(options.Binary, self)
	options.Attached = options.Attached || options.Test
	s := &Site{Folder: folder.Folder(dir), options: options, processes: map[core.Addr]*process{}, hosts: map[core.Addr]*host{}}
	err := s.prepare(ctx)
	if err == nil {
		err = s.start(ctx)
	}
	if s.turn != nil {
		s.turn.Close()
	}
	if err != nil || !options.Attached {
		s.release()
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// prepare creates or reopens the folder, and finds which processes to start.
func (s *Site) prepare(ctx context.Context) error {
	config, text, err := s.Folder.ReadSite(s.options.SiteFile)
	if err != nil {
		return err
	}
	take := s.Folder.Lock
	if s.options.Restart != nil {
		take = s.Folder.LockCreated
	}
	lock, err := take()
	if err != nil {
		return err
	}
	s.Config, s.Resumed, s.held = config, s.Folder.Created(), append(s.held, lock)
	if s.Resumed {
		err = s.reopen(ctx, text)
	} else {
		err = s.create(text)
	}
	if err == nil {
		err = s.Folder.ConfirmClock()
	}
	if err != nil {
		return err
	}
	if s.Admin, err = pki.Load(s.Folder.Credential()); err != nil {
		return err
	}
	if !s.options.Disposable {
		s.Folder.ClaimPorts()
	}
	s.probes = newProbes(s.Admin)
	return nil
}

func (s *Site) create(text []byte) error {
	ports, err := s.Folder.Create(s.Config, text)
	if err != nil {
		return err
	}
	s.held = append(s.held, ports)
	if s.Authority, err = s.Folder.Authority(s.Config); err != nil {
		return err
	}
	return s.findStopped()
}

func (s *Site) reopen(ctx context.Context, text []byte) error {
	revision, err := s.Folder.Revise(s.Config, text)
	if err != nil {
		return err
	}
	s.Authority, s.held = revision.Authority, append(s.held, revision)
	if err := s.findStopped(); err != nil {
		return err
	}
	caller, err := admin.For(s.Authority)
	if err != nil {
		return err
	}
	if s.options.Restart != nil {
		err = s.checkRollable(ctx, caller, revision)
	} else {
		err = s.checkJoinable(text, revision.Edited)
	}
	if err == nil {
		err = cmp.Or(s.checkScripts(revision.Before), s.checkFormats(ctx, caller), s.checkElsewhere(ctx, caller, revision.Added))
	}
	if err == nil {
		err = MarkArrivals(s.Folder, s.Config, revision.Before)
	}
	if err == nil && s.options.Restart != nil {
		err = s.drainAhead(ctx, caller)
	} else if err == nil {
		s.noteUnlisted(ctx, caller)
	}
	if err == nil && s.options.Restart != nil {
		err = s.stopMoved(revision.Moved)
	}
	if err == nil {
		s.Drained = append(s.Drained, drainResliced(s.Config, revision.Before)...)
		err = revision.Save()
	}
	if err != nil {
		return err
	}
	return s.each(s.Addrs(), (*process).renew)
}

func (s *Site) findStopped() error {
	s.turn = s.Folder.Starting()
	for _, addr := range s.wanted() {
		if err := s.claimIfStopped(addr); err != nil {
			return err
		}
	}
	return nil
}

// claimIfStopped makes a process one to start, if it is not running or its credential is revoked.
func (s *Site) claimIfStopped(addr core.Addr) error {
	p := newProcess(s, addr)
	pid, err := p.folder.SettledHolder()
	if err == nil && (pid == 0 || p.folder.Revoked(s.Authority)) {
		s.processes[addr], p.inherited = p, watchdog.Recorded(p.folder.Data())
	}
	return err
}

// checkJoinable refuses to join running processes unless that only fills their
// gaps: all must have the same site file, and a test must own every one.
func (s *Site) checkJoinable(text []byte, edited bool) error {
	if len(s.processes) == len(s.wanted()) {
		return nil
	}
	old, err := os.ReadFile(s.Folder.SiteFile())
	if err == nil && (len(s.processes) == 0 || s.options.Attached || string(old) != string(text) || edited) {
		err = fmt.Errorf("%s is already in use: its site is running. `tutti restart` applies a new site file, and `tutti down` stops it", s.Folder)
	}
	return err
}

var errStopped = errors.New("`tutti down` has stopped the site")

func (s *Site) start(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() {
		if s.Folder.AwaitStopping(ctx) {
			cancel(errStopped)
		}
	})
	switch err := s.startAll(ctx); {
	case errors.Is(context.Cause(ctx), errStopped):
		return errors.Join(errStopped, s.each(s.Addrs(), (*process).retire))
	case err == nil:
		return nil
	case s.options.Restart != nil:
		return fmt.Errorf("the restart has stopped short, and can be run again: %w", err)
	default:
		return errors.Join(fmt.Errorf("the site did not start: %w", err), s.each(s.Addrs(), (*process).takeBack))
	}
}

func (s *Site) startAll(ctx context.Context) error {
	await := s.awaitStart
	if s.options.Test && s.options.WallOffset == 0 {
		await = s.AwaitReady
	}
	later := s.heldBack()
	err := s.each(slices.DeleteFunc(s.Addrs(), func(a core.Addr) bool { return later[a] }), (*process).start)
	if err == nil && s.options.Restart != nil {
		err = s.roll(ctx)
	}
	if err == nil {
		err = s.startMoved(ctx, later)
	}
	if err == nil {
		err = await(ctx)
	}
	if err != nil {
		return err
	}
	return s.startVacant(ctx)
}

func (s *Site) release() {
	for _, c := range s.held {
		c.Close()
	}
	s.held = nil
}

// Addrs lists the processes that Up started.
func (s *Site) Addrs() []core.Addr {
	var addrs []core.Addr
	for _, addr := range folder.Addrs(s.Config) {
		if s.processes[addr] != nil {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// each acts on some processes at the same time.
func (s *Site) each(addrs []core.Addr, act func(*process) error) error {
	errs := make([]error, len(addrs))
	var wg sync.WaitGroup
	for i, addr := range addrs {
		if p := s.processes[addr]; p == nil {
			errs[i] = fmt.Errorf("%+v is not a process that this launcher started", addr)
		} else {
			wg.Go(func() { errs[i] = p.locked(act) })
		}
	}
	wg.Wait()
	return errors.Join(errs...)
}
