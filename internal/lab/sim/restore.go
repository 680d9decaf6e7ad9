package sim

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/trace"
	"tutti/internal/upkeep/backup"
)

// A Backup is one group's rows at one moment.
type Backup struct {
	group int
	taken core.Time
	rows  []*wire.RowChange
}

// BackUp copies a group's rows, and calls done as an event. It tries again until the group has a leader.
func (s *Sim) BackUp(group int, done func(*Backup)) {
	again := func() { s.delay(restartDelay, func() { s.BackUp(group, done) }) }
	p := s.full.leader(group)
	if p == nil {
		again()
		return
	}
	b, l := &Backup{group: group, taken: s.now}, p.life
	read := func(archive core.Archive) error {
		return archive.Scan("", "\xff", func(key, value []byte) bool {
			b.rows = append(b.rows, &wire.RowChange{Key: slices.Clone(key), Value: slices.Clone(value)})
			return true
		})
	}
	l.post(func() {
		l.replica.Export(0, read, func(err error) {
			if err != nil {
				again()
			} else {
				s.delay(0, func() { done(b) })
			}
		})
	})
}

// Restore has a group lose all its disks now, and restores it alone after some seconds.
func (s *Sim) Restore(b *Backup, seconds float64) {
	line := &trace.Line{Fault: trace.Kill, Target: s.site.GroupName(b.group), Who: trace.AllReplicas, For: seconds}
	s.begin(line, func() func() {
		s.logf("FAULT %s loses all its disks for %g s", line.Target, seconds)
		for _, p := range s.full.replicas[b.group] {
			p.kill()
		}
		return func() {
			for _, p := range s.full.replicas[b.group] {
				p.restore(b)
			}
		}
	}, s.Pick(b.group, trace.AllReplicas)...)
}

func (p *process) restore(b *Backup) {
	p.disk.wipe()
	config, ahead := p.config(), p.facility.Ahead
	from, err := backup.OfRows(config.Site, config.Addr.Group, b.rows, time.Unix(0, int64(b.taken)).Add(ahead), time.Unix(0, int64(p.sim.now)).Add(ahead))
	if err == nil {
		config.Least = &wire.Descent{Restore: from.Mark().Last}
		err = from.Seed(config)
	}
	if err != nil {
		p.sim.fail("restoring %s: %w", p.actor.name, err)
	}
	p.revive()
}
