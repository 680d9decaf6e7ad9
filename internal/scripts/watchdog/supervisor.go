package watchdog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// inputBacklog is how many pieces of standard input one task may leave unread
// before it holds up the others.
const inputBacklog = 2048

// launchedName is the name that a supervisor takes once it has its launch.
const launchedName = "tutti-tasks"

// awaitsLaunch reports whether a process is a supervisor that has had no tasks.
func awaitsLaunch(pid int) bool {
	name, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/comm")) // One that has ended has no role either.
	return string(name) != launchedName+"\n" && roleOf(pid) == supervisorRole
}

// A supervisor is the process above one step's tasks on one agent. It has the owner's
// rights, and is itself below a watchdog, so the job's terms bind it. It stays until
// all that its tasks made is gone, and stops them if its caller goes.
type supervisor struct {
	link *step.Link
	// ranks has the tasks that are running, by process id. Starting guards it and inputs until all have started.
	ranks    map[int]int32
	inputs   []chan []byte
	starting sync.Mutex
	copying  sync.WaitGroup
	tree     tree
	wireUp   wireUp
	// terminal is nil unless the task has one.
	terminal *os.File
	// grace is the job's, within which a terminal must be hung up.
	grace time.Duration
	// leastGrace is what a task has from its SIGTERM, however the stop has come. It has mostGrace if the job is being
	// stopped here. If the caller does not say, that is left to the watchdog.
	leastGrace, mostGrace time.Duration
}

type exit struct {
	pid    int
	status syscall.WaitStatus
}

// tend runs the step that standard input describes, and reports on standard output. Complete fills in what the caller could not know.
func tend(grace time.Duration, complete func(*wire.Launch)) error {
	// Catching SIGPIPE outlives the caller, and unlike ignoring it is not inherited.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	s := &supervisor{grace: grace, link: step.NewLink(os.Stdin, os.Stdout), ranks: map[int]int32{}, wireUp: noWireUp{}}
	warmUp()
	launch := &wire.Launch{}
	for len(launch.Tasks) == 0 {
		order := &wire.ToTasks{}
		if s.link.Receive(order) != nil || order.GetLaunch() == nil {
			return nil //nolint:nilerr // The caller is gone, or could not reach all of its nodes.
		}
		proto.Merge(launch, order.GetLaunch())
	}
	// Until now a SIGTERM ends it, since one that it kept would stop a step that came much later.
	terminated, wasTold := notifyShutdown(syscall.SIGTERM)
	_ = os.WriteFile("/proc/self/comm", []byte(launchedName), 0) // Its tasks show that too.
	complete(launch)
	told := time.Duration(launch.Grace)
	s.grace = max(s.grace, told)
	s.leastGrace, s.mostGrace = max(told, core.KillGrace), max(s.grace, cmp.Or(told, core.LongestGrace))
	orders, mark := make(chan *wire.ToTasks), os.Getenv(step.MarkName)
	go s.listen(orders)
	release := step.TakeDevices(mark, launch.GetDevices())
	last := &wire.FromTasks{Body: &wire.FromTasks_Done{Done: true}}
	if err := s.start(launch); err != nil {
		last.Body = &wire.FromTasks_Refusal{Refusal: strings.ToValidUTF8(err.Error(), "?")}
	}
	endRelay := func() {}
	if launch.RelaysWishes {
		endRelay = s.relayWishes(mark)
	}
	s.watch(orders, terminated, step.Stopping(mark))
	release()
	s.copying.Wait()
	endRelay()
	if wasTold() {
		awaitStopping(mark)
	}
	if step.Stopping(mark) {
		return nil
	}
	s.link.Send(last)
	// A connection that is closed with anything unread may lose what was sent on it.
	for range orders { //nolint:revive // It only waits for the caller to close.
	}
	return nil
}

// warmUp does ahead of a launch what the libraries would do at their first use.
func warmUp() {
	// Its collector would compete with the tasks for the node's CPUs.
	debug.SetGCPercent(800)
	step.LoadCodecs()
	resetSignals()
	oomScore()
	step.Stopping(os.Getenv(step.MarkName))                   // Its watchdog's first answer is slow too.
	if self, err := os.FindProcess(os.Getpid()); err == nil { // That tries whether the kernel has descriptors for processes.
		_ = self.Release() // Nothing else has it.
	}
}

func (s *supervisor) listen(orders chan<- *wire.ToTasks) {
	defer close(orders)
	for {
		order := &wire.ToTasks{}
		if s.link.Receive(order) != nil {
			return
		}
		orders <- order
	}
}

// watch returns once no process is left. It never waits for the caller. Late says that the
// job was already being stopped when the tasks had started, so its SIGTERM may have missed them.
func (s *supervisor) watch(orders <-chan *wire.ToTasks, terminated <-chan os.Signal, late bool) {
	exits := make(chan exit)
	go reapAll(exits)
	var kill, tidy, idle <-chan time.Time
	spared, stopped := false, time.Time{}
	// Many programs give up their own cleaning at a second SIGTERM, so there is one.
	stop := func(signalled bool) {
		if kill == nil {
			kill, stopped = time.After(s.leastGrace), time.Now()
			if s.terminal != nil {
				haltShells()
				idle = time.Tick(idlePoll)
			}
			if !signalled {
				s.tree.signal(syscall.SIGTERM)
			}
		}
	}
	if late {
		stop(false)
	}
	for {
		select {
		case ended, more := <-exits:
			if !more {
				return
			}
			s.report(ended)
			if len(s.ranks) == 0 && tidy == nil {
				s.wireUp.close()
				tidy = time.After(killRetry) // Looking for leftovers is slow, and there are seldom any.
			}
		case order, more := <-orders:
			if !more {
				orders = nil
			}
			if !more || order.GetStop() {
				stop(false)
			}
			s.obey(order)
		case <-terminated:
			stop(true)
		case <-idle:
			if s.hangUp(time.Since(stopped)) {
				idle = nil
			}
		case <-tidy:
			s.leastGrace = core.KillGrace // Nothing has stopped the step, and these are only what its tasks have left.
			stop(false)
		case <-kill:
			if !spared && step.InGrace() {
				spared, kill = true, time.After(time.Until(stopped.Add(s.mostGrace)))
				continue
			}
			s.tree.kill()
			kill = time.After(killRetry)
		}
	}
}

func reapAll(exits chan<- exit) {
	defer close(exits)
	for {
		var status syscall.WaitStatus
		if pid, err := syscall.Wait4(-1, &status, syscall.WALL, nil); err == nil {
			exits <- exit{pid, status}
		} else if errors.Is(err, syscall.ECHILD) {
			return
		}
	}
}

func (s *supervisor) report(ended exit) {
	if rank, ok := s.ranks[ended.pid]; ok {
		delete(s.ranks, ended.pid)
		s.copying.Go(func() {
			s.link.Send(&wire.FromTasks{Rank: rank, Body: &wire.FromTasks_ExitCode{ExitCode: exitCode(ended.status)}})
		})
	}
}

func (s *supervisor) obey(order *wire.ToTasks) {
	switch body := order.GetBody().(type) {
	case *wire.ToTasks_Signal:
		for pid := range s.ranks {
			if body.Signal == int32(syscall.SIGINT) {
				pid = -pid // As from a terminal, since a shell heeds it only once its command has ended.
			}
			_ = syscall.Kill(pid, syscall.Signal(body.Signal)) // It may have just ended.
		}
	case *wire.ToTasks_Carried:
		go step.TellCarried(body.Carried)
	case *wire.ToTasks_Resize:
		s.resize(body.Resize)
	case *wire.ToTasks_WireUp:
		go s.wireUp.hear(body.WireUp)
	case *wire.ToTasks_Input:
		go func() {
			for _, input := range s.inputs {
				input <- body.Input
			}
			s.link.Send(&wire.FromTasks{Body: &wire.FromTasks_WantsInput{WantsInput: true}})
		}()
	}
}
