package clock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// A testSite is replicas' clocks on a network, in virtual time.
type testSite struct {
	t       *testing.T
	site    *site.Site
	random  *rand.Rand
	now     core.Time
	events  timers.Queue
	groups  [][]*machine
	latency time.Duration
	// cut holds the groups that cannot reach the others.
	cut map[int]bool
}

// A machine is a core.World, and the replica on it.
type machine struct {
	core.World
	*testSite
	addr   core.Addr
	boot   uint64
	booted core.Time
	// ppm is the monotonic clock's drift, and skew the wall clock's error.
	ppm  int64
	skew time.Duration

	clock  *Clock
	alarm  timers.Timer
	saved  []byte
	steps  int
	latest core.Time
}

func newSite(t *testing.T, clusters int) *testSite {
	text := "name = \"test\"\n"
	for i := range clusters {
		text += fmt.Sprintf("[[cluster]]\nname = \"c%d\"\n[[cluster.nodes]]\nnames = \"n%[1]d\"\ncpus = 1\nmemory = \"1G\"\n", i+1)
	}
	parsed, err := site.Parse("test.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s := &testSite{
		t: t, site: parsed, random: rand.New(rand.NewPCG(1, 0)), now: core.Time(1_800_000_000 * time.Second),
		groups: make([][]*machine, clusters+1), latency: 200 * time.Microsecond, cut: map[int]bool{},
	}
	for group := range s.groups {
		for i := range 3 {
			m := &machine{testSite: s, addr: core.Addr{Peer: core.Peer{Group: group}, Replica: i + 1}}
			m.reboot()
			s.groups[group] = append(s.groups[group], m)
		}
	}
	return s
}

func (s *testSite) run(d time.Duration) {
	until := s.now.Add(d)
	for s.events.Next() <= until {
		s.now = max(s.now, s.events.Next())
		s.events.Run(s.now)
	}
	s.now = until
}

// each visits the machines of some groups, or of all.
func (s *testSite) each(visit func(*machine), groups ...int) {
	for group, machines := range s.groups {
		for _, m := range machines {
			if len(groups) == 0 || slices.Contains(groups, group) {
				visit(m)
			}
		}
	}
}

// start starts some groups, or all, with replica 1 leading.
func (s *testSite) start(groups ...int) {
	s.each(func(m *machine) { m.start(1) }, groups...)
}

func (s *testSite) elect(group, leader int) {
	s.each(func(m *machine) {
		if m.clock != nil {
			m.latest = 0
			m.clock.SetLeader(leader)
			m.advance()
		}
	}, group)
}

// expectError checks how far every running replica's site time is from true time.
func (s *testSite) expectError(want, within time.Duration) {
	s.t.Helper()
	s.each(func(m *machine) {
		if m.clock == nil {
			return
		}
		if got := m.clock.Now().Sub(s.now); !m.clock.Ready() || (got-want).Abs() > within {
			s.t.Errorf("%v is ready: %v, and off by %v, not %v", m.addr, m.clock.Ready(), got, want)
		}
	})
}

func (s *testSite) inStep(group int) bool {
	return s.groups[0][0].clock.InStep(group) && s.groups[group][0].clock.InStep(0)
}

func (s *testSite) steps() (steps int) {
	s.each(func(m *machine) { steps += m.steps })
	return steps
}

func (m *machine) warnings() string { return strings.Join(m.clock.Warnings(), "\n") }

func (m *machine) reboot() { m.clock, m.boot, m.booted = nil, m.random.Uint64(), m.now-1 }

func (m *machine) start(leader int) {
	m.clock, m.latest = New(Config{Site: m.site, Addr: m.addr, World: m, Saved: m.saved}), 0
	m.clock.SetLeader(leader)
	m.advance()
}

// advance also checks that a serving leader's time never goes back unannounced.
func (m *machine) advance() {
	if m.clock == nil {
		return
	}
	due := m.clock.Advance()
	if due <= m.Mono() {
		m.t.Fatalf("%v is due again at once", m.addr)
	}
	m.events.Set(&m.alarm, m.now+(due-m.Mono())*1001/1000+1, m.advance)
	if saved := m.clock.Checkpoint(); saved != nil {
		m.saved = saved
	}
	if m.clock.Stepped() {
		m.steps, m.latest = m.steps+1, 0
	}
	if m.clock.leading() && m.clock.Ready() {
		if m.clock.Now() < m.latest {
			m.t.Fatalf("time went back on %v", m.addr)
		}
		m.latest = m.clock.Now()
	}
}

func (m *machine) Mono() core.Time {
	elapsed := m.now - m.booted
	return elapsed + elapsed/1000*core.Time(m.ppm)/1000
}

func (m *machine) Boot() uint64    { return m.boot }
func (m *machine) Wall() core.Time { return m.now.Add(m.skew) }
func (m *machine) Random() uint64  { return m.random.Uint64() }

func (m *machine) Send(to core.Addr, envelope *wire.Envelope) {
	delay := 100 * time.Microsecond
	if to.Group != m.addr.Group {
		if m.cut[to.Group] || m.cut[m.addr.Group] {
			return
		}
		delay = m.latency
	}
	delay += time.Duration(m.random.Int64N(int64(delay / 2)))
	m.events.Set(new(timers.Timer), m.now.Add(delay), func() {
		if other := m.groups[to.Group][to.Replica-1]; other.clock != nil {
			other.clock.Observe(m.addr, envelope.Stamp)
			other.advance()
		}
	})
}
