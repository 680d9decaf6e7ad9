package scriptsim

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/watch"
	"tutti/internal/text/hostlist"
)

// nap is the longest that a watchdog takes to find its record gone.
const nap = 250 * time.Millisecond

// A Machine is that of one agent. It outlasts the agent's restarts, and so do its processes.
type Machine struct {
	// Prolog and Epilog are how long those take, or nil. They are set before the first Open.
	Prolog, Epilog *agent.Takes

	world   *World
	host    Host
	cluster *site.Cluster
	boot    int
	disk    disk
	copied  disk
	// shares are those whose watchdogs live, and programs the prologs and epilogs that run.
	shares   []*share
	programs []*programRun
	// agent is nil while none runs.
	agent *Agent
	// offs and pauses count the faults that keep it off or paused. Held has what fell due in a pause.
	offs, pauses int
	held         []func()
	ports        int32
}

// A disk is the agent's folder.
type disk struct {
	scripts map[uint64]*folder
	nodes   map[string]*nodeFolder
}

// A folder is the record of one share. Nothing that it points to changes.
type folder struct {
	order *wire.StartShare
	boot  int
	// report is the last that was written, and synced the last that a power cut cannot take.
	report, synced report
	// pulse is the watchdog's last sign of life, once that has gone.
	pulse   core.Time
	process *record.Process
	// receipted is set once it has a copy of a receipt.
	receipted bool
}

type report struct {
	state   *wire.ShareState
	calling bool
}

func newDisk() disk { return disk{map[uint64]*folder{}, map[string]*nodeFolder{}} }

func (d disk) clone() disk {
	twin := newDisk()
	for id, f := range d.scripts {
		twin.scripts[id] = new(*f)
	}
	for name, f := range d.nodes {
		twin.nodes[name] = new(*f)
	}
	return twin
}

// NewMachine returns an empty one, for an agent of the cluster.
func (w *World) NewMachine(host Host, cluster *site.Cluster) *Machine {
	return &Machine{world: w, host: host, cluster: cluster, disk: newDisk(), copied: newDisk()}
}

// after has an event follow, once the machine can run it, unless that has booted meanwhile.
func (m *Machine) after(d time.Duration, event func()) {
	m.at(new(timers.Timer), m.host.Now().Add(d), event)
}

func (m *Machine) at(timer *timers.Timer, at core.Time, event func()) {
	boot := m.boot
	m.host.Set(timer, at, func() {
		switch {
		case m.boot != boot:
		case m.pauses > 0:
			m.held = append(m.held, event)
		default:
			event()
		}
	})
}

// answers reports whether a call from another machine would now reach this one's kernel, and be answered.
func (m *Machine) answers(caller *Machine) bool {
	return m.offs == 0 && m.pauses == 0 && caller.host.Reaches(m.host) && m.host.Reaches(caller.host)
}

func (m *Machine) hostList(nodes []int32) string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = m.cluster.Nodes[n].Name
	}
	return hostlist.Compress(names)
}

// Pause stops every process, and not the clock, until the function that it returns is called.
func (m *Machine) Pause() (resume func()) {
	if m.pauses == 0 {
		for _, s := range slices.Clone(m.shares) {
			s.look()
		}
	}
	m.changePauses(1)
	return func() {
		if m.changePauses(-1); m.pauses > 0 {
			return
		}
		for _, event := range m.held {
			m.after(m.world.moment(), event)
		}
		m.held = nil
	}
}

func (m *Machine) changePauses(by int) {
	m.pauses += by
	for _, s := range m.shares {
		s.reschedule()
	}
}

// PowerOff ends every process, and loses some of what was not synced. The machine is on again once the function that it returns is called.
func (m *Machine) PowerOff() (on func()) {
	for _, s := range slices.Clone(m.shares) {
		s.die(m.world.draw(0, 3*time.Second))
	}
	m.killPrograms("its machine was switched off")
	for _, id := range slices.Sorted(maps.Keys(m.disk.scripts)) {
		if f := m.disk.scripts[id]; f.boot == m.boot && m.world.chance(0.3) {
			f.report = f.synced
		}
	}
	m.boot, m.offs, m.held = m.boot+1, m.offs+1, nil
	return func() { m.offs-- }
}

// KillWatchdogs ends each of them, and its share's processes with it.
func (m *Machine) KillWatchdogs() {
	for _, s := range slices.Clone(m.shares) {
		s.die(m.world.moment())
	}
}

// CopyDisk keeps the agent's folder as it is now, for RollBack.
func (m *Machine) CopyDisk() {
	for _, s := range m.shares {
		s.beat()
	}
	m.copied = m.disk.clone()
}

// RollBack puts that copy back, and Wipe an empty folder. No agent may be running.
func (m *Machine) RollBack() { m.replaceDisk(m.copied.clone()) }

// Wipe is described with RollBack.
func (m *Machine) Wipe() { m.replaceDisk(newDisk()) }

func (m *Machine) replaceDisk(d disk) {
	m.disk = d
	m.killPrograms("its record was lost")
	for _, s := range m.shares {
		m.after(m.world.draw(0, nap), func() {
			if s.stage != nil || s.folder() == nil {
				s.tell(s.rules.Abandoned)
			}
		})
	}
}

// Retime follows a change in the rate of the machine's clock.
func (m *Machine) Retime() {
	for _, s := range m.shares {
		s.tell(func() {})
	}
}

// Clear stops the stage-ins of earlier agents. It reports whether a new one may start, which it may not beside those or a script that nothing records.
func (m *Machine) Clear() bool {
	cleared := true
	for _, s := range m.shares {
		if s.stage != nil {
			s.ask(watch.Request{Kill: wire.Outcome_OUTCOME_NODE_FAILURE})
		}
		cleared = cleared && s.stage == nil && s.folder() != nil
	}
	return cleared
}

func (m *Machine) watchdogOf(id uint64) *share {
	if i := slices.IndexFunc(m.shares, func(s *share) bool { return s.stage == nil && s.order.Share == id }); i >= 0 {
		return m.shares[i]
	}
	return nil
}
