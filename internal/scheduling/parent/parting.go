package parent

// A parting cancels the workflows that may use a cluster of a partnership which has ended. Only that end is
// saved: a new leader cancels whatever is left. Meanwhile a workflow that takes a step is cancelled instead, so none starts.
type parting struct {
	// reason is empty while the partnership stands.
	reason string
	// first has the workflows that may have holds, which the partner is told of only during the farewell.
	first []uint64
	// due is set while the next slice waits for the disk.
	due bool
}

func (p served) PartFrom(group int, reason string) {
	l := p.link(group)
	l.parting.reason, l.parting.first = reason, p.activeOn(l)
	p.partSome(l)
}

func (p served) Parting(group int) bool { return len(p.link(group).workflows) > 0 }

func (p served) Rejoin(group int) { p.link(group).parting.reason = "" }

// partedLink returns one of w's links that has a parting, or nil.
func (w *workflow) partedLink() *link {
	for _, pt := range w.ways() {
		if pt.link.parting.reason != "" {
			return pt.link
		}
	}
	return nil
}

// partSome does one slice.
func (p *Parent) partSome(l *link) {
	s := &l.parting
	for spent := 0; spent < stepSlice && s.reason != "" && len(l.workflows) > 0; {
		id := l.workflows.after(0)
		if len(s.first) > 0 {
			id, s.first = s.first[0], s.first[1:]
		}
		if w := p.live[id]; w != nil {
			spent += w.effort()
			host{p}.Cancel(id, s.reason)
			p.partSoon(l)
		}
	}
}

// partSoon has a slice follow once this batch, which must have changed a row, is saved.
func (p *Parent) partSoon(l *link) {
	if s := &l.parting; !s.due {
		s.due = true
		p.env.WhenSaved(func() {
			s.due = false
			p.partSome(l)
		})
	}
}
