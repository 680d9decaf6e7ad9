package bridge

import "slices"

func (p *piece) size() int32 {
	h := p.hold
	if h.unclaimed() && h.view != nil {
		return h.view.least(h.row.Part.Pieces[p.index])
	}
	return h.row.Part.Pieces[p.index].Nodes
}

// candidates returns the nodes that are reserved for a piece and in service, less as many of its owner's suspects as it can spare.
func (b *book) candidates(p *piece) []int32 {
	h := p.hold
	nodes, _ := b.view.find(h.row.Committed.Reservation.Nodes[p.index])
	unwanted := slices.DeleteFunc(slices.Clone(nodes), func(n int32) bool { return h.flawOf(h.row.Committed.Reservation, n) == "" })
	for _, n := range append(unwanted, b.shunned(h.row.Part)...) {
		if len(nodes) > int(p.size()) {
			nodes = slices.DeleteFunc(nodes, func(other int32) bool { return other == n })
		}
	}
	return nodes
}

// pilot returns the job that is to run a piece.
func (b *book) pilot(p *piece) Submission {
	h := p.hold
	task, piece, r := p.task(), h.row.Part.Pieces[p.index], h.row.Committed.Reservation
	s := jobFor(h.row.Part, piece)
	s.Label, s.Group, s.Comment, s.Memory, s.Ticket = p.key().label, task.Gid, task.Name, piece.Memory, p.ticket()
	nodes := b.candidates(p)
	s.Reservation, s.Names, s.Spares = h.label(r), b.view.names(nodes), max(0, int32(len(nodes))-s.Size)
	if s.Spares > 0 {
		others, _ := b.view.find(r.Nodes...)
		slices.Sort(nodes)
		s.Excluded = b.view.names(slices.DeleteFunc(others, func(n int32) bool {
			_, found := slices.BinarySearch(nodes, n)
			return found
		}))
	}
	return s
}

// retry gives a piece another pilot in the same reservation, if that could fare better and come in time.
func (b *book) retry(t trouble) bool {
	p := t.piece
	if p == nil || p.hold.queued() || b.view == nil || p.hold.start().Sub(b.env.Now()) < leastLeadTime || int(p.row.Retries) > min(1, b.view.Prologs) {
		return false
	}
	h := p.hold
	if !t.passing && (t.node == "" || slices.ContainsFunc(b.candidates(p), func(n int32) bool { return b.view.Nodes[n].Name == t.node })) {
		return false
	}
	b.drop(p)
	row := b.newPiece(h, p.index)
	row.Retries = p.row.Retries + 1
	h.row.Pieces[p.index], h.pieces[p.index] = row, b.follow(h, p.index, row)
	h.save()
	b.wake(h)
	return true
}
