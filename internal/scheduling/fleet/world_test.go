package fleet

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

const (
	epoch       = core.Time(1_700_000_000 * time.Second)
	nodeTimeout = 2 * time.Minute
)

// newCluster has agents of equal size, whose nodes alternate between the classes.
func newCluster(agents, nodesEach, classes int) *site.Cluster {
	c := &site.Cluster{Name: "basalt", Group: 1, Classes: make([]site.Class, classes), Agents: make([]site.Agent, agents)}
	for i := range agents * nodesEach {
		a := &c.Agents[i/nodesEach]
		a.Host, a.Nodes = fmt.Sprint("host", i/nodesEach+1), append(a.Nodes, i)
		c.Nodes = append(c.Nodes, site.Node{Name: fmt.Sprint("n", i), Class: i % classes, Agent: i/nodesEach + 1})
		c.Classes[i%classes].Count++
	}
	return c
}

// diskEnv encodes rows at the end of each batch, as a real host does.
type diskEnv struct {
	*coretest.Env
	disk map[core.Key][]byte
	// puts counts the rows that were written, but for the record of hearing, which the clock writes whatever the runs do.
	puts, hearingPuts int
}

func (e *diskEnv) Put(key core.Key, row proto.Message) { e.Rows[key] = row }
func (e *diskEnv) Delete(key core.Key)                 { e.Rows[key] = nil }

func (e *diskEnv) Get(key core.Key, row proto.Message) bool {
	data, saved := e.disk[key]
	if put, changed := e.Rows[key]; changed {
		data, _ = proto.Marshal(put)
		saved = put != nil
	}
	return saved && proto.Unmarshal(data, row) == nil
}

func (e *diskEnv) commit() {
	for key, row := range e.Rows {
		if row == nil {
			delete(e.disk, key)
		} else {
			e.disk[key], _ = proto.Marshal(row)
			if key == hearingKey {
				e.hearingPuts++
			} else {
				e.puts++
			}
		}
	}
	e.Rows = map[core.Key]proto.Message{}
}

// A world is a fleet and real agents, joined by sessions, in virtual time.
type world struct {
	testing.TB
	cluster *site.Cluster
	now     core.Time
	timers  timers.Queue
	env     *diskEnv
	fleet   *Fleet
	timer   timers.Timer
	hosts   []*host
	// slice is each leader's, and rest the least time before it goes on by itself.
	slice int
	rest  time.Duration
	// delay is how long the next message takes.
	delay func() time.Duration
	// changed is the listener.
	changed func(*Run)
	// seen holds the agents' witnesses, at true times.
	seen []*wire.Witness
}

// A host is an agent's machine.
type host struct {
	number      int
	env         *coretest.Env
	agent       *agent.Agent
	ahead       time.Duration // of true time
	timer       timers.Timer
	pausedUntil core.Time
	connected   bool
	session     int
	renewals    int
	up, down    lane
}

// A lane is one direction of a session.
type lane struct {
	inFlight []func()
	last     core.Time // when the last of them arrives
}

func newWorld(t testing.TB, cluster *site.Cluster) *world {
	w := &world{
		TB: t, cluster: cluster, now: epoch, slice: usualSlice,
		env:     &diskEnv{Env: coretest.NewEnv(epoch), disk: map[core.Key][]byte{}},
		delay:   func() time.Duration { return time.Millisecond },
		changed: func(*Run) {},
	}
	for i := range cluster.Agents {
		h := &host{number: i + 1, env: coretest.NewEnv(0), ahead: time.Duration(i)*time.Hour - time.Duration(epoch)}
		h.agent = agent.New(h.env, cluster, h.number, nil)
		w.hosts = append(w.hosts, h)
	}
	w.failOver()
	w.connectAll()
	w.pass(10 * time.Millisecond)
	return w
}

func (w *world) RunChanged(r *Run)                      { w.changed(r) }
func (w *world) RunCorrected(r *Run, _ *wire.RunStatus) { w.changed(r) }

func (w *world) at(t core.Time, f func())        { w.timers.Set(new(timers.Timer), t, f) }
func (w *world) after(d time.Duration, f func()) { w.at(w.now.Add(d), f) }

func (w *world) pass(d time.Duration) {
	end := w.now.Add(d)
	for w.timers.Next() <= end {
		w.now = max(w.now, w.timers.Next())
		w.timers.Run(w.now)
	}
	w.now = end
}

// do runs one batch on the leader.
func (w *world) do(f func(*Fleet)) {
	w.env.Time = w.now
	f(w.fleet)
	w.fleet.Thaw(func(_ *Run, wanted time.Duration) time.Duration { return wanted })
	w.timers.Set(&w.timer, max(w.fleet.Advance(), w.now.Add(w.rest)), func() { w.do(func(*Fleet) {}) })
	w.env.commit()
	for _, sent := range w.env.Drain() {
		h := w.hosts[sent.To.Agent-1]
		if sent.Message.GetToAgent().GetRenew() != nil {
			h.renewals++
		}
		w.carry(h, &h.down, func() { w.onHost(h, func() { h.agent.Receive(core.Peer{}, sent.Message) }) })
	}
}

// onHost runs one batch on an agent, once it is awake.
func (w *world) onHost(h *host, f func()) {
	if w.now < h.pausedUntil {
		w.timers.Set(&h.timer, h.pausedUntil, func() { w.onHost(h, f) })
		return
	}
	h.env.Time = w.now.Add(h.ahead)
	f()
	if next := h.agent.Advance(); next == core.Never {
		w.timers.Stop(&h.timer)
	} else {
		w.timers.Set(&h.timer, next.Add(-h.ahead), func() { w.onHost(h, func() {}) })
	}
	for _, seen := range h.env.Witnesses {
		seen.At, seen.Agent = seen.At-int64(h.ahead), int32(h.number)
		w.seen = append(w.seen, seen)
	}
	h.env.Witnesses = nil
	for _, sent := range h.env.Drain() {
		w.carry(h, &h.up, func() { w.do(func(f *Fleet) { f.Receive(h.number, sent.Message.GetFromAgent()) }) })
	}
}

// carry delivers a message in order, unless its session ends first.
func (w *world) carry(h *host, l *lane, deliver func()) {
	if !h.connected {
		return
	}
	session := h.session
	l.last, l.inFlight = max(l.last, w.now.Add(w.delay())), append(l.inFlight, deliver)
	var arrive func()
	arrive = func() {
		switch {
		case h.session != session:
		case l == &h.down && w.now < h.pausedUntil:
			w.at(h.pausedUntil, arrive)
		default:
			next := l.inFlight[0]
			l.inFlight = l.inFlight[1:]
			next()
		}
	}
	w.at(l.last, arrive)
}

func (w *world) connect(h *host) {
	if !h.connected && w.now >= h.pausedUntil {
		h.connected = true
		w.do(func(f *Fleet) { f.Connected(h.number) })
		w.onHost(h, func() { h.agent.Connected(core.Peer{}) })
	}
}

func (w *world) connectAll() {
	for _, h := range w.hosts {
		w.connect(h)
	}
}

func (w *world) cut(h *host) {
	if h.connected {
		h.hangUp()
		w.do(func(f *Fleet) { f.Disconnected(h.number) })
	}
}

func (h *host) hangUp() {
	h.connected, h.up, h.down = false, lane{}, lane{}
	h.session++
}

// restart replaces an agent, whose simulated runs die with it.
func (w *world) restart(h *host) {
	w.cut(h)
	h.pausedUntil = 0
	w.seen = append(w.seen, &wire.Witness{At: int64(w.now), Agent: int32(h.number)})
	h.agent = agent.New(h.env, w.cluster, h.number, nil)
}

// failOver starts a new leader from the saved rows, with no sessions.
func (w *world) failOver() {
	for _, h := range w.hosts {
		h.hangUp()
	}
	w.fleet = New(w.env, w.cluster, nodeTimeout, w)
	w.fleet.SetEpilogHost(w)
	w.fleet.slice = w.slice
	for _, key := range slices.Sorted(maps.Keys(w.env.disk)) {
		if !key.Live() {
			continue
		}
		if err := w.fleet.Load(key, w.env.disk[key]); err != nil || !Owns(key) {
			w.Fatalf("loading %q: %v", key, err)
		}
	}
	w.do((*Fleet).Start)
}

func (w *world) setDown(node int, down bool) {
	h := w.hosts[w.cluster.Nodes[node].Agent-1]
	if w.now >= h.pausedUntil {
		w.onHost(h, func() { h.agent.SetDown([]string{w.cluster.Nodes[node].Name}, down) })
	}
}

// wantIdle checks that nothing is left, in the ledger, on disk or on any agent.
func (w *world) wantIdle() {
	w.Helper()
	for class, free := range w.fleet.Free() {
		if int(free) != w.cluster.Classes[class].Count {
			w.Errorf("class %d has only %d nodes free", class, free)
		}
	}
	if len(w.env.disk) > 0 || len(w.fleet.Warnings()) > 0 {
		w.Errorf("%d rows are left, and warnings %q", len(w.env.disk), w.fleet.Warnings())
	}
	for _, h := range w.hosts {
		h.agent.Connected(core.Peer{})
		if left := h.env.Drain()[0].Message.GetFromAgent().Shares; len(left) > 0 {
			w.Errorf("agent %d still has %v", h.number, left)
		}
	}
}

func (*world) MayRunEpilogs(uint64) (int32, bool) { return 0, true }
func (*world) OwesEpilogs(uint64, bool)           {}
