package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
)

// An agreement on a first start comes to the loop three times: to ask, to hold, and to hear that the hold is saved. A submitter
// waits for each, so costly passes make way for them. See journal/the-slow-agreement.md.
const (
	// stepTime is how soon after one of those steps the next mostly comes.
	stepTime = 3 * time.Millisecond
	// mostCourtesy bounds how long a pass that is due waits for them.
	mostCourtesy = 10 * time.Millisecond
)

type courtesy struct {
	// The next step is expected by until. A pass has waited for that since dueAt, unless that is zero.
	until, dueAt core.Time
}

func (c *pace) isCostly() bool { return c.wholeCost > costlyPass }

// asksFirst reports whether some ask is not for a move.
func (p *Planner) asksFirst() bool {
	return slices.ContainsFunc(p.parts.asks, func(pt *part) bool { return pt.hold == nil })
}

// expectStep follows a first quote whose turn has come, or a first hold.
func (p *Planner) expectStep() {
	if p.pace.isCostly() {
		p.pace.courtesy.until = p.env.Now().Add(stepTime)
	}
}

// lets reports whether a pass that is due, and for which no submitter waits, may run now.
func (c *courtesy) lets(now core.Time) bool {
	if c.dueAt == 0 {
		c.dueAt = now
	}
	return now >= c.end()
}

// end returns until when a pass waits, or zero if none does.
func (c *courtesy) end() core.Time {
	if c.dueAt == 0 {
		return 0
	}
	return min(c.until, c.dueAt.Add(mostCourtesy))
}
