package partners

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// Every time on a link is the host's, and the home converts. So a home that converts wrongly harms only its own workflows.
const (
	// A home asks the time this often, and more often while it cannot convert well enough.
	timeGap, eagerTimeGap = 500 * time.Millisecond, 100 * time.Millisecond
	// leastDrift is how far a hold's start may move from its workflow's before it is named afresh.
	leastDrift = 2 * grain
	// The offset in use is a multiple of grain, so that a time is most often converted alike twice, even in two sessions.
	grain = 20 * time.Millisecond
	// mostDoubt leaves a hold's start some room to drift within core.MaxOffsetError.
	mostDoubt = core.MaxOffsetError - 50*time.Millisecond
	// mostAhead keeps sums of times from overflowing.
	mostAhead = 50 * 365 * 24 * time.Hour
)

// A clock is what one session has shown of a partner's time. A site whose time jumps changes leader, which ends the session.
type clock struct {
	// ahead was right to within halfTrip at measured, which is zero until the first answer.
	ahead, halfTrip time.Duration
	measured        core.Time
	// offset is what is added to this site's times.
	offset time.Duration
	// retimed is the offset by which all holds' starts were last named.
	retimed time.Duration
	next    timers.Timer
}

// doubt bounds the error of a time that is converted now.
func (p *partner) doubt() time.Duration {
	c := &p.clock
	return (c.ahead - c.offset).Abs() + p.spread()
}

func (p *partner) spread() time.Duration {
	if p.env.Faultless() {
		return p.clock.halfTrip
	}
	return p.clock.halfTrip + p.env.Now().Sub(p.clock.measured)/core.Parting
}

func (p *partner) askTime() {
	now, gap := p.env.Now(), timeGap
	p.env.Advise(p.peer(), toPartner(&wire.ToPartner{Body: &wire.ToPartner_AskTime{AskTime: &wire.AskTime{Asked: int64(now)}}}))
	for _, saved := range p.row.Remotes {
		if r := p.remotes[int(saved.Group)]; r.opening != 0 && !r.inStep() {
			gap = eagerTimeGap
		}
	}
	if !p.env.Faultless() {
		p.timers.Set(&p.clock.next, now.Add(gap), p.askTime)
	}
}

// askTimeSoon is for a link that has opened since the last answer.
func (p *partner) askTimeSoon() { p.timers.Set(&p.clock.next, p.env.Now().Add(grain), p.askTime) }

func (p *partner) takeTime(m *wire.HostTime) {
	c, now, asked := &p.clock, p.env.Now(), core.Time(m.GetAsked())
	if asked <= 0 || asked > now || m.Now < 0 {
		return
	}
	halfTrip := now.Sub(asked) / 2
	ahead := min(core.Time(m.Now).Sub(asked.Add(halfTrip)), mostAhead)
	// A slow exchange says less than an earlier quick one that it agrees with.
	if c.measured == 0 || halfTrip <= p.spread() || (ahead-c.ahead).Abs() > halfTrip+p.spread() {
		c.ahead, c.halfTrip, c.measured = ahead, halfTrip, now
	}
	if (c.ahead - c.offset).Abs() > grain*3/4 {
		c.offset = c.ahead.Round(grain)
	}
	drifted := (c.offset - c.retimed).Abs() >= leastDrift
	if drifted {
		c.retimed = c.offset
	}
	for _, saved := range p.row.Remotes {
		p.remotes[int(saved.Group)].steady = false
		if drifted {
			p.parent.Retime(int(saved.Group), 0)
		}
	}
	for _, cluster := range m.InStep {
		if r := p.byName[p.row.Name+"/"+cluster.Name]; r != nil {
			r.steady, r.heard = true, asked.Add(-min(max(time.Duration(cluster.Lag), 0), time.Hour))
		}
	}
}
