package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/units"
)

// Slurm takes a job that a limit of its accounting will never let start, and has no way to ask about one. So the bridge
// does the sums. Like backfill, it plans nothing for a part until the limits have room for it now.

func (v *view) limitsOf(spec *wire.Part, piece *tuttiv1.Piece) []Limit {
	if len(v.limits) == 0 {
		return nil
	}
	return v.limits[jobFor(spec, piece).payer()+spec.User]
}

// timeCounted returns how long a piece's job is to a limit. One that Slurm applies as the job runs counts its wait at the gate too.
func (v *view) timeCounted(l Limit, spec *wire.Part, piece *tuttiv1.Piece) time.Duration {
	if l.EndsJobs {
		return wholeMinutes(v.lead(spec) + limitOf(spec, piece) + tailOf(spec))
	}
	return wholeMinutes(limitOf(spec, piece))
}

// barredBy returns a limit that a piece would pass by itself on some class, or nil.
func (v *view) barredBy(spec *wire.Part, piece *tuttiv1.Piece, class int32) *Limit {
	limits := v.limitsOf(spec, piece)
	for i, l := range limits {
		if l.Need(int(class), v.least(piece), v.timeCounted(l, spec, piece)) > l.Most {
			return &limits[i]
		}
	}
	return nil
}

// classesWithin returns those of a piece's classes that no limit bars.
func (v *view) classesWithin(spec *wire.Part, piece *tuttiv1.Piece) []int32 {
	return slices.DeleteFunc(v.classesOf(piece), func(class int32) bool { return v.barredBy(spec, piece, class) != nil })
}

// A demand is what a part takes of a limit, on the classes that need the least and the most.
type demand struct {
	Limit
	least, most float64
}

// demands returns a part's, for the given sizes of its pieces. One of size zero takes nothing.
func (v *view) demands(spec *wire.Part, sizes []int32) (all []demand) {
	for i, piece := range spec.Pieces {
		limits := v.limitsOf(spec, piece)
		if sizes[i] == 0 || limits == nil {
			continue
		}
		classes := v.classesWithin(spec, piece)
		for _, l := range limits {
			var needs []float64
			for _, class := range classes {
				needs = append(needs, l.Need(int(class), sizes[i], v.timeCounted(l, spec, piece)))
			}
			switch same := slices.IndexFunc(all, func(d demand) bool { return d.Shared && d.Name == l.Name }); {
			case needs == nil:
			case same < 0:
				all = append(all, demand{l, slices.Min(needs), slices.Max(needs)})
			default:
				all[same].least, all[same].most = all[same].least+slices.Min(needs), all[same].most+slices.Max(needs)
			}
		}
	}
	return all
}

func (v *view) leastSizes(spec *wire.Part) (sizes []int32) {
	for _, piece := range spec.Pieces {
		sizes = append(sizes, v.least(piece))
	}
	return sizes
}

// left returns how much of the limit the part would leave to others.
func (d demand) left() float64 { return d.Most - d.Used - min(d.most, d.Most) }

func (l Limit) against(need float64) string {
	text := fmt.Sprintf("Slurm's limit %s is %.0f, and it asks for %.0f", l.Name, math.Abs(l.Most), math.Abs(need))
	if l.Used > 0 {
		text += fmt.Sprintf(" beside the %.0f that are taken", l.Used)
	}
	return text
}

// everWithinLimits refuses a part that would pass a limit even with nothing else running.
func (v *view) everWithinLimits(spec *wire.Part) error {
	for _, piece := range spec.Pieces {
		if classes := v.classesOf(piece); len(classes) > 0 && len(v.classesWithin(spec, piece)) == 0 {
			l := v.barredBy(spec, piece, classes[0])
			counted := v.timeCounted(*l, spec, piece)
			why := l.against(l.Need(int(classes[0]), v.least(piece), counted))
			if l.EndsJobs {
				why += fmt.Sprintf(", since its job may have its nodes for %s beyond its time limit", units.FormatDuration(counted-limitOf(spec, piece)))
			}
			return Refusal(why)
		}
	}
	for _, d := range v.demands(spec, v.leastSizes(spec)) {
		if d.least > d.Most {
			return Refusal(d.against(d.least))
		}
	}
	return nil
}

// A draw is what a hold will take of a limit, and Slurm does not count yet.
type draw struct {
	span
	amount float64
}

// draws returns those of the holds of all workflows but one, by the names of the limits.
func (b *book) draws(but uint64) map[string][]draw {
	all := map[string][]draw{}
	for _, h := range inOrder(b.standing) {
		sizes, s := b.view.leastSizes(h.row.Part), span{core.Never, 0}
		for _, p := range h.pieces {
			if j := p.job(); j != nil && j.State == Running {
				sizes[p.index] = 0
			}
		}
		for _, r := range h.reservations() {
			s = span{min(s.from, core.Time(r.From)), max(s.until, core.Time(r.Until))}
		}
		for _, d := range b.view.demands(h.row.Part, sizes) {
			if d.Shared && h.id.Job != but {
				all[d.Name] = append(all[d.Name], draw{s, d.most})
			}
		}
	}
	return all
}

// withinLimitsNow says which limit has no room for a part.
func (b *book) withinLimitsNow(spec *wire.Part) error {
	var draws map[string][]draw
	for _, d := range b.view.demands(spec, b.view.leastSizes(spec)) {
		if d.Spent && draws == nil {
			draws = b.draws(spec.Job)
		}
		for _, other := range draws[d.Name] {
			if d.Spent {
				d.Used += other.amount
			}
		}
		if d.left() < 0 {
			return errors.New(d.against(d.most))
		}
	}
	return nil
}

// timesOverLimits returns those in which other holds and higher jobs leave too little of some limit for a part.
func (b *book) timesOverLimits(spec *wire.Part, higher []waiter) (spans []span) {
	demands := b.view.demands(spec, b.view.leastSizes(spec))
	if demands == nil {
		return nil
	}
	draws := b.draws(spec.Job)
	for _, w := range higher {
		for _, l := range w.Limits {
			if s := w.expected(b.env.Now()); l.Shared && w.nodes != nil {
				need := l.Need(b.view.Nodes[w.nodes[0]].Class, int32(w.Size), w.Limit)
				draws[l.Name] = append(draws[l.Name], draw{span{s.from, s.until.Add(b.view.Overrun)}, need})
			}
		}
	}
	for _, d := range demands {
		for _, one := range draws[d.Name] {
			left := d.left()
			for _, other := range draws[d.Name] {
				if other.from < one.until && one.from < other.until {
					left -= other.amount
				}
			}
			if left < 0 {
				spans = append(spans, one.span)
			}
		}
	}
	return merged(spans)
}

// merged joins the spans that meet, since each is put on every node.
func merged(spans []span) (joined []span) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && s.from <= joined[last].until {
			joined[last].until = max(joined[last].until, s.until)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// sizesWithinLimits returns how far each of a part's ranges can grow, the first ones first.
func (v *view) sizesWithinLimits(spec *wire.Part) []int32 {
	sizes := v.leastSizes(spec)
	for i, piece := range spec.Pieces {
		least := sizes[i]
		more := sort.Search(int(max(0, piece.MaxNodes-least)), func(more int) bool {
			sizes[i] = least + int32(more) + 1
			return slices.ContainsFunc(v.demands(spec, sizes), func(d demand) bool { return d.Used+d.most > d.Most })
		})
		sizes[i] = least + int32(more)
	}
	return sizes
}
