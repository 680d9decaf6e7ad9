package faults

import (
	"context"
	"path/filepath"
	"slices"
	"sync"

	"tutti/check/record"
)

// mostDead is how many of a cluster's machines die for good by chance.
const mostDead = 3

// loseMachines strikes the machines that the users name, and meanwhile others by chance, as well as
// running any further lanes. The last minutes are calm, so that what was lost can run again.
func (s *Site) loseMachines(ctx context.Context, seed uint64, seconds float64, more ...func(*lane)) {
	const calm, settled = 150, 30
	ctx, cancel := context.WithTimeout(ctx, record.Duration(seconds-settled))
	defer cancel()
	record.Sleep(ctx, settled)
	targets, err := record.Lines[record.Target](filepath.Join(s.run, record.TargetsFile))
	s.fail(err)
	m := &machines{Site: s, until: ctx, dead: map[string]int{}}
	defer m.faults.Wait()
	if s.Mixed {
		for _, node := range record.Removed { // Their agents could not start again.
			m.taken.Store(node, true)
		}
	}
	for _, target := range targets {
		for _, node := range target.Spare {
			m.taken.Store(node, true)
		}
		m.faults.Go(func() {
			if record.Sleep(ctx, target.At-record.Now()) {
				m.strike(target)
			}
		})
	}
	s.lanes(ctx, seed, seconds-settled-calm, append(more, m.strikeAny)...)
}

// machines keeps two faults off one machine.
type machines struct {
	*Site
	// until ends every fault that is not for good.
	until  context.Context
	faults sync.WaitGroup
	taken  sync.Map
	dead   map[string]int
}

func (m *machines) strike(target record.Target) {
	cluster, agent, _ := m.Locate(target.Node)
	fault := record.Fault{Kind: target.Kind, Procs: []string{agent}}
	switch {
	case fault.Kind == record.Cut && m.Relays && cluster == record.Relayed:
		fault.Kind = record.Pause // It would get round the cut through a relay.
	case fault.Kind == record.Cut:
		fault.Others = replicas(cluster)
	}
	if target.Seconds != 0 {
		m.inflict(m.until, fault, target.Seconds)
		return
	}
	fault.From = record.Now()
	m.begin(&fault)
	fault.To, fault.Lag = record.Forever, record.Now()-fault.From+0.05
	m.log.Add(fault)
}

// strikeAny mostly strikes just as a workflow starts on the machine's cluster.
func (m *machines) strikeAny(l *lane) {
	l.rest(4, 20)
	cluster := pick(l.dice, record.Crowd...)
	target := record.Target{
		Node: pick(l.dice, record.NodesOf(cluster)...), Kind: pick(l.dice, record.Die, record.Die, record.Cut, record.Cut, record.Freeze),
		Seconds: pick(l.dice, l.between(3, 12), l.between(12, 110), l.between(130, 200)),
	}
	if _, _, gpus := m.Locate(target.Node); target.Kind == record.Die && !gpus && m.dead[cluster] < mostDead && l.dice.IntN(2) == 0 {
		target.Seconds = 0
		m.dead[cluster]++
	}
	if _, taken := m.taken.LoadOrStore(target.Node, true); taken || !l.aim(cluster) {
		return
	}
	m.faults.Go(func() {
		m.strike(target)
		if target.Seconds != 0 && record.Sleep(m.until, 10) {
			m.taken.Delete(target.Node)
		}
	})
}

// breakLeaders is breakReplica, with time between for a node timeout to run out.
func (l *lane) breakLeaders() {
	l.rest(15, 45)
	l.breakReplica()
}

// Whole reports whether every machine is back.
func (s *Site) Whole() bool {
	faults, err := record.Lines[record.Fault](filepath.Join(s.run, record.FaultsFile))
	s.fail(err)
	return !slices.ContainsFunc(faults, func(fault record.Fault) bool { return fault.To == record.Forever })
}
