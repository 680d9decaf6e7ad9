package sim

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Files stands for those that transfers copy. Each method is given the order of the home's end.
type Files interface {
	// Size is how long the two ends must hear each other, in all.
	Size(order *wire.CopyOrder) time.Duration
	// Copied is called once that has passed, and returns the transfer's trouble or "". A new leader may have it called again.
	Copied(order *wire.CopyOrder) (trouble string)
}

// copies are the transfers that agents know of. What a transfer has copied outlasts its ends, as files do.
type copies struct {
	byToken map[string]*copying
	done    map[uint64]time.Duration
}

type copying struct {
	// far is the agent that last had the other end's order, and farUntil when that end stops by itself.
	far      *life
	farUntil core.Time
	// metAt is when the ends were last seen to hear each other, or zero.
	metAt   core.Time
	verdict *wire.CopyReport
}

// copier implements agent.Copier.
type copier struct{ *life }

func (l copier) Copy(order *wire.CopyOrder, answer func(*wire.CopyReport)) {
	all, now := &l.sim.copies, l.sim.now
	if all.byToken == nil {
		*all = copies{map[string]*copying{}, map[uint64]time.Duration{}}
	}
	c := all.byToken[order.Token]
	if c == nil {
		c = &copying{}
		all.byToken[order.Token] = c
	}
	report := &wire.CopyReport{Token: order.Token, Far: !order.Home}
	switch {
	case order.Stop:
		c.farUntil = 0
	case !order.Home:
		c.far, c.farUntil = l.life, now.Add(core.CopyLease)
	case c.verdict != nil:
		report = c.verdict
	case now >= c.farUntil || !c.far.alive() || c.far.pauses > 0 || l.sim.blocked(l.process, c.far.process):
		c.metAt = 0
	default:
		if c.metAt != 0 {
			all.done[order.Id] += min(now.Sub(c.metAt), core.CopyPeriod)
		}
		size := l.sim.options.Files.Size(order)
		c.metAt, report.Connected, report.Bytes, report.Done = now, true, int64(size), int64(min(all.done[order.Id], size))
		if report.Done == report.Bytes {
			c.verdict, report.Finished, report.Trouble = report, true, l.sim.options.Files.Copied(order)
		}
	}
	l.sim.delay(time.Millisecond, func() { l.post(func() { answer(report) }) })
}
