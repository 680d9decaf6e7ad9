package plan

import (
	"cmp"
	"math/bits"
	"slices"
)

// mostRoomWork is in a split's cells, which take a nanosecond or two each.
const mostRoomWork = 4 << 20

// A Step gives the room for starts from From until the next step.
type Step struct {
	From int64
	Room int32
}

// A change is what one class gives from a time on.
type change struct {
	at          int64
	class, free int32
}

// Room returns how the needs fit for length, as a step function of the start.
// The room is 0 where they do not fit, and after notAfter. Elsewhere it is their
// nodes plus the spare ones: those that could be lost, from any of their classes,
// without breaking the fit. Spare nodes are rounded down to a power of two, to
// keep the steps few. The first step is at notBefore or the trimmed start.
//
// For needs that compete for classes, the work has a bound. Once half of it is done no more
// spare nodes are counted, and after all of it the room is 0.
func (t *Timeline) Room(needs []Need, notBefore, notAfter, length int64) []Step {
	return t.RoomFor(needs, 0, notBefore, notAfter, length)
}

// RoomFor is Room for needs that could use so many spare nodes, up to which it does not round.
func (t *Timeline) RoomFor(needs []Need, wanted int32, notBefore, notAfter, length int64) (steps []Step) {
	d, start := newDemand(t.lots.Needs(needs), len(t.columns)), max(notBefore, t.start)
	add := func(at int64, room int32) {
		if len(steps) == 0 || steps[len(steps)-1].Room != room {
			steps = append(steps, Step{at, room})
		}
	}
	level := exactly
	if len(d.classes) == 1 && d.split == nil {
		level = func(free int32) int32 { return d.room(nil, free-d.nodes, wanted) }
	}
	t.replay(&d, t.windows(&d, level, notBefore, notAfter, length), func(at int64, free []int32, surplus int32) bool {
		if d.split != nil && d.split.work > mostRoomWork {
			add(at, 0)
			return false
		}
		add(at, d.room(free, surplus, wanted))
		return true
	})
	if end := max(start, End(notAfter, 1)); end != Never || len(steps) == 0 {
		add(end, 0)
	}
	return steps
}

// A rounding lowers a count to its level. It keeps their order, so the minimum of the levels is the level of the minimum.
type rounding func(free int32) int32

func exactly(free int32) int32 { return free }

// windows describes what each of a demand's classes gives for length, by the start.
func (t *Timeline) windows(d *demand, level rounding, notBefore, notAfter, length int64) (changes []change) {
	for _, class := range d.classes {
		changes = t.columns[class].appendWindows(changes, class, level, max(notBefore, t.start), notAfter, max(length, 1))
	}
	return changes
}

// replay shows see, in order of time, what the classes give after the changes at each
// time, and that less the demand's nodes. It stops if see returns false.
func (t *Timeline) replay(d *demand, changes []change, see func(at int64, free []int32, surplus int32) bool) {
	if len(d.classes) > 1 {
		slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	}
	free, surplus := make([]int32, len(t.columns)), -d.nodes
	for i, c := range changes {
		surplus += max(c.free, 0) - free[c.class]
		free[c.class] = max(c.free, 0)
		if last := i+1 == len(changes) || changes[i+1].at > c.at; last && !see(c.at, free, surplus) {
			return
		}
	}
}

func (d *demand) fits(free []int32, surplus int32) bool {
	return surplus >= 0 && (d.split == nil || d.split.place(free))
}

func (d *demand) room(free []int32, spare, wanted int32) int32 {
	if !d.fits(free, spare) {
		return 0
	}
	switch {
	case d.split == nil:
	case d.split.work > mostRoomWork/2:
		spare = 0
	default:
		spare = d.split.spare(spare)
	}
	if spare == 0 {
		return d.nodes
	}
	return d.nodes + max(min(spare, wanted), 1<<(bits.Len32(uint32(spare))-1))
}

// appendWindows describes the column's minimum over length, for starts from start to notAfter.
func (c *column) appendWindows(changes []change, class int32, level rounding, start, notAfter, length int64) []change {
	var w window
	first := len(changes)
	head, enters := c.locate(start), start // the next step to enter the window, and its time
	for start <= notAfter && start != Never {
		for end := End(start, length); enters < end; {
			free := level(c.count(head))
			head, enters = c.nextLevel(head, free, level, End(notAfter, length))
			w.push(free, enters)
		}
		low := w.lowest(start)
		if len(changes) == first || changes[len(changes)-1].free != low.free {
			changes = append(changes, change{start, class, low.free})
		}
		start = low.until
		if enters != Never {
			start = min(start, enters-length+1)
		}
	}
	return changes
}

// nextLevel returns the first later step whose level is not at's own, and its time, which is Never if there is none.
// It may stop at any step that begins from until on.
func (c *column) nextLevel(at cursor, own int32, level rounding, until int64) (cursor, int64) {
	for {
		var begins int64
		if at, begins = c.next(at); begins >= until || level(c.count(at)) != own {
			return at, begins
		}
		if b := c.bounds[at.block]; at.step == 0 && level(b.low) == own && level(b.high) == own {
			at.step = c.blocks[at.block].steps - 1
		}
	}
}

// A window is the minimum of one class over a sliding interval. It keeps only
// the steps that may yet be the minimum, so their counts rise.
type window []stretch

type stretch struct {
	free  int32
	until int64
}

func (w *window) push(free int32, until int64) {
	kept := *w
	for len(kept) > 0 && kept[len(kept)-1].free >= free {
		kept = kept[:len(kept)-1]
	}
	kept = append(kept, stretch{free, until})
	*w = kept
}

// lowest returns the minimum of what has been pushed and lasts beyond start.
func (w *window) lowest(start int64) stretch {
	for (*w)[0].until <= start {
		*w = (*w)[1:]
	}
	return (*w)[0]
}
