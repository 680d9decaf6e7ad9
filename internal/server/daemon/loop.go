package daemon

import (
	"context"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// batchSize bounds what one batch takes from each source.
	batchSize = 1024
	// agentBatch takes its place on an agent.
	agentBatch = 64
	// agentTime bounds the time that a batch spends on agents' messages. Saving and sending
	// what follows from them takes about as long again.
	agentTime = 4 * time.Millisecond
	// maxSleep bounds the error of Go's timers, which stop while a machine sleeps.
	maxSleep = time.Second
	// slowBatch is long enough to put heartbeats at risk.
	slowBatch = 250 * time.Millisecond
)

// A delivery without an envelope says that its sender's connection has ended, or that its sender is gone.
type delivery struct {
	from     core.Addr
	envelope *wire.Envelope
	gone     bool
}

// An inbox holds what has come for the loop. Replicas have a channel of their
// own, so that neither agents nor partners can delay a heartbeat.
type inbox struct {
	replicas, agents chan delivery
	// calls is signalled when clients' calls are waiting.
	calls  chan struct{}
	closed chan struct{}
}

func newInbox(size int) *inbox {
	return &inbox{
		replicas: make(chan delivery, size),
		agents:   make(chan delivery, size),
		calls:    make(chan struct{}, 1),
		closed:   make(chan struct{}),
	}
}

func (in *inbox) deliver(from core.Addr, envelope *wire.Envelope) {
	in.put(delivery{from: from, envelope: envelope})
}

func (in *inbox) put(d delivery) {
	queue := in.replicas
	if d.from.Agent != 0 || d.from.Partner() != 0 {
		queue = in.agents
	}
	select {
	case queue <- d:
	case <-in.closed:
	}
}

// drainAgents takes what agents have sent, for up to agentTime. One relay's envelope may have hundreds of messages.
func (in *inbox) drainAgents(take func(delivery)) {
	begun := time.Now()
	for left := len(in.agents); left > 0 && time.Since(begun) < agentTime; left-- {
		take(<-in.agents)
	}
}

func (in *inbox) hungUp(peer core.Addr) { in.deliver(peer, nil) }

func (in *inbox) gone(peer core.Addr) { in.put(delivery{from: peer, gone: true}) }

func (in *inbox) wake() {
	select {
	case in.calls <- struct{}{}:
	default:
	}
}

func (in *inbox) close() { close(in.closed) }

// drive is the one goroutine that calls a process. Each batch is everything that
// has come since the last, so batches grow with the load and nothing waits for
// one to fill. It returns when ctx ends or the process fails.
func (w *world) drive(ctx context.Context, process core.Process) error {
	defer close(w.over)
	replica, _ := process.(*servingReplica)
	deliver := func(d delivery) {
		switch {
		case w.hooks.faults().cutsOff(d.from):
		case d.envelope != nil:
			process.Deliver(d.from, d.envelope)
		case replica == nil:
		case d.gone:
			replica.Gone(d.from)
		default:
			replica.HungUp(d.from)
		}
	}
	run := func(task func()) { task() }
	pulses := newStandIn(w.pulse)
	defer pulses.end()
	timer := time.NewTimer(0)
	for {
		var first delivery
		var delivered bool
		var task func()
		select {
		case <-ctx.Done():
			return nil
		case first, delivered = <-w.inbox.replicas:
		case first, delivered = <-w.inbox.agents:
		case task = <-w.tasks:
		case <-w.inbox.calls:
		case <-timer.C:
		}
		w.hooks.awaitResume(ctx)
		if ctx.Err() != nil {
			return nil
		}
		begun := time.Now()
		w.quick.catchUp(leastSleep)
		if replica != nil && replica.Leads() {
			pulses.begin()
		}
		if delivered {
			deliver(first)
		} else if task != nil {
			task()
		}
		drain(w.inbox.replicas, deliver)
		w.inbox.drainAgents(deliver)
		drain(w.tasks, run)
		due, err := process.Advance()
		pulses.end()
		if err != nil {
			return err
		}
		took := time.Since(begun)
		if replica != nil && replica.Leads() {
			replica.monitor.batches.Observe(took.Seconds())
		}
		if took > slowBatch {
			w.log.Warn("a batch was slow", "took", took)
		}
		sleep := due.Sub(w.Mono())
		if w.mayOversleep == nil || !w.mayOversleep() {
			sleep = min(sleep, maxSleep)
		}
		timer.Reset(sleep)
	}
}

// drain takes what is in a channel now, and nothing that comes meanwhile.
func drain[T any](queue <-chan T, take func(T)) {
	for range len(queue) {
		take(<-queue)
	}
}
