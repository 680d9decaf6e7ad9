package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/facility"
	"tutti/internal/scheduling/agent"
)

// directLatency is the time that any message takes in direct mode.
const directLatency = 200 * time.Microsecond

// direct wires state machines straight to each other. Nothing in it can fail, so it
// needs no replicas, sessions or clocks, and idle time costs nothing.
type direct struct {
	sim *Sim
	// hosts holds each group's scheduler, and then its agents.
	hosts [][]*host
	// post holds the messages sent at postedAt, if they have not arrived.
	post     *[]letter
	postedAt core.Time
}

type letter struct {
	from, to *host
	msg      *wire.Message
}

// A host is one state machine's core.SchedulerEnv.
type host struct {
	*direct
	*actor
	peer     core.Peer
	facility *facility.Facility
	// partners are the parents that it has asked for sessions with.
	partners     []*host
	stateMachine core.StateMachine
	// No scheduler is ever loaded, so only archived rows are kept. They are
	// encoded when the batch ends.
	changed map[core.Key]proto.Message
	archive tables
}

func newDirect(sim *Sim) *direct {
	d := &direct{sim: sim}
	for group := range sim.site.Groups() {
		h := d.newHost(core.Peer{Group: group})
		h.changed, h.archive = map[core.Key]proto.Message{}, tables{}
		d.hosts = append(d.hosts, []*host{h})
	}
	sim.at(sim.now, d.start)
	return d
}

func (d *direct) newHost(peer core.Peer) *host {
	h := &host{direct: d, peer: peer, facility: d.sim.facilities.Of(peer.Group)}
	h.actor = d.sim.newActor(d.sim.name(core.Addr{Peer: peer}), h.endBatch)
	return h
}

func (d *direct) start() {
	for group, hosts := range d.hosts {
		scheduler := d.sim.newScheduler(hosts[0], group)
		hosts[0].stateMachine = scheduler
		scheduler.Start()
	}
	for _, cluster := range d.sim.site.Clusters {
		child := d.hosts[cluster.Group][0]
		f := child.facility
		connectHosts(d.hosts[f.Parent()][0], child)
		for i := range cluster.Agents {
			h := d.newHost(core.Peer{Group: cluster.Group, Agent: i + 1})
			h.stateMachine = agent.New(h, f.Site.Cluster(cluster.Name), i+1, nil)
			d.hosts[cluster.Group] = append(d.hosts[cluster.Group], h)
			connectHosts(child, h)
		}
	}
}

// knows returns another host's peer as h knows it.
func (h *host) knows(other *host) core.Peer {
	return local(h.facility, core.Addr{Peer: other.peer}).Peer
}

func connectHosts(a, b *host) {
	a.stateMachine.Connected(a.knows(b))
	b.stateMachine.Connected(b.knows(a))
	a.wake()
	b.wake()
}

func (d *direct) call(group int, user string, request proto.Message, done func(proto.Message, error)) {
	h := d.hosts[group][0]
	h.stateMachine.(core.Scheduler).Serve(d.sim.newCall(user, request, func(response proto.Message, err error) {
		// The answer may lead to another call, which must not enter this one.
		d.sim.delay(0, func() { done(response, err) })
	}))
	h.wake()
}

func (d *direct) onAgent(peer core.Peer, change func(*agent.Agent)) {
	h := d.hosts[peer.Group][peer.Agent]
	change(h.stateMachine.(*agent.Agent))
	h.wake()
}

func (d *direct) deliver(post *[]letter) {
	if post == d.post {
		d.post = nil
	}
	for _, l := range *post {
		d.sim.logMessage(l.from.peer, core.Addr{Peer: l.to.peer}, l.msg)
		l.to.stateMachine.Receive(l.to.knows(l.from), l.msg)
		l.to.wake()
	}
}

func (h *host) endBatch() core.Time {
	due := h.stateMachine.Advance()
	h.save()
	if due == core.Never {
		return due
	}
	return due.Add(-h.facility.Ahead)
}

func (h *host) save() {
	if len(h.changed) > 0 {
		for key, row := range h.changed { //nolint:gocritic // it fills a map
			h.archive.of(key)[key] = h.encode(row)
		}
		h.changed = map[core.Key]proto.Message{}
	}
}

func (h *host) encode(row proto.Message) []byte {
	data, err := proto.Marshal(row)
	if err != nil {
		h.sim.fail("%s cannot save a row: %w", h.name, err)
	}
	return data
}

func (h *host) Send(to core.Peer, msg *wire.Message) {
	l := letter{h, h.hosts[h.facility.Global(to.Group)][to.Agent], msg}
	if to.Partner() != 0 {
		h.sim.delay(directLatency+h.facility.Distance(l.to.facility), func() { h.deliver(&[]letter{l}) })
		return
	}
	if h.post == nil || h.postedAt != h.sim.now {
		post := new([]letter)
		h.post, h.postedAt = post, h.sim.now
		h.sim.delay(directLatency, func() { h.deliver(post) })
	}
	*h.post = append(*h.post, l)
}

func (h *host) Witness(w *wire.Witness) {
	w.At += int64(h.sim.now)
	w.Group, w.Agent = int32(h.knows(h).Group), int32(h.peer.Agent)
	h.sim.witness(h.facility.Witness(w))
}

func (h *host) Put(key core.Key, row proto.Message) {
	if !key.Live() {
		h.changed[key] = row
	}
}

func (h *host) Delete(key core.Key) {
	if !key.Live() {
		delete(h.changed, key)
		delete(h.archive.of(key), key)
	}
}

func (h *host) Get(key core.Key, row proto.Message) bool {
	data, ok := h.archive.of(key)[key]
	if changed := h.changed[key]; changed != nil {
		data, ok = h.encode(changed), true
	}
	return ok && proto.Unmarshal(data, row) == nil
}

func (h *host) Reply(call *core.Call, response proto.Message, err error) {
	call.Done(func() proto.Message { return response }, err)
}

func (h *host) ReplyAtOnce(call *core.Call, build func() proto.Message) { call.Done(build, nil) }

func (h *host) ReplyLater(call *core.Call, build func() proto.Message) { call.Done(build, nil) }

func (h *host) ReplyFromArchive(call *core.Call, read func(core.Archive) (proto.Message, error)) {
	h.sim.delay(0, func() {
		h.save()
		response, err := read(h.archive)
		h.Reply(call, response, err)
	})
}

func (h *host) Browse(read func(core.Archive), done func()) {
	h.Background(func() {
		h.save()
		read(h.archive)
	}, done)
}

func (h *host) Background(work, done func()) {
	h.sim.delay(0, func() {
		work()
		done()
		h.wake()
	})
}

func (h *host) Now() core.Time   { return h.sim.now.Add(h.facility.Ahead) }
func (h *host) Random() uint64   { return h.sim.random.Uint64() }
func (h *host) Witnessing() bool { return true }
func (h *host) InStep(int) bool  { return true }
func (h *host) Guessing() bool   { return false }

func (h *host) SteadySince() core.Time { return 0 }

func (h *host) LastHeard(core.Peer) core.Time { return h.Now() }

func (h *host) SaveTime(int) time.Duration { return 0 }

func (h *host) Faultless() bool { return true }

func (h *host) HandOver(string) {}

func (h *host) Advise(peer core.Peer, msg *wire.Message) { h.Send(peer, msg) }

func (h *host) WhenSaved(done func()) { h.Background(func() {}, done) }

// tables is an archive in which a scan looks at only the table that it begins in. No scheduler's goes further.
type tables map[byte]core.Encoded

func (t tables) of(key core.Key) core.Encoded {
	if t[key.Table()] == nil {
		t[key.Table()] = core.Encoded{}
	}
	return t[key.Table()]
}

func (t tables) Scan(from, before core.Key, visit func(key, value []byte) bool) error {
	return t.of(from).Scan(from, before, visit)
}

func (t tables) Find(key core.Key, use func(value []byte) error) error {
	return t.of(key).Find(key, use)
}
