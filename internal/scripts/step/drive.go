package step

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// notice is how long a caller that is told to stop waits before it tells its tasks.
	// If the job is being stopped, they will have had their one SIGTERM by then.
	notice = 500 * time.Millisecond
	// failuresShown is how many failed tasks are named.
	failuresShown = 10
)

// A driver follows the tasks of one step.
type driver struct {
	*Job
	parts    []*Part
	tasks    []*task
	taskSets []*taskSet
	streams  *streams
	hub      *hub
	stop     func()
	memory   OOMWatch
	// shrunk ends once the job has gone on without one of the step's nodes.
	shrunk context.Context

	mu    sync.Mutex
	codes []int // by rank
	errs  []error
	least int // the least exit code that errs call for
	// lost has the nodes whose loss may be about to stop the job, and orphaned says that the caller's own supervisor was killed.
	lost     []lostError
	orphaned bool
	caught   syscall.Signal
	// collapse is why the tasks' MPI world was stopped. It stands for all of their exit codes.
	collapse *collapse
}

// drive starts a step on all of its agents, once it has reached them all.
func (j *Job) drive(parts []*Part, tasks []*task) (int, error) {
	streams, err := j.openStreams(parts, tasks)
	if err != nil {
		return 1, err
	}
	d := &driver{Job: j, parts: parts, tasks: tasks, streams: streams, codes: make([]int, len(tasks)), shrunk: context.Background()}
	for _, p := range parts {
		d.taskSets = append(d.taskSets, p.taskSets...)
		defer p.chooseForwarders().close()
	}
	d.stop = sync.OnceFunc(func() {
		d.hub.stopping()
		tell(d.taskSets, &wire.ToTasks{Body: &wire.ToTasks_Stop{Stop: true}})
		j.partners.leave()
	})
	d.hub = newHub(tasks, j.partners.with(d.taskSets), d.collapsed, j.Warn)
	defer d.followRoster()()
	return d.conclude(d.connect())
}

// GiveUp returns as Run does, for a step that failed before it began.
func (j *Job) GiveUp(err error) (int, error) {
	d := &driver{Job: j, shrunk: context.Background()}
	d.fail(err, 1)
	return d.conclude(false)
}

func (d *driver) conclude(connected bool) (int, error) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2)
	defer signal.Stop(signals)
	if connected {
		d.run(signals)
		d.hub.concluded(d.parts)
		d.settleBlame()
	}
	if d.caught == 0 && len(d.lost) > 0 {
		d.linger(signals)
	}
	return d.verdict()
}

// catch reports whether a signal is the first that asks the step to stop.
func (d *driver) catch(sig syscall.Signal) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	first := d.caught == 0 && sig != syscall.SIGUSR1 && sig != syscall.SIGUSR2
	if first {
		d.caught = sig
	}
	return first
}

func (d *driver) connect() bool {
	ctx, cancel := context.WithTimeout(d.shrunk, Endurance)
	defer cancel()
	all, ctx := errgroup.WithContext(ctx)
	for _, f := range d.taskSets {
		all.Go(func() error {
			if err := f.connect(ctx, f.group.patience()); err != nil {
				return fmt.Errorf("cannot run tasks on %s: %w", f.name, f.explain(err))
			}
			return nil
		})
	}
	err := all.Wait()
	d.fail(err, 1)
	return err == nil
}

func (d *driver) run(signals <-chan os.Signal) {
	d.launched, d.memory = true, WatchOOM(OOMCounter())
	var launching, following sync.WaitGroup
	for i, f := range d.taskSets {
		go f.hangUpIfDropped()
		if f.call != nil {
			go f.moveAfter(forwardPatience + time.Duration(i)*moveGap)
		}
		launching.Go(func() { f.link.Send(&wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: f.launch}}) })
	}
	launching.Wait()
	d.partners.listen(d)
	for _, f := range d.taskSets {
		following.Go(func() { d.follow(f) })
	}
	for input, readers := range d.streams.readers {
		go feed(input, readers)
	}
	finished := make(chan struct{})
	go func() {
		following.Wait()
		d.partners.finish(d.isWell())
		close(finished)
	}()
	var limit, giveUp <-chan time.Time
	if shortest := shortestLimit(d.parts); shortest > 0 {
		limit = time.After(shortest)
	}
	for {
		select {
		case <-finished:
			return
		case <-giveUp:
			if !InGrace() {
				return
			}
		case <-limit:
			d.fail(errors.New("the step reached its time limit"), 1)
			d.stop()
		case caught := <-signals:
			if d.heed(caught.(syscall.Signal)) {
				giveUp = time.After(d.longestGrace() + core.KillGrace)
				time.AfterFunc(notice, d.stop)
			}
		}
	}
}

func (d *driver) longestGrace() (grace time.Duration) {
	for _, p := range d.parts {
		grace = max(grace, time.Duration(p.launch.Grace))
	}
	return grace
}

// heed passes a signal on if it is for the tasks, and returns as catch does.
func (d *driver) heed(sig syscall.Signal) bool {
	pass, stop := sig == syscall.SIGUSR1 || sig == syscall.SIGUSR2, true
	if sig == syscall.SIGINT {
		pass, stop = d.parts[0].Interrupts.Hear(d.Stderr)
	}
	if pass && d.caught == 0 {
		tell(d.taskSets, &wire.ToTasks{Body: &wire.ToTasks_Signal{Signal: int32(sig)}})
	}
	return stop && d.catch(sig)
}

// follow stays with one agent's tasks to their end.
func (d *driver) follow(f *taskSet) {
	err := f.explain(f.follow(d.hear))
	if err == nil {
		return
	}
	code := NotStarted
	if _, lost := errors.AsType[lostError](err); lost && f.supervisor != nil && !Stopping(os.Getenv(MarkName)) {
		_ = f.supervisor.Wait() // Its state says more.
		switch end := f.supervisor.ProcessState; {
		case end.Exited():
			// It has the script's limits and environment, so another attempt would do no better.
			err, code = errors.New("the process above its tasks crashed"), 1
		case d.memory.Explains(end):
			err = ErrOutOfMemory
		default:
			d.mu.Lock()
			d.orphaned = true
			d.mu.Unlock()
		}
	}
	if err.Error() == ErrOutOfMemory.Error() { // From another node it comes as text.
		code = 128 + int(syscall.SIGKILL)
	}
	if errors.Is(err, errNodeLost) {
		code = 1
	}
	if !errors.Is(err, errPartEnded) {
		d.fail(fmt.Errorf("%s: %w", f.name, err), code)
		time.AfterFunc(notice, d.stop)
		return
	}
	// The other groups' tasks go on, unless they are ranks of one world with these.
	d.fail(fmt.Errorf("%s: %w", f.name, err), 1)
	for _, member := range f.launch.Tasks {
		if !d.hub.hasExited(member.Rank) {
			d.exited(member.Rank, 128+int(syscall.SIGKILL))
		}
	}
}

func shortestLimit(parts []*Part) (limit time.Duration) {
	for _, p := range parts {
		if p.Limit > 0 {
			limit = min(cmp.Or(limit, p.Limit), p.Limit)
		}
	}
	return limit
}

// tell sends an order, and does not wait.
func tell(taskSets []*taskSet, order *wire.ToTasks) {
	links := make([]*Link, len(taskSets))
	for i, f := range taskSets {
		links[i] = f.link
	}
	sendAll(links, order)
}

func (d *driver) hear(from *taskSet, news *wire.FromTasks) {
	if news.Rank < 0 || int(news.Rank) >= len(d.codes) {
		return
	}
	if d.partners.isOwn(from) && news.GetWireUp().GetBarrier() != nil {
		d.partners.arrive(d.hub, from, news)
		return
	}
	d.partners.share(from, news)
	switch body := news.Body.(type) {
	case *wire.FromTasks_WireUp:
		d.hub.hear(from, body.WireUp)
	case *wire.FromTasks_ExitCode:
		d.exited(news.Rank, int(body.ExitCode))
	default:
		if err := d.streams.write(news); err != nil {
			d.fail(fmt.Errorf("cannot write the output: %w", err), 1)
			d.stop()
		}
	}
}

func (d *driver) exited(rank int32, code int) {
	d.mu.Lock()
	d.codes[rank] = code
	d.mu.Unlock()
	d.hub.exited(rank, code)
	if code != 0 && slices.ContainsFunc(d.parts, func(p *Part) bool { return p.KillOnBadExit }) {
		time.AfterFunc(notice, d.stop)
	}
}

// isWell reports whether the step has had no trouble of its own so far.
func (d *driver) isWell() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.errs == nil && d.collapse == nil && d.caught == 0
}

// collapsed stops the step, whose ranks would otherwise wait for ever. If it is already
// being stopped for a reason of its own, that is why they went.
func (d *driver) collapsed(c *collapse) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.ContainsFunc(d.errs, func(err error) bool { return !errors.Is(err, errPartEnded) }) && d.collapse == nil && d.caught == 0 {
		d.collapse = c
		time.AfterFunc(notice, d.stop)
	}
}

// settleBlame is for when all the tasks have been heard. The hub calls the driver, so it is not called under the driver's lock.
func (d *driver) settleBlame() {
	d.mu.Lock()
	heard := d.collapse
	d.mu.Unlock()
	if heard != nil {
		cause := d.hub.blame(heard)
		d.mu.Lock()
		d.collapse = cause
		d.mu.Unlock()
	}
}

// fail notes trouble of the step's own, and the least exit code that it calls for.
func (d *driver) fail(err error, code int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if lost, isLost := errors.AsType[lostError](err); isLost {
		code, lost.error = 1, err
		if !lost.waited {
			d.lost = append(d.lost, lost)
		}
	}
	if err != nil {
		d.least = max(d.least, code)
		if len(d.errs) < failuresShown {
			d.errs = append(d.errs, err)
		}
	}
}

func (d *driver) verdict() (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.collapse != nil {
		return d.collapse.code, errors.Join(append([]error{d.collapse.cause}, d.errs...)...)
	}
	worst, failed := d.least, 0
	for rank, code := range d.codes {
		worst = max(worst, code)
		if code == 0 {
			continue
		}
		failed++
		if failed <= failuresShown {
			d.errs = append(d.errs, fmt.Errorf("%s exited with code %d", d.tasks[rank], code))
		}
	}
	if failed > failuresShown {
		d.errs = append(d.errs, fmt.Errorf("%d more tasks failed", failed-failuresShown))
	}
	if d.caught != 0 {
		worst = cmp.Or(worst, 128+int(d.caught))
		d.errs = append(d.errs, fmt.Errorf("the step was stopped: %s", d.caught))
	}
	return worst, errors.Join(d.errs...)
}
