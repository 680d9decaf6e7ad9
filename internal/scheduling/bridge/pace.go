package bridge

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
)

// A scan of a large cluster costs a second of CPU, and any change to a reservation ends backfill's pass for everyone.
// So there the bridge scans seldom unless a pilot is starting or ending. It changes far-off reservations in batches,
// one in each lull between passes. A plain account always asks seldom. journal/a-cheaper-bridge.md has the figures.

const (
	// A cluster is left alone for restPerItem for each job and node that a scan lists, up to longestRest.
	restPerItem = 700 * time.Microsecond
	longestRest = 20 * time.Second
	// quietPeriod is the same for a plain account.
	quietPeriod = time.Minute
	// Backfill gets through a queue of up to shortQueue before it lets any change in.
	shortQueue = 1000
	// lullTime is how long after a scan that shows a new pass the next is taken not to begin. Moves
	// are offered until roundTime before its end, when all that they and others have called for is done.
	lullTime  = 8 * time.Second
	roundTime = time.Second
)

// An urgency says how long an errand can wait on a large cluster.
type urgency uint8

const (
	atOnce urgency = iota
	nextVisit
	nextLull
)

// pace returns the time between scans while no pilot is starting or ending.
func (v *view) pace() time.Duration {
	if v.Unprivileged {
		return quietPeriod
	}
	return min(longestRest, time.Duration(len(v.Jobs)+len(v.Nodes))*restPerItem)
}

// large reports whether the cluster is one on which the bridge saves its work up.
func (s *shared) large() bool {
	return s.view != nil && !s.view.Unprivileged && s.view.pace() > 2*busyPeriod
}

// deep reports whether a change to a reservation can cut a pass short.
func (s *shared) deep() bool { return s.large() && len(s.view.queue) > shortQueue }

// inLull reports whether a far-off move that is offered now would be made soon.
func (s *shared) inLull() bool {
	return !s.deep() || s.batchDue && s.env.Now() < s.lullUntil.Add(-roundTime)
}

// nextBatch is when the errands that wait for a lull are run.
func (s *shared) nextBatch() core.Time {
	if s.batchDue && s.trouble == "" {
		return s.lullUntil
	}
	return core.Never
}

// betweenLulls is the longest that one is waited for.
func (v *view) betweenLulls() time.Duration { return 2 * (v.Cycle + passTime) }

// canAwaitLull reports whether a reservation that begins at some time need not be made before the next lull.
func (s *shared) canAwaitLull(from core.Time) bool {
	return s.large() && from > s.farOff()
}

func (s *shared) farOff() core.Time { return s.env.Now().Add(2 * s.view.betweenLulls()) }

// noteLull follows a scan. One in the middle of a pass shows fewer plans than there were.
func (c *clerk) noteLull() {
	v := c.view
	c.plans = max(len(v.starts), c.plans*7/8)
	passed := v.replanned && len(v.starts) >= c.plans*9/10
	if c.deep() && !c.batchDue && (passed || c.back >= c.lullUntil.Add(v.betweenLulls())) {
		c.lullUntil, c.batchDue = c.back.Add(lullTime), true
	}
}

// timely returns the errands for a visit now, which are none if all can wait. Due says that a scan is.
func (c *clerk) timely(all []errand, due bool) []errand {
	if c.env.Now() >= c.nextBatch() {
		c.batchDue = len(all) > maxHolds
	} else if c.deep() {
		all = slices.DeleteFunc(all, func(e errand) bool { return e.urgency == nextLull })
	}
	if !c.large() {
		return all[:min(len(all), maxErrands)]
	}
	if !due && !slices.ContainsFunc(all, func(e errand) bool { return e.urgency != nextVisit }) {
		return nil
	}
	return all[:min(len(all), maxHolds)]
}

func (c *clerk) period() time.Duration {
	idle := len(c.book.holds) == 0 && len(c.line.parts) == 0 && len(c.line.asks) == 0 && c.view != nil && !c.view.hasLeftovers() && c.fence.clearSince == 0
	switch {
	case c.view != nil && c.unprivileged() && c.trouble != "" && !c.watchesClosely():
		return idlePeriod
	case c.view != nil && c.trouble == "" && (c.view.Unprivileged || c.large()) && !c.watchesClosely():
		if idle {
			return max(idlePeriod, c.view.pace())
		}
		return c.view.pace()
	case idle:
		return max(idlePeriod, c.rest)
	}
	return max(busyPeriod, c.rest)
}

// watchesClosely reports whether a start or an end waits for news from Slurm, or a part for its partition's description.
func (c *clerk) watchesClosely() bool {
	for _, h := range c.book.holds { //nolint:gocritic // Any will do.
		if h.awaitsScan() {
			return true
		}
	}
	return c.state.Fenced || slices.ContainsFunc(c.namedPartitions(), func(name string) bool { return c.view.partitions[name] == nil })
}

func (h *hold) awaitsScan() bool {
	now, row := h.env.Now(), h.row
	switch {
	case len(h.abandoned) > 0, row.Phase == launched && row.Committed != nil && now >= h.start().Add(-idlePeriod):
		return true
	case row.Phase == placed:
		r := h.untested()
		return r != nil && (!h.canAwaitLull(core.Time(r.From)) || h.owesHeld && now >= core.Time(r.Chosen).Add(moveTestTime-pulsePeriod))
	}
	return slices.ContainsFunc(h.pieces, func(p *piece) bool {
		switch status := p.row.Status; {
		case row.Phase == launched:
			return p.latest != nil && p.silence() < callGap && (!p.saved() || p.row.Ending != nil)
		case status.Ended != 0:
			return status.Fence != 0 && now < core.Time(status.Ended).Add(quietPeriod) || status.Unheard != "" && now < core.Time(status.Ended).Add(2*goneAfter)
		}
		// A grace or a silence may last for hours, and only its beginning is watched.
		ending := p.row.Ending != nil || p.kill() != 0 || p.row.Provisional
		return ending && now < h.savedAt.Add(quietPeriod) || p.latest.GetKill() != 0 && p.row.Status.Outcome == 0 && p.kill() == 0 ||
			callGap <= p.silence() && p.silence() < quietPeriod
	})
}
