package faults

import (
	"path/filepath"
	"sync"

	"tutti/check/record"
)

// splitDuets makes lone pieces. It freezes the agents that may have a duet's first piece, until it is too late to start.
// Every other time it also cuts off those of the second, so that only its lease can end it.
func (l *lane) splitDuets() {
	var cutting sync.WaitGroup
	defer cutting.Wait()
	for n := 0; l.ctx.Err() == nil; n++ {
		duet, ok := l.awaitDuet()
		if !ok {
			return
		}
		if other := duet.Clusters[1]; n%2 == 0 {
			cutting.Go(func() {
				record.Sleep(l.ctx, 0.5)
				l.inflict(l.ctx, record.Fault{Kind: record.Cut, Procs: l.GPUAgents(other), Others: replicas(other), Note: "aimed at a duet"}, 32)
			})
		}
		l.inflict(l.ctx, record.Fault{Kind: record.Freeze, Procs: l.GPUAgents(duet.Clusters[0]), Note: "aimed at a duet"}, 6)
		l.rest(1, 3)
	}
}

// awaitDuet waits until just before the start of a duet, when its agents have said that they are ready.
func (l *lane) awaitDuet() (record.Start, bool) {
	const lead = 0.3
	for record.Sleep(l.ctx, 0.2) {
		starts, _ := record.Lines[record.Start](filepath.Join(l.run, record.StartsFile)) // There is none until the users begin.
		for _, start := range starts {
			if wait := start.At - lead - record.Now(); start.Duet && wait > 0 && wait < 1 {
				return start, record.Sleep(l.ctx, wait)
			}
		}
	}
	return record.Start{}, false
}
