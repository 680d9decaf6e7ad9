package clock

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
)

const (
	// wrong is how far a wall clock is from site time when it earns a warning.
	wrong = time.Second
	// agentsNamed bounds the warnings about agents.
	agentsNamed = 5
	// relayedLife is how long such a warning lasts behind relays, where an agent is read once a minute.
	relayedLife = 90 * time.Second
)

// An agentError is how far ahead an agent's wall clock was at some moment.
type agentError struct {
	ahead time.Duration
	at    core.Time
}

func (c *Clock) checkAgent(number int, wall, now core.Time) {
	if ahead := wall.Sub(now.Add(c.offset.at(now))); ahead.Abs() > wrong {
		c.wrongAgents[number] = agentError{ahead, now}
	} else {
		delete(c.wrongAgents, number)
	}
}

// Warnings names the processes of this group whose wall clocks are off, and the
// groups whose site time is too far from this one's for a joint start.
func (c *Clock) Warnings() []string {
	now := c.World.Mono()
	own := c.offset.at(now)
	name := c.Site.GroupName(c.Addr.Group)
	var warnings []string
	warn := func(role string, number int, ahead time.Duration) {
		if ahead.Abs() > wrong {
			warnings = append(warnings, fmt.Sprintf("the wall clock of %s %s %d is %s site time", name, role, number, relation(ahead)))
		}
	}
	for _, s := range c.sources[c.Addr.Group] {
		if s.addr == c.Addr {
			warn("replica", s.addr.Replica, c.World.Wall().Sub(now)-own)
		} else if r := s.fresh(now); r != nil {
			warn("replica", s.addr.Replica, r.wall-own)
		}
	}
	life := readingLife
	if cluster := c.Site.Group(c.Addr.Group); cluster != nil && cluster.Relayed() {
		life = relayedLife
	}
	maps.DeleteFunc(c.wrongAgents, func(_ int, e agentError) bool { return now.Sub(e.at) > life })
	agents := slices.Sorted(maps.Keys(c.wrongAgents))
	for _, number := range agents[:min(len(agents), agentsNamed)] {
		warn("agent", number, c.wrongAgents[number].ahead)
	}
	if more := len(agents) - agentsNamed; more > 0 {
		warnings = append(warnings, fmt.Sprintf("the wall clocks of %d more agents of %s are off", more, name))
	}
	for group := range c.sources {
		if r := c.leaderOf(group, now); r != nil && !c.InStep(group) {
			warnings = append(warnings, fmt.Sprintf("site time on %s is %s that on %s, so their workflows wait",
				c.Site.GroupName(group), relation(r.site-own), name))
		}
	}
	return warnings
}

func relation(ahead time.Duration) string {
	amount := ahead.Abs().Round(100 * time.Millisecond)
	if ahead > 0 {
		return fmt.Sprint(amount, " ahead of")
	}
	return fmt.Sprint(amount, " behind")
}
