package plan

// sums are the columns of one timeline with another's added, for as long as neither changes.
type sums struct {
	columns []*column
	// of has what each was made of.
	of []summands
}

type summands struct {
	other       *Timeline
	edits, more uint64
}

// Adding one step in place costs about as much as copying stepsPerAdd.
const stepsPerAdd = 32

// Beside runs look while some classes have another timeline's counts added. look must leave them as it found them, and not use Find.
func (p *Pass) Beside(other *Timeline, classes []int32, look func()) {
	if len(classes) == 0 {
		look()
		return
	}
	class, edits := classes[0], p.edits
	own, lent, more := p.own[class], p.columns[class], other.columns[class]
	if steps := more.steps(); steps*stepsPerAdd < lent.steps() || steps == 1 {
		p.addColumn(class, more, 1)
		p.edits = edits
		p.Beside(other, classes[1:], look)
		p.addColumn(class, more, -1)
		p.Looks += steps - 1
	} else {
		sum := p.sumOf(other, class)
		p.own[class], p.columns[class] = sum, sum
		p.Beside(other, classes[1:], look)
		p.own[class], p.columns[class] = own, lent
	}
	p.edits = edits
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
	if of := (summands{other, p.edits, other.edits}); s.of[class] != of {
		s.of[class] = of
		s.columns[class].setToSum(p.columns[class], other.columns[class], p.start)
		p.Looks += s.columns[class].steps() / cellsPerLook
	}
	return s.columns[class]
}

func (c *column) steps() (n int) {
	for _, blk := range c.blocks {
		n += blk.steps
	}
	return n
}

// setToSum makes c the sum of two columns from a time on. It leaves room in each block.
func (c *column) setToSum(a, b *column, from int64) {
	c.dropBlocks(0, len(c.blocks))
	var blk *block
	i, k := a.locate(from), b.locate(from)
	for from != Never {
		if count := a.count(i) + b.count(k); blk == nil || count != blk.free[blk.steps-1] {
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
