package hosting

import (
	"cmp"
	"fmt"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

const (
	hour = 3600
	// usualParts bounds a partner's guests and their candidates, whatever its quota, unless the offer has another bound.
	usualParts = 10_000
)

// A use is what counts against a partner's bounds.
type use struct {
	nodeSeconds int64
	parts       int
}

func (u use) minus(v use) use { return use{u.nodeSeconds - v.nodeSeconds, u.parts - v.parts} }

// costOf counts a stage-in, a limit and its grace as an hour at least. So the quota also bounds the nodes that holds can keep idle.
func costOf(part *wire.Part) (nodeSeconds int64) {
	var stageIn time.Duration
	for _, piece := range part.Pieces {
		stageIn = max(stageIn, core.DurationOf(piece.PrepareLimit))
	}
	for _, piece := range part.Pieces {
		nodeSeconds += int64(max(piece.Nodes, piece.MaxNodes)) * max(hour, (int64(stageIn)+part.Limit+part.Grace+int64(time.Second)-1)/int64(time.Second))
	}
	return nodeSeconds
}

// reckon follows a change to the guest's ways. Only one of them can run, so it counts for the largest.
func (g *guest) reckon() {
	counts := use{costOf(g.row.Part), 1}
	for id, w := range g.ways { //nolint:gocritic // a maximum and a count
		counts.nodeSeconds = max(counts.nodeSeconds, costOf(w.part))
		if id != g.row.Id {
			counts.parts++
		}
	}
	g.used = g.used.minus(g.counts.minus(counts))
	g.counts = counts
}

// affords refuses a checked part that would take the partner past a bound. g is its guest, or nil if that is new.
func (o *home) affords(g *guest, part *wire.Part, isNew bool) error {
	more := costOf(part)
	if g != nil {
		more -= g.counts.nodeSeconds
	}
	quota := o.partnership.Offer.GetNodeHours()
	switch used := float64(o.used.nodeSeconds) / hour; {
	case more > 0 && used+float64(more)/hour > quota:
		return fmt.Errorf("your site's unfinished parts there count for %.6g node-hours, and %.6g more would pass its quota of %.6g", used, float64(more)/hour, quota)
	case isNew && o.used.parts >= cmp.Or(int(o.partnership.Offer.GetParts()), usualParts):
		return fmt.Errorf("your site has %d unfinished parts there, which is the limit", o.used.parts)
	}
	return nil
}

// linger counts an attempt that had nodes for as long after its end as their prologs and epilogs may take.
func (o *home) linger(nodeSeconds int64, overhead time.Duration) {
	if overhead > 0 {
		o.lingering += nodeSeconds
		o.timers.Set(&timers.Timer{}, o.env.Now().Add(overhead), func() { o.lingering -= nodeSeconds })
	}
}

// overdrawn reports whether new holds must wait. A home could otherwise keep every node busy with the prologs of holds that it gives up.
func (o *home) overdrawn() bool {
	return float64(o.lingering)/hour > o.partnership.Offer.GetNodeHours()
}
