package bridge

import (
	"slices"

	"tutti/internal/contract/core"
)

// A scan lists a repeating reservation for a week, which is as far as Slurm itself looks. That serves to foresee
// Slurm's plan. A promise must keep clear of the later repeats too, so they are worked out around its start.

// foreseenRepeats is as many as a quote has steps for.
const foreseenRepeats = maxSteps / 2

// repeatAfter returns the first repeat that ends after some time.
func (r *Reservation) repeatAfter(t core.Time) span {
	by := r.Every * (max(0, t.Sub(r.Until))/r.Every + 1) //nolint:durationcheck // The second is a count.
	return span{r.From.Add(by), r.Until.Add(by)}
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
