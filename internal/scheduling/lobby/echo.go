package lobby

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// The second round of a release goes from the client to each cluster, and may overtake the parent's word of the
// workflows that the first has let in. So the parent answers the first only when a probe has followed that word there and back.
const (
	// echoDelay puts the probes in a later batch than the word.
	echoDelay = time.Millisecond
	// echoPatience is how long a silent cluster is waited for.
	echoPatience = time.Second
)

type echo struct {
	awaited int
	timer   timers.Timer
	done    func()
}

// afterEchoes calls done once each cluster with a queue of its own has had all that has been sent so far.
func (l *Lobby) afterEchoes(done func()) {
	e, token := &echo{}, l.env.Random()
	e.done = func() {
		delete(l.echoes, token)
		l.timers.Stop(&e.timer)
		done()
	}
	l.echoes[token] = e
	l.timers.Set(&e.timer, l.env.Now().Add(echoDelay), func() {
		l.timers.Set(&e.timer, l.env.Now().Add(echoPatience), e.done)
		for _, cluster := range l.site.Clusters {
			if cluster.Slurm == nil {
				e.awaited++
				l.host.Tell(cluster.Group, &wire.JobNews{Probe: &wire.JobNews_Probe{From: core.ParentGroup, Token: token, Job: core.JobID(cluster.Group, 1)}})
			}
		}
		if e.awaited == 0 {
			e.done()
		}
	})
}

func (l *Lobby) hearEcho(token uint64) {
	if e := l.echoes[token]; e != nil {
		if e.awaited--; e.awaited == 0 {
			e.done()
		}
	}
}
