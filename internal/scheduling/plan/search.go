package plan

import "slices"

// Earliest returns the first start in [notBefore, notAfter] from which the needs
// fit for length. It is never before the trimmed start.
func (t *Timeline) Earliest(needs []Need, notBefore, notAfter, length int64) (start int64, ok bool) {
	start, _ = t.search(needs, notBefore, notAfter, length)
	return found(start, notAfter)
}

func found(start, notAfter int64) (int64, bool) {
	if start > notAfter || start == Never {
		return Never, false
	}
	return start, true
}

// search returns a time such that no start from notBefore up to it fits. Unless it
// is Never or after notAfter, it fits itself. looks counts the times that it looked at a class.
//
// Where the nodes cannot be split, some classes have too few for the needs that depend on them.
// So nothing fits until they have enough.
func (t *Timeline) search(needs []Need, notBefore, notAfter, length int64) (start int64, looks int) {
	d := newDemand(t.lots.Needs(needs), len(t.columns))
	first := max(notBefore, t.start)
	start, looks = t.searchSum(Need{d.nodes, d.classes}, first, notAfter, length)
	if d.split == nil {
		return start, looks
	}
	free := make([]int32, len(t.columns))
	for start <= notAfter && start != Never {
		for _, class := range d.classes {
			free[class] = t.columns[class].gives(start, End(start, length))
		}
		looks += len(d.classes)
		if d.split.place(free) {
			break
		}
		var more int
		start, more = t.searchSum(d.split.bottleneck(), start, notAfter, length)
		looks += more
	}
	return start, looks + d.looks()
}

// searchSum is search for one need, by lot, from a start that is not trimmed.
//
// For several classes, it keeps a ceiling on what each can give, and the time at which the
// class first gives more. Nothing fits until the ceilings add up to the need.
func (t *Timeline) searchSum(d Need, start, notAfter, length int64) (_ int64, looks int) {
	switch len(d.Classes) {
	case 0:
		return Never, 0
	case 1:
		start = t.columns[d.Classes[0]].search(d.Nodes, start, notAfter, length, &looks)
		return start, looks
	}
	var freeBuffer [fewClasses]int32
	var risesBuffer [fewClasses]int64
	free, rises := t.counts(freeBuffer[:]), slices.Grow(risesBuffer[:0], len(d.Classes))[:len(d.Classes)]
	for start <= notAfter && start != Never {
		lacking := d.Nodes
		for _, class := range d.Classes {
			looks++
			free[class] = t.columns[class].gives(start, End(start, length))
			lacking -= free[class]
			if lacking <= 0 {
				return start, looks
			}
		}
		// Sharing out all but one of the lacking nodes lets each class skip its small rises.
		slack := (lacking - 1) / int32(len(d.Classes))
		for i, class := range d.Classes {
			free[class] += slack
			lacking -= slack
			rises[i] = t.columns[class].search(free[class]+1, start, notAfter, length, &looks)
		}
		for ; ; looks++ {
			start = slices.Min(rises)
			if start > notAfter || start == Never {
				break
			}
			i := slices.Index(rises, start)
			class, c := d.Classes[i], t.columns[d.Classes[i]]
			gives := c.lowest(start, End(start, length))
			lacking -= gives - free[class]
			if lacking <= 0 {
				break
			}
			free[class], rises[i] = gives, c.search(gives+1, start, notAfter, length, &looks)
		}
	}
	return start, looks
}
