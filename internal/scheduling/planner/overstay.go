package planner

import (
	"slices"

	"tutti/internal/contract/core"
)

// A run that outstays its span, as on a silent machine, makes the starts behind it slip. A hold's slack covers a moment of that.
// Beyond it a job may no longer fit before a hold that was promised around it, and would wait for all of that workflow.
// Either the order or the appointment must give, and the hold does.

// Reserved has the reserved starts of the first jobs of the queue, at some time.
type Reserved struct {
	at     int64
	starts map[*Entry]int64
	// slip is the longest overstay since, of those that have ended.
	slip int64
}

type overstays struct {
	// latest serves all that begin together, and ended has those that the next pass must judge.
	latest *Reserved
	ended  []*Reserved
}

// BeginOverstay comes before a run's span is first made longer. Its result, which may be nil, is for EndOverstay.
func (p *Planner) BeginOverstay() *Reserved {
	now, o := int64(p.env.Now()), &p.overstays
	if len(p.holds.placed) == 0 {
		return nil
	}
	if o.latest == nil || now-o.latest.at > int64(core.Slack/8) {
		o.latest = &Reserved{at: now, starts: map[*Entry]int64{}}
		var s sweep
		s.beginPlan(p, now)
		s.eachInFront(func(w waiter) {
			if reserved, _ := s.reserveWaiter(w); reserved.Take != nil && w.isJob() {
				o.latest.starts[w.Entry] = reserved.From
			}
		}, func(*Hold) {})
	}
	return o.latest
}

// EndOverstay follows the end of any run, which was planned to end by some time.
func (p *Planner) EndOverstay(before *Reserved, planned core.Time) {
	if before == nil {
		return
	}
	if slip := int64(p.env.Now()) - max(before.at, int64(planned)); slip > int64(core.Slack) {
		if before.slip = max(before.slip, slip); !slices.Contains(p.overstays.ended, before) {
			p.overstays.ended = append(p.overstays.ended, before)
		}
	}
}

// eachInFront goes through as many entries as may displace holds, and as a batch has time for.
func (s *sweep) eachInFront(waiting func(waiter), held func(*Hold)) {
	for count, breadth := 0, 0; count < mostDisplacers && breadth < quickTrial && s.next() != nil; count++ {
		if w := s.waiter(); s.item.Held {
			held(w.part.hold)
		} else {
			breadth += w.family.breadth()
			waiting(w)
		}
	}
}

// yieldToSlipped gives up the lower holds without which a job would lose no more time than an overstay has lasted.
func (p *Planner) yieldToSlipped(before *Reserved, now int64) {
	var s sweep
	var inTheWay []*obstacle
	s.beginPlan(p, now)
	all, higher := p.obstaclesFor(neverYields), map[*Hold]bool{}
	s.eachInFront(func(w waiter) {
		if was, ok := before.starts[w.Entry]; ok {
			if at := max(now, was+before.slip); s.earliest(w.Entry, 0, at) == NoRoom {
				lower := slices.DeleteFunc(below(all, w.clout+1, at, at+w.Length), func(o *obstacle) bool {
					return higher[o.hold] || o.claim.GetPlaced() < int64(w.Submitted)
				})
				_, way := s.over(lower, w, at)
				inTheWay = append(inTheWay, way...)
				s.remove(way)
			}
		}
		s.reserveWaiter(w)
	}, func(h *Hold) { higher[h] = true })
	for _, o := range inTheWay {
		p.clearAway(o, "a job that ranks ahead of it was delayed, and needs its nodes")
	}
}
