package sim

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A simulated batch takes no time, but a real one of a second loses the lead. So none may
// read, write and send more than batchBudget rows and messages, which take about 10 µs each.
const batchBudget = 100_000

func (s observedScheduler) Advance() core.Time {
	due := s.scheduler.Advance()
	if l := s.life; l.work > batchBudget {
		l.sim.fail("one batch of %s read, wrote or sent %d rows and messages, which would unseat a real leader", l.actor.name, l.work)
	}
	s.life.sim.longestBatch, s.life.work = max(s.life.sim.longestBatch, s.life.work), 0
	return due
}

// LongestBatch returns the most rows and messages that any has read, written and sent since the last call, in full mode.
func (s *Sim) LongestBatch() (steps int) {
	steps, s.longestBatch = s.longestBatch, 0
	return steps
}

func (e *observedEnv) Get(key core.Key, row proto.Message) bool {
	e.life.work++
	return e.SchedulerEnv.Get(key, row)
}

func (e *observedEnv) Send(peer core.Peer, msg *wire.Message) {
	e.life.work++
	e.SchedulerEnv.Send(peer, msg)
}

func (e *observedEnv) Advise(peer core.Peer, msg *wire.Message) {
	e.life.work++
	e.SchedulerEnv.Advise(peer, msg)
}
