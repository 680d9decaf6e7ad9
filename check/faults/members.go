package faults

import (
	"sync"

	"tutti/check/record"
)

// demoted is how long the manual says that a replica must be away before another may restart, and an election more.
const demoted = 7

// outliveReplica takes one replica of each group away. The other two then fail in turn, and must return without it.
// In the end one of those fails again, just as the first comes back.
func (l *lane) outliveReplica() {
	var groups sync.WaitGroup
	for _, group := range record.Groups {
		own := l.fork()
		groups.Go(func() { own.outliveReplicaOf(group) })
	}
	groups.Wait()
	l.awaitReady(record.Groups...)
}

func (l *lane) outliveReplicaOf(group string) {
	away := pick(l.dice, l.leader(group), pick(l.dice, record.Replicas(group)...))
	survivors := except(record.Replicas(group), away)
	absence := record.Fault{Kind: pick(l.dice, record.Kill, record.Pause, record.Cut), Procs: []string{away}}
	if absence.Kind == record.Cut {
		absence.Others = except(append(l.everyone(), record.Clients), away)
	}
	second := func(victim string) {
		kind := pick(l.dice, record.Stop, record.Kill, record.Wipe, record.Rollback)
		l.strike(group, record.Fault{Kind: kind, Procs: []string{victim}}, l.between(0.2, 2))
	}
	l.during(absence, func() {
		l.rest(demoted, demoted+3)
		for _, victim := range survivors {
			second(victim)
			l.awaitReplicas(survivors...)
			l.rest(4, 8)
		}
	})
	l.rest(0, 0.5)
	second(pick(l.dice, survivors...))
	l.awaitReady(group)
	l.rest(4, 8)
}
