package plan

// sums are the columns of one timeline with another's added. They catch up from the two journals.
type sums struct {
	columns []*column
	// of has what each was made of.
	of []summands
}

type summands struct {
	other      *Timeline
	own, added version
}

// A version is a place in a timeline's journal.
type version struct {
	era   uint64
	edits int
}

// version begins the journal, if there is none.
func (t *Timeline) version() version {
	if t.journal == nil {
		t.journal = []edit{}
	}
	return version{t.era, len(t.journal)}
}

// Adding one step in place costs about as much as copying stepsPerAdd.
const stepsPerAdd = 32

// Beside runs look while some classes have another timeline's counts added. look must leave them as it found them, and not use Find.
func (p *Pass) Beside(other *Timeline, classes []int32, look func()) {
	edits := p.version().edits
	if len(classes) == 0 {
		look()
		p.journal = p.journal[:edits]
		return
	}
	class := classes[0]
	own, lent, more := p.own[class], p.columns[class], other.columns[class]
	if steps := more.steps(); steps*stepsPerAdd < lent.steps() || steps == 1 {
		p.addColumn(class, more, 1)
		p.journal = p.journal[:edits]
		p.Beside(other, classes[1:], look)
		p.addColumn(class, more, -1)
		p.Looks += steps - 1
	} else {
		sum := p.sumOf(other, class)
		p.own[class], p.columns[class] = sum, sum
		p.Beside(other, classes[1:], look)
		p.own[class], p.columns[class] = own, lent
	}
	p.journal = p.journal[:edits]
}

func (p *Pass) addColumn(class int32, c *column, sign int32) {
	for at, from := c.locate(p.start), p.start; from != Never; {
		count := c.count(at)
		next, until := c.next(at)
		if count != 0 {
			p.Add(class, from, until, sign*count)
		}
		at, from = next, until
	}
}

func (p *Pass) sumOf(other *Timeline, class int32) *column {
	s := &p.sums
	for len(s.columns) <= int(class) {
		s.columns, s.of = append(s.columns, &column{}), append(s.of, summands{})
	}
	sum, was, now := s.columns[class], s.of[class], summands{other, p.version(), other.version()}
	s.of[class] = now
	behind := now.own.edits - was.own.edits + now.added.edits - was.added.edits
	if was.other != other || was.own.era != now.own.era || was.added.era != now.added.era || behind*stepsPerAdd > sum.steps() {
		sum.setToSum(p.columns[class], other.columns[class], p.start, plus)
		p.Looks += sum.steps() / cellsPerLook
		return sum
	}
	for _, edits := range [...][]edit{p.journal[was.own.edits:], other.journal[was.added.edits:]} {
		for _, e := range edits {
			if from := max(e.from, p.start); e.class == class && from < e.until {
				sum.add(from, e.until, e.delta)
				p.Looks++
			}
		}
	}
	return sum
}

func (c *column) steps() (n int) {
	for _, blk := range c.blocks {
		n += blk.steps
	}
	return n
}

// setToSum makes c the sum of two columns from a time on. It leaves room in each block.
func (c *column) setToSum(a, b *column, from int64, add func(a, b int32) int32) {
	c.dropBlocks(0, len(c.blocks))
	var blk *block
	i, k := a.locate(from), b.locate(from)
	for from != Never {
		if count := add(a.count(i), b.count(k)); blk == nil || count != blk.free[blk.steps-1] {
			if blk == nil || blk.steps == blockSteps*3/4 {
				blk = c.newBlock()
				blk.steps, c.blocks, c.starts, c.bounds = 0, append(c.blocks, blk), append(c.starts, from), append(c.bounds, bound{})
			}
			blk.times[blk.steps], blk.free[blk.steps] = from, count
			blk.steps++
		}
		nextI, endI := a.next(i)
		nextK, endK := b.next(k)
		if from = min(endI, endK); from == endI {
			i = nextI
		}
		if from == endK {
			k = nextK
		}
	}
	for b := range c.blocks {
		c.measure(b)
	}
}
