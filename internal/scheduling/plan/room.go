package plan

import "math/bits"

// A Step gives the room for starts from From until the next step.
type Step struct {
	From int64
	Room int32
}

// Room returns how the needs fit for length, as a step function of the start.
// The room is 0 where they do not fit, and after notAfter. Elsewhere it is their
// nodes plus the spare ones: those that could be lost, from any of their classes,
// without breaking the fit. Spare nodes are rounded down to a power of two, to
// keep the steps few. The first step is at notBefore or the trimmed start.
func (t *Timeline) Room(needs []Need, notBefore, notAfter, length int64) []Step {
	d, free := newDemand(t.lots.Needs(needs), t.classes), t.counts(nil)
	windows := make([]window, len(d.classes))
	length = max(length, 1)
	start := max(notBefore, t.starts[0])
	var steps []Step
	add := func(room int32) {
		if len(steps) == 0 || steps[len(steps)-1].Room != room {
			steps = append(steps, Step{start, room})
		}
	}
	head, enters := t.locate(start), start // the next step to enter the window, and its time
	for start <= notAfter && start != Never {
		for end := End(start, length); enters < end; {
			after, ends := t.next(head)
			for i, c := range d.classes {
				windows[i].push(t.count(head, int(c)), ends)
			}
			head, enters = after, ends
		}
		change := End(notAfter, 1)
		if enters != Never {
			change = min(change, enters-length+1)
		}
		fresh := len(steps) == 0
		for i, c := range d.classes {
			low := windows[i].lowest(start)
			fresh = fresh || free[c] != low.free
			free[c], change = low.free, min(change, low.until)
		}
		if fresh {
			add(d.room(free))
		}
		start = change
	}
	if start != Never || len(steps) == 0 {
		add(0)
	}
	return steps
}

func (d *demand) room(free []int32) int32 {
	if !d.fits(free) {
		return 0
	}
	spare := d.surplus(free)
	if d.split != nil {
		spare = d.split.spare()
	}
	if spare == 0 {
		return d.nodes
	}
	return d.nodes + 1<<(bits.Len32(uint32(spare))-1)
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
