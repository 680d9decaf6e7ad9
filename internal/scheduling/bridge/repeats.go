package bridge

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/text/units"
)

// A scan lists a repeating reservation for a week, which is as far as Slurm itself looks. That serves to foresee
// Slurm's plan. A promise must keep clear of the later repeats too, so they are worked out around its start.

// foreseenRepeats is as many as a quote has steps for.
const foreseenRepeats = maxSteps / 2

// Later returns a reservation's times, moved on as Slurm does. Days are those of the calendar, whatever their hours.
func (r *Reservation) Later(by time.Duration) (from, until core.Time) {
	if by%units.Day != 0 {
		return r.From.Add(by), r.Until.Add(by)
	}
	move := func(t core.Time) core.Time {
		return core.Time(time.Unix(0, int64(t)).In(cmp.Or(r.Zone, time.UTC)).AddDate(0, 0, int(by/units.Day)).UnixNano())
	}
	return move(r.From), move(r.Until)
}

// repeatAfter returns the first repeat that ends after some time.
func (r *Reservation) repeatAfter(t core.Time) (next span) {
	for by := max(r.Every, t.Sub(r.Until).Truncate(r.Every)); next.until <= t; by += r.Every {
		next.from, next.until = r.Later(by)
	}
	return next
}

// withRepeats returns a board that has the first repeats from some time on. Their nodes are never free after those.
func (b *board) withRepeats(from core.Time) *board {
	if b.repeating == nil {
		return b
	}
	c := b.clone()
	for _, r := range b.repeating {
		next := r.repeatAfter(from)
		for range foreseenRepeats {
			c.take(r.Nodes, next)
			next = r.repeatAfter(next.until)
		}
		c.take(r.Nodes, span{next.from, core.Never})
	}
	return c
}

// repeatsOn reports whether a repeat that is not listed takes a node within a span.
func (v *view) repeatsOn(n int32, s span) bool {
	return slices.ContainsFunc(v.repeating, func(r *Reservation) bool {
		return r.repeatAfter(s.from).from < s.until && slices.Contains(r.Nodes, n)
	})
}
