package relay

import (
	"time"

	"tutti/internal/contract/core"
)

// A leader cannot tell a lost segment from one that waits in a full queue, and repeating the
// second kind makes the queue longer. So it waits longer when all is slow, and repeats only so much.
const (
	// leastPatience is how long an answer is awaited when nothing is slow.
	leastPatience = 150 * time.Millisecond
	// mostLag bounds what one slow relay can do to that.
	mostLag = 2 * time.Second
	// Patience also grows once nobody at all has answered for leastDeaf.
	leastDeaf = time.Second
	// firstLagPerAgent allows for a new leader's first beat, which all blocks answer at once.
	firstLagPerAgent = 2 * time.Microsecond
	// A repeat is earned by answersPerRepeat fresh segments, and each agent earns one in repeatPeriod.
	answersPerRepeat = 4
	repeatPeriod     = 20 * time.Second
	// leastAgents makes a small cluster earn as much as one of that size.
	leastAgents = 1000
)

// A gauge measures how far behind a leader and its network are.
type gauge struct {
	// lag is how long the answers to a beat have lately been taking.
	lag time.Duration
	// unansweredSince is when the first beat was sent after the latest that anyone answered, or Never.
	unansweredSince, latestBeat core.Time

	agents   float64
	repeats  float64
	earnedAt core.Time
}

func newGauge(agents int, now core.Time) gauge {
	g := gauge{unansweredSince: core.Never, agents: float64(max(agents, leastAgents)), earnedAt: now}
	g.repeats, g.lag = g.mostRepeats(), time.Duration(agents)*firstLagPerAgent
	return g
}

// mostRepeats is enough for two blocks, or an eighth of a large cluster.
func (g *gauge) mostRepeats() float64 { return max(g.agents/8, 2*mostParcels) }

func (g *gauge) patience(now core.Time) time.Duration {
	deaf := now.Sub(min(now, g.unansweredSince))
	return leastPatience + 2*g.lag + min(max(0, deaf-leastDeaf), mostLag)
}

func (g *gauge) sentBeat(now core.Time) {
	g.unansweredSince, g.latestBeat = min(g.unansweredSince, now), now
}

// answeredBeat takes the time at which that beat was sent.
func (g *gauge) answeredBeat(sent core.Time) {
	if sent == g.latestBeat {
		g.unansweredSince = core.Never
	} else {
		g.unansweredSince = max(g.unansweredSince, sent)
	}
}

func (g *gauge) timeBeat(took time.Duration) { g.lag += (min(took, mostLag) - g.lag) / 8 }

func (g *gauge) heardSegment() { g.repeats += 1.0 / answersPerRepeat }

// takeRepeat reports whether one has been earned.
func (g *gauge) takeRepeat(now core.Time) bool {
	g.repeats = min(g.repeats+g.agents*now.Sub(g.earnedAt).Seconds()/repeatPeriod.Seconds(), g.mostRepeats())
	g.earnedAt = now
	if g.repeats < 1 {
		return false
	}
	g.repeats--
	return true
}
