package plan

// An Overlay is a pass's line with another timeline's counts added. It is made once, and then follows the pass's journal.
// The zero Overlay is ready for use.
type Overlay struct {
	sum   Pass
	other *Timeline
	upTo  version
}

// With runs look while the line has the counts of another timeline added, which must never change. What look reserves or
// releases stays so. With must not be called within Beside.
func (p *Pass) With(o *Overlay, other *Timeline, look func()) {
	sum := &o.sum
	if o.other == other && o.upTo.era == p.era {
		sum.redo(p.journal[o.upTo.edits:])
		sum.forget()
	} else {
		sum.Borrow(&p.Timeline, p.start)
		p.Looks += sum.addToBorrowed(other, plus) / cellsPerLook
	}
	before := sum.version()
	p.trade(sum)
	look()
	p.trade(sum)
	p.redo(sum.journal[before.edits:])
	p.forget()
	o.other, o.upTo = other, p.version()
}

// Plus returns a new timeline, with another's counts added.
func (t *Timeline) Plus(other *Timeline) *Timeline { return t.Combine(other, plus) }

func plus(a, b int32) int32 { return a + b }

// Combine is Plus, with another way to add.
func (t *Timeline) Combine(other *Timeline, add func(own, other int32) int32) *Timeline {
	sum := &Timeline{}
	sum.borrow(t)
	sum.addToBorrowed(other, add)
	return sum
}

// addToBorrowed is for a timeline that has changed nothing since it borrowed.
func (t *Timeline) addToBorrowed(other *Timeline, add func(own, other int32) int32) (steps int) {
	for class, own := range t.own[:len(t.columns)] {
		own.setToSum(t.columns[class], other.columns[class], t.start, add)
		t.columns[class], steps = own, steps+own.steps()
	}
	return steps
}

// trade exchanges all but the count of looks.
func (p *Pass) trade(other *Pass) {
	other.Looks = p.Looks
	*p, *other = *other, *p
}

func (t *Timeline) redo(edits []edit) {
	for _, e := range edits {
		t.Add(e.class, e.from, e.until, e.delta)
	}
}
