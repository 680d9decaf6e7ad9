package planner

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
)

// deepTrialRest is the least time between two deep trials.
const deepTrialRest = time.Second

// A deepTrial hears all the entries above the lowest hold, where those are too many for a pass to wait for.
type deepTrial struct {
	trial
	// wanted is set once a pass has left some out. The last one began at a version of the queue.
	wanted  bool
	version uint64
	rest    timers.Timer
}

func (p *Planner) tryDeepIfDue(now core.Time) {
	t := &p.deepTrial
	if !t.wanted || t.busy || t.rest.Pending() || t.version == p.version {
		return
	}
	t.wanted, t.version = false, p.version
	t.begin(p, int64(now))
	t.detach()
	t.walk.Detach()
	parts := map[*part]plaintiff{}
	for _, pt := range p.parts.byJob { //nolint:gocritic // it fills a map
		if !pt.Held && t.outranks(pt.Priority) {
			parts[pt] = plaintiffOf(waiterOf(&pt.Item), int64(now))
		}
	}
	p.env.Background(func() {
		for e := t.next(); e != nil && t.outranks(t.item.Priority); e = t.next() {
			if e.part == nil {
				t.plaintiffs = append(t.plaintiffs, plaintiff{waiter: t.waiter(), priority: t.item.Priority, isJob: true, displacesAt: t.now})
			} else if pl, waits := parts[e.part]; waits {
				t.plaintiffs = append(t.plaintiffs, pl)
			}
		}
		t.judge()
	}, func() {
		if p.enforce(t.verdicts); len(t.verdicts) > 0 {
			p.Replan() // Some may not be due yet.
		}
		t.trial = trial{}
		took := p.env.Now().Sub(now)
		p.timers.Set(&t.rest, p.env.Now().Add(max(deepTrialRest, min(surveyDivisor*took, longestPutOff))), func() {})
	})
}
