package plan

// Openings lists the starts from notBefore to notAfter at which the needs fit for length.
// The result rises, and alternates between the first start of an opening and the first that
// is not in it. If its length is odd, the last opening never ends. That is also how it
// ends after most openings, whatever comes later.
func (p *Pass) Openings(needs []Need, notBefore, notAfter, length int64, most int) (edges []int64) {
	d := newDemand(p.lots.Needs(needs), len(p.columns))
	for from := notBefore; ; most-- {
		start, ok := p.Find(needs, from, notAfter, length)
		switch last := len(edges) - 1; {
		case !ok:
			return edges
		case last >= 0 && edges[last] == start:
			edges = edges[:last]
		default:
			edges = append(edges, start)
		}
		clash := p.firstClash(&d, start)
		if clash == Never || most <= 1 {
			return edges
		}
		from = clash - length + 1
		edges = append(edges, from)
	}
}

// firstClash returns the first time up to which d does not fit throughout from start, or Never.
func (t *Timeline) firstClash(d *demand, start int64) int64 {
	var changes []change
	var always int32
	for _, class := range d.classes {
		c := t.columns[class]
		at, when := c.locate(start), start
		for free := d.nodes; when != Never; at, when = c.firstWithout(free, at, Never) {
			free = min(free, c.count(at))
			changes = append(changes, change{when, class, free})
			if free <= 0 {
				break
			}
		}
		always += max(0, changes[len(changes)-1].free)
		if always >= d.nodes && d.split == nil {
			return Never
		}
	}
	clash := int64(Never)
	t.replay(d, changes, func(at int64, free []int32, surplus int32) bool {
		if !d.fits(free, surplus) {
			clash = at
		}
		return clash == Never
	})
	return clash
}
