// Package watchdog runs real scripts, on Linux. Each has a process of its own,
// its watchdog, which starts it within its window, stops it at its lease or
// limit, and records how it ended. It does so whatever happens to the agent.
//
// [Scripts] is the agent's side, and [Main] is the watchdog's.
package watchdog

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/step"
)

// orphanPatience is how long a new agent waits for what dead watchdogs have left to be killed.
const orphanPatience = 30 * time.Second

// Now reads the clock of every time in an order.
func Now() core.Time { return step.Now() }

// Scripts implements agent.Scripts. Its methods are called from the agent's
// goroutine, whose clock must be [Now].
type Scripts struct {
	// Links, if set before the first Start, is the folder for [jobenv.WithCommands].
	Links string
	// Host gets its boards from UseBoards.
	Host Host
	// Occupied, if set by then too, says why the machine may launch nothing. It is called on any goroutine.
	Occupied func() error

	// surroundings is set if this is an agent with no control group.
	surroundings string
	// slices describes each of its nodes that is one.
	slices map[string]*wire.Slices

	dir, boot  string
	tmp        string // where owners keep their copies of scripts
	cgroup     cgroup // the one above all scripts', if any
	background func(work, done func())
	adopted    []*wire.StartShare
	handles    map[uint64]*handle
	reserved   map[uint64]*reservation
	tunnels    map[uint64]tunnelEnd
	logins     keptLogins
	listening  bool
	checks     singleflight.Group
	lookAt     core.Time // when News next looks for stalled watchdogs
	damage     error     // names the records that cannot be read, and have no watchdog
	damaged    []folder
	newer      error // names a record that a later version has left, and that has no watchdog

	// draining counts the tunnels of forgotten scripts that still carry their last bytes.
	draining sync.WaitGroup

	mu     sync.Mutex
	news   []*wire.ShareState
	posted chan struct{} // holds a token when there may be news
	closed chan struct{}
}

// Open takes charge of the scripts that are recorded in dir, which it creates.
// Background is the agent's core.World.Background.
func Open(dir string, background func(work, done func())) (*Scripts, error) {
	s, err := openReadable(dir, background)
	if err != nil {
		return nil, err
	}
	if s.newer != nil {
		return nil, errors.Join(s.newer, s.Close())
	}
	for _, f := range s.damaged { // They are as good as lost, and their scripts have been killed as such.
		if err := f.remove(); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

// openReadable is Open, but passes over the records that it notes in damage.
func openReadable(dir string, background func(work, done func())) (*Scripts, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// Watchdogs are known by their folders' paths, so there must be one spelling.
	if dir, err = filepath.EvalSymlinks(dir); err != nil {
		return nil, err
	}
	s := &Scripts{
		dir: dir, tmp: os.TempDir(), boot: string(boot), Occupied: func() error { return nil }, background: background, reserved: map[uint64]*reservation{},
		handles: map[uint64]*handle{}, tunnels: map[uint64]tunnelEnd{}, posted: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	if err := s.adoptAll(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	// After a lost or old disk, a script may still be running that nothing here
	// records. Its watchdog is stopping it, and until then the node is not empty.
	for anyWatchdog(func(f folder) bool { return filepath.Dir(string(f)) == dir && !s.guards(f) }) {
		time.Sleep(killRetry)
	}
	// Such a watchdog leaves its record again as it goes.
	if err := s.adoptAll(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.killUnrecorded()
	s.awaitDead()
	return s, nil
}

// awaitDead keeps the agent's first report from calling a script running that died with its
// watchdog. Orphans that cannot be killed must not keep the agent from its other work.
func (s *Scripts) awaitDead() {
	timeout := time.After(orphanPatience)
	for _, w := range s.handles {
		if !w.died() {
			continue
		}
		select {
		case <-w.concluded:
		case <-timeout:
			return
		}
	}
}

func (s *Scripts) adoptAll() error {
	entries, err := os.ReadDir(s.dir)
	known := map[folder]bool{}
	s.damage, s.damaged = nil, nil
	for _, w := range s.handles {
		known[w.folder] = true
	}
	for _, entry := range entries {
		if f := folder(filepath.Join(s.dir, entry.Name())); !known[f] && err == nil {
			err = s.adopt(f)
		}
	}
	return err
}

func (s *Scripts) guards(f folder) bool {
	return slices.ContainsFunc(s.adopted, func(order *wire.StartShare) bool { return s.handles[order.Share].folder == f })
}

func (s *Scripts) adopt(f folder) error {
	spec, err := f.spec()
	switch damaged := errors.Is(err, errDamaged); {
	case errors.Is(err, fs.ErrNotExist), damaged && anyWatchdog(func(other folder) bool { return other == f }):
		// It was being made or removed, or is as good as lost. A watchdog that finds it gone stops its script.
		return f.remove()
	case damaged:
		s.damaged = append(s.damaged, f)
		s.damage = errors.Join(s.damage, fmt.Errorf("%w, and its watchdog is gone: see that nothing of its job runs here, and then remove %s", err, f))
		return nil
	case errors.Is(err, errNewer) && !anyWatchdog(func(other folder) bool { return other == f }):
		s.newer = fmt.Errorf("%w. If the site has been restored since, remove %s", err, f)
		return nil
	case err != nil:
		return err
	}
	w := s.newHandle(f, spec)
	if saved := f.report(spec.Order.Share); saved.Pid != 0 && saved.Latest == 0 && !w.died() {
		return fmt.Errorf("job %d is still running here under a version of format 4 or earlier: wait for its end, or send its watchdog SIGTERM, as process %d", spec.Order.Job, saved.Pid)
	}
	s.adopted = append(s.adopted, spec.Order)
	if w.passOn() {
		go w.follow()
		go w.lendProgram()
	} else {
		w.conclude()
	}
	return nil
}

// UseCgroups gives each later script a control group below this process's own, if that has
// been delegated to it. It returns the folder of that group, or nothing.
func (s *Scripts) UseCgroups() string {
	s.takeCgroup(delegatedCgroup())
	return string(s.cgroup)
}

// Close lets go of the scripts, which run on.
func (s *Scripts) Close() error {
	if !s.isClosed() {
		close(s.closed)
	}
	return nil
}

// Adopt returns the orders of the scripts that Open found.
func (s *Scripts) Adopt() []*wire.StartShare { return s.adopted }

// Start gives a script to a new watchdog.
func (s *Scripts) Start(order *wire.StartShare) {
	endpoint, reserved := s.takePort(order)
	order, found := withFreePort(order)
	order, ports := withFarPorts(order)
	spec := s.newSpec(s.logins.addTo(order))
	spec.HasEndpoint = endpoint != nil
	w := s.newHandle(folder(filepath.Join(s.dir, fmt.Sprintf("%016x", order.Share))), spec)
	s.openTunnels(w, ports)
	go w.start(endpoint, cmp.Or(found, reserved))
}

func (s *Scripts) newSpec(order *wire.StartShare) *rows.WatchdogSpec {
	name := "tutti-script-" + rand.Text()
	return &rows.WatchdogSpec{
		Version: formatVersion, Order: order, Boot: s.boot, Links: s.Links, Tag: s.brood().tag(), Surroundings: s.surroundings,
		Scratch: filepath.Join(s.tmp, name), Cgroup: string(s.above(order).child(s.brood().groupName())),
	}
}

// Extend passes a lease on. News tells when the watchdog has it.
func (s *Scripts) Extend(order *wire.ExtendShare) {
	s.handles[order.Share].ask(watch.Request{Lease: order.Lease})
}

// Renew puts a script's fence off, and thaws it if it is frozen.
func (s *Scripts) Renew(renewal *wire.Renewal) {
	s.handles[renewal.Share].ask(watch.Renewing(renewal))
}

// Kill asks for a script to be stopped, or never started.
func (s *Scripts) Kill(order *wire.KillShare) {
	w := s.handles[order.Share]
	w.ask(watch.Request{Kill: order.Outcome, AtOnce: order.AtOnce})
	if !order.Deferred && w.spec.Order.Task.GetStopOrder() > 0 {
		w.tell(&wire.ToAgent{Body: &wire.ToAgent_Kill{Kill: order}})
	}
	if order.Outcome != wire.Outcome_OUTCOME_COMPLETED {
		w.givenUp.Store(true)
	}
}

// Introduce leaves a roster for the script's watchdog.
func (s *Scripts) Introduce(roster *wire.Roster) {
	name := rosterFile
	if roster.Places != nil {
		name = placesFile
	} else if len(roster.Endpoints) == 0 {
		name = swapFile
	}
	s.handles[roster.Share].leave(name, roster)
}

// Signal leaves users' signals for the script's watchdog.
func (s *Scripts) Signal(order *wire.SignalShare) {
	s.handles[order.Share].tell(&wire.ToAgent{Body: &wire.ToAgent_Signal{Signal: order}})
}

// Forget removes the record of a script that has ended.
func (s *Scripts) Forget(share uint64) {
	f := s.handles[share].folder
	delete(s.handles, share)
	s.closeTunnels(share)
	// A record that is left behind is reported, and forgotten, after the next restart.
	s.background(func() { _ = f.forget() }, func() {})
}

// News returns the states that scripts have reached since the last call.
func (s *Scripts) News() []*wire.ShareState {
	if !s.listening && len(s.handles) > 0 {
		s.listening = true
		s.background(func() {
			select {
			case <-s.posted:
			case <-s.closed:
			}
		}, func() { s.listening = s.isClosed() })
	}
	// After a pause of the agent, this comes before any goroutine has heard its watchdog again.
	if now := Now(); now >= s.lookAt {
		s.lookAt = now.Add(longestNap)
		s.mu.Lock()
		for _, w := range s.handles {
			w.restate(nil)
		}
		s.mu.Unlock()
	}
	return s.tellTunnels(s.takeNews())
}

func (s *Scripts) isClosed() bool {
	select {
	case <-s.closed:
		return true
	default:
		return false
	}
}

func (s *Scripts) takeNews() []*wire.ShareState {
	s.mu.Lock()
	defer s.mu.Unlock()
	news := s.news
	s.news = nil
	return news
}

func (s *Scripts) postEnd(w *handle, state *wire.ShareState) {
	s.mu.Lock()
	s.news, w.posted = append(s.news, state), nil
	s.mu.Unlock()
	nudge(s.posted)
}

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
