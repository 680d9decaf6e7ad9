package load

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"tutti/check/record"
)

// hoard keeps a user at the limit on jobs. They are held, so they take no nodes.
func (p *player) hoard(dice *rand.Rand) {
	var open atomic.Int64
	p.every(dice, 0.2, func(dice *rand.Rand, n int) {
		defer open.Add(-1)
		if open.Add(1) > 5*record.MaxJobs {
			return
		}
		ask := &record.Ask{Name: fmt.Sprint("q", n), Limit: 5, Held: true, Tasks: pick(dice, 0, 0, 3), Pieces: []record.Piece{{Cluster: "b", Nodes: 1}}}
		if id := p.submit(p.quota, pick(dice, record.Go, record.HTTPS), ask); id != 0 {
			record.Sleep(p.playing, between(dice, 1, 6))
			p.insist(p.quota, about(record.Cancel, record.Go, accepted{ask, id}))
		}
	})
}

// bursts sends many times a user's rate at once.
func (p *player) bursts(dice *rand.Rand) {
	for record.Sleep(p.playing, between(dice, 3, 8)) {
		job, ok := p.someJob(dice, 100)
		var burst sync.WaitGroup
		for i := 0; ok && i < 4*record.MaxRate; i++ {
			burst.Go(func() { p.call(p.hasty, about(record.Get, record.HTTPS, job)) })
		}
		burst.Wait()
	}
}

// storms lists the whole site from many goroutines at once, for a few seconds at a time.
func (p *player) storms(dice *rand.Rand) {
	for record.Sleep(p.playing, between(dice, 15, 30)) {
		var storm sync.WaitGroup
		until := record.Now() + 3
		for range 24 {
			storm.Go(func() {
				for record.Now() < until {
					p.call(p.storm, record.Call{Op: record.Queue, Via: record.Go, Groups: record.Groups})
				}
			})
		}
		storm.Wait()
	}
}
