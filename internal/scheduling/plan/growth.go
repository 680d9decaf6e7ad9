package plan

import "slices"

// A Growth gives, for starts from From until the next, how many more nodes each need can have.
type Growth struct {
	From  int64
	Nodes []int32
}

// Growth returns how far the needs can grow together, each by no more than it wants and the first
// ones first. It is nil unless they compete for classes: any may then have the spare nodes of Room.
// Its work has the same bound, after which none grows.
func (t *Timeline) Growth(needs []Need, wanted []int32, notBefore, notAfter, length int64) (steps []Growth) {
	d := newDemand(t.lots.Needs(needs), len(t.columns))
	if d.split == nil {
		return nil
	}
	more := make([]int32, len(needs))
	t.replay(&d, t.windows(&d, exactly, notBefore, notAfter, length), func(at int64, free []int32, surplus int32) bool {
		clear(more)
		goOn := d.split.work <= mostRoomWork && len(steps)*len(needs) < mostGrowths
		if goOn && d.fits(free, surplus) {
			for i := range more {
				more[i] = d.split.grow(i, wanted[i])
			}
			for i, n := range more {
				d.split.shrink(i, n)
			}
		}
		if len(steps) == 0 || !slices.Equal(steps[len(steps)-1].Nodes, more) {
			steps = append(steps, Growth{at, slices.Clone(more)})
		}
		return goOn
	})
	return steps
}

// GrowthAt is Growth for one start, and for any needs. If they do not compete for classes, each also has the spare
// nodes that none wants.
func (t *Timeline) GrowthAt(needs []Need, wanted []int32, at, length int64) []int32 {
	if steps := t.Growth(needs, wanted, at, at, length); steps != nil {
		return steps[0].Nodes
	}
	d := newDemand(t.lots.Needs(needs), len(t.columns))
	more, spare := make([]int32, len(needs)), -d.nodes
	for _, class := range d.classes {
		spare += max(0, t.gives(class, at, length))
	}
	spare = max(0, spare)
	for i := range more {
		more[i] = min(wanted[i], spare)
		spare -= more[i]
	}
	for i := range more {
		more[i] += spare
	}
	return more
}

// mostGrowths bounds the counts in all the steps.
const mostGrowths = 1 << 14
