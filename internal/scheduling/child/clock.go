package child

import (
	"math"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// After all of a group's machines have booted, its time is a guess from wall clocks, which may be wrong by any amount.
// The clock of an agent that has run throughout says how wrong at most, so a few are noted while there are windows.
const (
	clocksNoted = 8
	noteEvery   = time.Minute
	// A reading may have been on its way for up to staleReading, and two clocks drift apart by under one part in driftDivisor.
	staleReading = 5 * time.Second
	driftDivisor = 1000

	anyError = time.Duration(math.MaxInt64)
)

// A clockCheck remembers that this leader's clock has been seen to keep site time.
type clockCheck struct {
	env  core.SchedulerEnv
	seen bool
}

// unsure reports whether the time could be anything, for all that this leader knows.
func (k *clockCheck) unsure() bool {
	k.seen = k.seen || !k.env.Guessing() || k.env.InStep(core.ParentGroup)
	return !k.seen
}

// clockError returns how far from site time this leader's may be.
func (c *Child) clockError() time.Duration {
	if !c.clock.unsure() {
		return 0
	}
	var most time.Duration
	for _, then := range c.state.Clocks {
		if now := c.fleet.Clock(int(then.Agent)); now != nil && now.Incarnation == then.Incarnation {
			passed, seemed := time.Duration(now.Reading-then.Reading), time.Duration(now.At-then.At)
			most = max(most, (seemed-passed).Abs()+passed/driftDivisor+staleReading)
		}
	}
	if most == 0 {
		return anyError
	}
	return most
}

// noteClocks takes agents from all over the cluster, since some may share a machine with its scheduler.
func (c *Child) noteClocks() {
	if len(c.windows) == 0 || c.env.Faultless() {
		return
	}
	c.after(&c.noting, noteEvery, c.noteClocks)
	var clocks []*rows.ChildClock
	for agent, stride := c.fleet.Agents(), max(1, c.fleet.Agents()/clocksNoted); agent > 0 && len(clocks) < clocksNoted; agent-- {
		if clock := c.fleet.Clock(agent); clock != nil {
			clocks, agent = append(clocks, clock), agent-stride+1
		}
	}
	if clocks != nil && !c.env.Guessing() {
		c.state.Clocks = clocks
		c.env.Put(CounterKey, c.state)
	}
}
