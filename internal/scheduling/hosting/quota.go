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
	// Each counts for guestWeight bytes, and all partners' may have one part in guestShare of what jobs may.
	guestWeight, guestShare = 6000, 4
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

func (u use) plus(v use) use { return u.minus(use{}.minus(v)) }

func stageInOf(part *wire.Part) (longest time.Duration) {
	for _, piece := range part.Pieces {
		longest = max(longest, core.DurationOf(piece.PrepareLimit))
	}
	return longest
}

// costOf counts a stage-in, a limit and its grace as an hour at least. So the quota also bounds the nodes that holds can keep idle.
func costOf(part *wire.Part) (nodeSeconds int64) {
	stageIn := stageInOf(part)
	for _, piece := range part.Pieces {
		nodeSeconds += int64(max(piece.Nodes, piece.MaxNodes)) * max(hour, (int64(stageIn)+part.Limit+part.Grace+int64(time.Second)-1)/int64(time.Second))
	}
	return nodeSeconds
}

// reckon follows any change to what the guest has here. Only one of its ways can run, so it counts for the largest.
func (g *guest) reckon() {
	if g.byID[g.row.Id] != g {
		return
	}
	counts, leaves, active := use{parts: 1}, use{}, g.active()
	if active {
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
	if counts.parts == 1 && (g.withdrawn || !g.mentioned || g.row.Dismissed != "") {
		leaves = counts
	}
	g.used, g.leaving = g.used.minus(g.counts.minus(counts)), g.leaving.minus(g.leaves.minus(leaves))
	g.parts += counts.parts - g.counts.parts
	g.counts, g.leaves = counts, leaves
	if idle := g.lasts() && g.withdrawn && !active; g.counted && idle != g.row.Idle {
		g.row.Idle = idle
		g.save()
	}
}

// affords refuses a checked part that would take the partner past a bound. g is its guest, or nil if that is new.
func (l *link) affords(g *guest, part *wire.Part, isNew bool) error {
	if err := l.overCap(g, part); err != nil {
		return errors.New(jobspec.Refusal(0, err).Error)
	}
	alone := useOf(part)
	more, staying := alone, l.used.minus(l.leaving)
	if g != nil {
		more = more.minus(g.counts)
	}
	if more.parts = 0; isNew {
		more.parts = 1
	}
	err := l.exceeds(l.used, more)
	if never := l.exceeds(use{}, alone); never != nil {
		return cmp.Or(err, never)
	}
	if err == nil && isNew && l.Weight() >= l.site.Policy.WholeMemory()/guestShare {
		return fmt.Errorf("%w: guests have all of the memory that they may there", errNoRoomYet)
	}
	// Only a new part fails for a full quota, and only for what is known to fill it.
	if err != nil && (g != nil && part.CandidateOf == 0 || l.exceeds(staying, more) == nil) {
		return fmt.Errorf("%w: %w", errNoRoomYet, err)
	}
	return err
}

func useOf(part *wire.Part) use {
	u := use{nodeSeconds: costOf(part)}
	if part.Evicts {
		u.urgent = u.nodeSeconds
	}
	return u
}

// NodeHours returns what a part counts for against a quota.
func NodeHours(part *wire.Part) float64 { return hours(costOf(part)) }

func hours(nodeSeconds int64) float64 { return float64(nodeSeconds) / hour }

// exceeds says which bound some more would pass.
func (o *home) exceeds(used, more use) error {
	switch offer := o.partnership.Offer; {
	case more.nodeSeconds > 0 && hours(used.nodeSeconds)+hours(more.nodeSeconds) > offer.GetNodeHours():
		return fmt.Errorf("your site's unfinished parts there count for %.6g node-hours, and %.6g more would pass its quota of %.6g",
			hours(used.nodeSeconds), hours(more.nodeSeconds), offer.GetNodeHours())
	case more.parts > 0 && used.parts+more.parts > cmp.Or(int(offer.GetParts()), usualParts):
		return fmt.Errorf("your site has %d unfinished parts there, which is the limit", used.parts)
	case more.urgent > 0 && hours(used.urgent)+hours(more.urgent) > offer.GetUrgentNodeHours():
		return fmt.Errorf("your site's urgent parts there count for %.6g node-hours, and %.6g more would pass the %.6g that it is granted",
			hours(used.urgent), hours(more.urgent), offer.GetUrgentNodeHours())
	}
	return nil
}

// markExcess finds the guests for which the offer's bounds have no room. Those that have had go run on, and then the oldest stay.
// Nothing is known of those on a cluster that this leader has yet to hear.
func (o *home) markExcess() {
	var kept use
	var waiting []*guest
	for _, g := range sorted(o.byID) {
		switch {
		case g.home != o || !g.counted || !g.active() || g.forbidden() || g.row.Dismissed != "" || g.final:
		case g.bound() != 0 && g.attempts[g.bound()].went:
			kept, g.excess = kept.plus(g.counts), false
		default:
			waiting = append(waiting, g)
		}
	}
	for _, g := range waiting {
		if g.excess = o.exceeds(kept, g.counts) != nil; !g.excess {
			kept = kept.plus(g.counts)
		}
	}
}

// overCap refuses a checked part that passes a cap of its local user or account, by itself or with the workflow's parts on other clusters.
func (l *link) overCap(g *guest, part *wire.Part) error {
	same := func(a, b *tuttiv1.Piece) bool { return proto.Equal(a, b) }
	// One that was taken stays, whatever its caps have become.
	if g != nil && (!g.withdrawn || g.hasRun() || part.CandidateOf != 0) && part.Limit == g.row.Part.Limit && slices.EqualFunc(part.Pieces, g.row.Part.Pieces, same) {
		return nil
	}
	spec := &tuttiv1.JobSpec{User: part.User, Account: part.Account, Limit: time.Duration(part.Limit).Seconds(), Pieces: part.Pieces, Urgent: part.Evicts}
	for _, other := range l.links {
		// A candidate has an id of its own, and so no siblings until it is chosen.
		if sibling := other.guests[part.Job]; other != l && sibling != nil && sibling.mentioned && !sibling.withdrawn {
			spec.Pieces = slices.Concat(spec.Pieces, sibling.row.Part.Pieces)
		}
	}
	return jobspec.OverCap(l.site, spec)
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
