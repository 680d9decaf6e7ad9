package parent

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
)

// whatSets says which cluster keeps the first common start from being sooner, and why. That is
// the one whose room opens last. It is empty if the start is now.
func (pl *poll) whatSets(start, now core.Time) string {
	if start <= now {
		return ""
	}
	b := slices.MaxFunc(pl.bids, func(a, b bid) int { return cmp.Compare(a.opens(start), b.opens(start)) })
	sets := b.part.name() + " sets T: "
	switch {
	case int64(start) <= b.part.wire.Begin:
		return "its begin time sets T"
	case b.opens(start) < start:
		return "workflows that were booked just before it set T"
	case b.estimate() < start:
		return sets + "its earlier gaps do not suit the other clusters"
	}
	return sets + cmp.Or(b.quote.Reason, "it has no room sooner")
}

// opens returns when the stretch of room begins in which a start lies.
func (b bid) opens(start core.Time) (from core.Time) {
	for i, at := range b.quote.From {
		if core.Time(at) <= start && (i == 0 || b.quote.Room[i-1] < b.part.nodes()) {
			from = core.Time(at)
		}
	}
	return from
}
