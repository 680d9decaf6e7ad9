package planner

// A job that waits out a silent machine is reserved from its fence. But the machine may be heard, or declared dead, at any
// moment. So the nodes that the job would then have are undecided room, and are lent to nothing lower.

// roomBeforeFence comes before an entry is reserved.
func (p *pass) roomBeforeFence(e *Entry) Span {
	if !e.Fenced || e.NotBefore <= p.now || !enough(e.Needs, p.planner.expected) {
		return Span{}
	}
	return Span{e.ID, p.now, e.NotBefore, asManyAs(p.lots.Needs(e.Needs), p.line.Free(p.now, e.NotBefore, nil), p.capacity)}
}

// keepUntilFence keeps what is free of that.
func (p *pass) keepUntilFence(room Span) {
	if !room.empty() {
		p.slips = true
		p.keepUndecided(clipToFree(&p.line.Timeline, room)...)
	}
}
