package sim

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/facility"
	"tutti/internal/lab/scriptsim"
	"tutti/internal/replication/replica"
	"tutti/internal/replication/session"
	"tutti/internal/scheduling/agent"
)

const (
	// restartDelay is how long a process that has exited stays down.
	restartDelay = time.Second
	// Background work, which is mostly a write and its fsync, takes this long.
	leastWork = 100 * time.Microsecond
	mostWork  = 2 * time.Millisecond
)

// A process is one replica or agent across its restarts, with its machine.
type process struct {
	sim      *full
	addr     core.Addr
	facility *facility.Facility
	actor    *actor
	clock    machineClock
	// disk is nil for an agent.
	disk *disk
	// machine is set for an agent that runs scripts.
	machine *scriptsim.Machine
	// life is nil while the process is down.
	life *life
	// downs and pauses count the faults that keep it down or paused.
	downs, pauses int
}

// A life is one run of a process, and its core.World.
type life struct {
	*process
	core.Process
	// One of these is the Process, or is inside it.
	replica  *replica.Replica
	agent    *agent.Agent
	partners []core.Partner
	// backlog holds what has arrived during a pause.
	backlog []func()
	// ledAt is when its latest scheduler started, and rows are the newest one's live rows.
	ledAt core.Time
	rows  map[core.Key]bool
	// work is what its present batch has done.
	work int
}

func (f *full) newProcess(addr core.Addr) *process {
	p := &process{sim: f, addr: addr, facility: f.facilities.Of(addr.Group)}
	p.actor = f.newActor(f.name(addr), p.advance)
	p.reboot()
	if addr.Agent == 0 {
		p.disk = newDisk()
	}
	return p
}

func (p *process) reboot() {
	p.clock.reboot(p.sim.now, p.sim.random.Uint64(), p.sim.draw(time.Second, time.Minute))
}

func (p *process) config() replica.Config {
	return replica.Config{Site: p.facility.Site, Addr: local(p.facility, p.addr), FS: p.disk.mount(), Dir: dataDir, LogBytes: p.sim.options.LogBytes, Vouchers: p}
}

func (p *process) Synchronised() bool {
	return p.sim.options.Vouching == ByTimeServer && p.clock.skew == 0
}

func (p *process) Confirmed() bool { return p.sim.options.Vouching == ByAdmin }

// install starts the process for the first time.
func (p *process) install() {
	if p.disk != nil {
		if err := replica.Init(p.config()); err != nil {
			p.sim.fail("%s: %w", p.actor.name, err)
		}
	}
	p.start()
}

func (p *process) start() {
	l := &life{process: p}
	p.life = l
	if p.addr.Agent != 0 {
		l.Process = session.NewAgentHost(l, p.facility.Site, p.facility.Local(p.addr.Group), p.addr.Agent, l.newAgent)
		for _, setting := range p.sim.prologs[p.addr.Peer] {
			setting.apply(l.agent)
		}
		for _, o := range append([]*outages{&p.sim.outages}, p.sim.sicknesses...) {
			if failed := o.on(p.sim.site.Group(p.addr.Group), p.addr.Agent); len(failed) > 0 {
				o.set(l.agent, failed, true)
			}
		}
	} else {
		config := p.config()
		config.World, config.NewScheduler, config.Log = l, l.newScheduler, l.operatorLog()
		var err error
		if l.replica, err = replica.Open(config); err != nil {
			p.life = nil
			p.exit(err)
			return
		}
		l.Process = l.replica
	}
	p.actor.wake()
}

// kill ends the process and keeps it down until revive. Its disk keeps only
// what was synced.
func (p *process) kill() {
	p.downs++
	l := p.life
	p.life = nil
	switch {
	case p.disk != nil:
		p.disk.crash()
	case p.machine != nil:
		p.machine.Close()
	case l != nil:
		p.sim.builder.AgentKilled(p.addr.Peer, p.sim.now)
	}
	if l != nil {
		l.close()
	}
}

// shutDown lets a replica that can run hand over its lead, and then kills it.
func (p *process) shutDown() {
	if p.life != nil && p.pauses == 0 {
		p.life.close()
	}
	p.kill()
}

func (p *process) revive() {
	p.downs--
	if p.downs == 0 && !p.awaitsMachine() {
		p.sim.logf("%s starts", p.actor.name)
		p.start()
	}
}

// exit restarts a process that has failed, which only a full disk excuses.
func (p *process) exit(err error) {
	p.sim.logf("%s exits: %v", p.actor.name, err)
	if p.disk == nil || !p.disk.refused.Load() {
		p.sim.fail("%s exited: %w", p.actor.name, err)
	}
	p.kill()
	p.sim.delay(restartDelay, p.revive)
}

func (p *process) resume() {
	p.pauses--
	if p.pauses > 0 || p.life == nil {
		return
	}
	l := p.life
	backlog := l.backlog
	l.backlog = nil
	for _, event := range backlog {
		event()
	}
	p.actor.wake()
}

func (p *process) advance() core.Time {
	if p.life == nil || p.pauses > 0 {
		return core.Never
	}
	due, err := p.life.Advance()
	if err != nil {
		p.exit(err)
		return core.Never
	}
	return p.clock.when(due, p.sim.now)
}

// close frees the memory of a life that has ended.
func (l *life) close() {
	if l.replica != nil {
		// The disk that this may fail on is no longer the machine's.
		_ = l.replica.Close()
	}
}

func (l *life) alive() bool { return l.life == l }

// post runs event as part of a batch, once the process can, or never if it ends first.
func (l *life) post(event func()) {
	switch {
	case !l.alive():
	case l.pauses > 0:
		l.backlog = append(l.backlog, event)
	default:
		event()
		l.actor.wake()
	}
}

func (l *life) Mono() core.Time  { return l.clock.mono(l.sim.now) }
func (l *life) Boot() uint64     { return l.clock.boot }
func (l *life) Wall() core.Time  { return l.sim.now.Add(l.facility.Ahead + l.clock.skew) }
func (l *life) Truth() core.Time { return l.sim.now }
func (l *life) Witnessing() bool { return true }
func (l *life) Random() uint64   { return l.sim.random.Uint64() }

func (l *life) Witness(w *wire.Witness) {
	if l.alive() {
		l.sim.witness(l.facility.Witness(w))
	}
}

func (l *life) Send(to core.Addr, envelope *wire.Envelope) {
	// A parent does not know how many replicas its partner has.
	if to = global(l.facility, to); l.alive() && to.Replica <= len(l.sim.replicas[to.Group]) {
		l.sim.send(l.process, l.sim.process(to), envelope)
	}
}

// Background lets a crash fall before the work, or between it and done.
func (l *life) Background(work, done func()) {
	took := l.sim.draw(leastWork, mostWork) + l.disk.slowness()
	l.sim.delay(took/2, func() {
		if l.alive() {
			work()
			l.sim.delay(took/2, func() { l.post(done) })
		}
	})
}
