package hosting

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

const (
	hour = 3600
	// usualParts bounds a partner's guests and their candidates, whatever its quota, unless the offer has another bound.
	usualParts = 10_000
)

// A use is what counts against a partner's bounds.
type use struct {
	// urgent is those of its nodeSeconds that may evict.
	nodeSeconds, urgent int64
	parts               int
}

func (u use) minus(v use) use {
	return use{u.nodeSeconds - v.nodeSeconds, u.urgent - v.urgent, u.parts - v.parts}
}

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
	counts := use{parts: 1}
	if !g.finished() {
		counts.nodeSeconds = costOf(g.row.Part)
	}
	for id, w := range g.ways { //nolint:gocritic // a maximum and a count
		counts.nodeSeconds = max(counts.nodeSeconds, costOf(w.part))
		if id != g.row.Id {
			counts.parts++
		}
	}
	if g.row.Part.Evicts {
		counts.urgent = counts.nodeSeconds
	}
	g.used = g.used.minus(g.counts.minus(counts))
	g.counts = counts
}

// affords refuses a checked part that would take the partner past a bound. g is its guest, or nil if that is new.
func (o *home) affords(g *guest, part *wire.Part, isNew bool) error {
	// One that was taken stays, whatever its caps have become.
	if g == nil || part.Limit != g.row.Part.Limit || !slices.EqualFunc(part.Pieces, g.row.Part.Pieces, func(a, b *tuttiv1.Piece) bool { return proto.Equal(a, b) }) {
		spec := &tuttiv1.JobSpec{User: part.User, Account: part.Account, Limit: time.Duration(part.Limit).Seconds(), Pieces: part.Pieces, Urgent: part.Evicts}
		if err := jobspec.OverCap(o.site, spec); err != nil {
			return errors.New(jobspec.Refusal(0, err).Error)
		}
	}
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
	case part.Evicts:
		return o.affordsUrgency(more)
	}
	return nil
}

// linger counts an attempt that had nodes for as long after its end as their prologs and epilogs may take.
// One that has evicted in vain counts as urgent for its limit.
func (g *guest) linger(a *attempt, end *wire.Report) {
	cost := costOf(g.row.Part)
	add := func(sum *int64, length time.Duration) {
		*sum += cost
		g.timers.Set(&timers.Timer{}, g.env.Now().Add(length), func() { *sum -= cost })
	}
	if a.named && a.overhead > 0 {
		add(&g.lingering.nodeSeconds, a.overhead)
	}
	if evictedInVain(end) {
		add(&g.lingering.urgent, time.Duration(g.row.Part.Limit))
	}
}

// overdrawn reports whether new holds must wait. A home could otherwise keep every node busy with the prologs of holds that it gives up,
// or empty them again and again.
func (o *home) overdrawn(part *wire.Part) bool {
	offer := o.partnership.Offer
	return float64(o.lingering.nodeSeconds)/hour > offer.GetNodeHours() || part.Evicts && float64(o.lingering.urgent)/hour > offer.GetUrgentNodeHours()
}
