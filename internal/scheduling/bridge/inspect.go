package bridge

import (
	"slices"
	"strings"

	"tutti/internal/contract/core"
)

// inspect compares a hold that has not had go with a new scan.
func (b *book) inspect(h *hold) {
	// A first hold is tested on through its commit, which its partners cannot wait for.
	if delayed := b.testRank(h); delayed != 0 && h.row.Committed != nil {
		if b.giveWay(h, delayed); h.row.Phase == ended {
			return
		}
	}
	for _, r := range h.reservations() {
		if !h.stands(r) {
			delete(h.seen, r.Number)
		} else if h.seen[r.Number] == 0 {
			h.seen[r.Number] = b.env.Now()
			delete(h.refused, r.Number)
			b.noteReservation(h, nil)
		}
	}
	for _, p := range h.pieces {
		b.timeProlog(p)
		if j := p.job(); j == nil || j.State != Running {
			p.seen = 0
		} else if p.seen == 0 {
			p.seen = b.env.Now()
		}
	}
	if h.queued() {
		return
	}
	if t := h.row.Tentative; t != nil {
		if r := t.Reservation; h.refused[r.Number] != nil || h.flaw(r) != "" || h.hasUnheard(r) || b.isOvertaken(h) {
			b.noteReservation(h, h.refused[r.Number])
			b.dropTentative(h)
			b.report(h)
		} else if h.seen[r.Number] != 0 && (h.row.Committed == nil || h.hasPassed(r)) {
			b.answerHold(h, true)
		}
	}
	if h.row.Committed == nil {
		return
	}
	r := h.row.Committed.Reservation
	switch flaw := h.flaw(r); {
	case flaw != "":
		b.replaceNodes(h, flaw)
	case h.outgrown():
		if !b.moveTo(h, b.view.spanFor(h.row.Part, h.start())) {
			b.giveUp(h, "its start has drifted with its home's clock, to when its nodes are taken")
		}
	case h.hasUnheard(r) && !h.atGate() && b.env.Now() >= core.Time(r.From).Add(-b.view.lead(h.row.Part)):
		// Such a node may yet come in time, so the hold stays if no other can be had.
		b.moveNodes(h)
	case b.isHeldUp(h, r):
		b.moveNodes(h)
	}
}

// isHeldUp reports whether a piece still lacks nodes for jobs that linger, when there is just time to prepare others.
func (b *book) isHeldUp(h *hold, r *reservation) bool {
	spec := h.row.Part
	if len(b.view.lingering) == 0 || h.start().Sub(b.env.Now()) > saveTime+restartTime+b.view.allowance(spec).prolog+stageTime(spec) {
		return false
	}
	for i, list := range r.Nodes {
		nodes, _ := b.view.find(list)
		sound := slices.DeleteFunc(nodes, func(n int32) bool { return slices.Contains(b.view.lingering, n) })
		if len(sound) < int(spec.Pieces[i].Nodes) {
			return true
		}
	}
	return false
}

func (h *hold) hasUnheard(r *reservation) bool {
	nodes, _ := h.view.find(r.Nodes...)
	return slices.ContainsFunc(nodes, func(n int32) bool { return h.view.Nodes[n].Unheard })
}

// flaw says why too few of a reservation's nodes will be there for it, or returns "".
func (h *hold) flaw(r *reservation) string {
	for i, list := range r.Nodes {
		nodes, all := h.view.find(list)
		if !all {
			return "one of its nodes has left the partition"
		}
		spares := len(nodes) - int(h.view.least(h.row.Part.Pieces[i]))
		for _, n := range nodes {
			if flaw := h.flawOf(r, n); flaw != "" && (spares <= 0 || h.runsOn(i, n) && h.isTaken(r, n)) {
				return flaw
			} else if flaw != "" {
				spares--
			}
		}
	}
	return ""
}

func (h *hold) flawOf(r *reservation, n int32) string {
	switch node := h.view.Nodes[n]; {
	case node.Down && !node.Unheard:
		return "its node " + node.Name + " is down"
	case node.Drained && !h.atGate():
		return strings.TrimSuffix("its node "+node.Name+" is drained: "+node.Reason, ": ")
	case h.isTaken(r, n):
		return "its node " + node.Name + " has been taken"
	}
	return ""
}

// isTaken allows for a job that overruns, until that is the reason for a late start. No two holds want one node, so any
// reservation of the bridge's that is in the way is on its way out, as one that a crash of Slurm has brought back.
func (h *hold) isTaken(r *reservation, n int32) bool {
	s := span{max(core.Time(r.From), floor(h.view.at)), core.Time(r.Until)}
	meets := func(c occupancy) bool {
		return !h.owns(c.label) && h.view.reservations[c.label] == nil && c.from < s.until && s.from < c.against(h.row.Part).until
	}
	return slices.ContainsFunc(h.view.occupancies[n], meets) || h.view.repeatsOn(n, s)
}

// runsOn reports whether a piece's pilot has a node.
func (h *hold) runsOn(index int, n int32) bool {
	return index < len(h.pieces) && h.pieces[index].job() != nil && slices.Contains(h.pieces[index].job().Nodes, n)
}

// mayYetKeepStart reports whether all that is wrong with a hold's nodes is work that may leave them in time for its pilots.
func (h *hold) mayYetKeepStart() bool {
	spec, r := h.row.Part, h.row.Committed.Reservation
	a := h.view.allowance(spec)
	s := span{h.start().Add(-leastLeadTime - a.epilog - a.prolog - stageTime(spec)), core.Time(r.Until)}
	nodes, all := h.view.find(r.Nodes...)
	meets := func(c occupancy) bool {
		return !h.owns(c.label) && h.view.reservations[c.label] == nil && c.from < s.until && s.from < c.surely
	}
	return all && h.env.Now() < s.from && !slices.ContainsFunc(nodes, func(n int32) bool {
		return h.view.Nodes[n].Out() || h.view.repeatsOn(n, s) || slices.ContainsFunc(h.view.occupancies[n], meets)
	})
}

// replaceNodes gives a hold other nodes, or else gives it up once its start is lost.
func (b *book) replaceNodes(h *hold, flaw string) {
	if !b.moveNodes(h) && !h.mayYetKeepStart() {
		b.giveUp(h, flaw)
	}
}

// moveNodes keeps a promised start on other nodes. Like a running job, it need not give
// way to higher jobs for that, but it does if it can.
func (b *book) moveNodes(h *hold) (moved bool) {
	old := h.row.Committed.Reservation
	return b.moveTo(h, span{core.Time(old.From), core.Time(old.Until)})
}

// moveTo is moveNodes with a span for the new reservation.
func (b *book) moveTo(h *hold, s span) (moved bool) {
	if h.row.Tentative != nil {
		b.dropTentative(h)
	}
	atRank, _, _ := b.line.boardAtRank(h.row.Part)
	reserveOn := func(board *board) *reservation {
		if s.from <= b.env.Now() {
			board.take(b.view.lingering, s)
		}
		return b.reserveOn(board, h.row.Part, s)
	}
	r := reserveOn(atRank)
	if r == nil {
		r = reserveOn(b.board(h.row.Part))
	}
	if r == nil || h.start().Sub(b.env.Now()) < b.view.leastLead(h.row.Part, r) {
		return false
	}
	h.number(r)
	b.dropPieces(h)
	h.row.Phase, h.row.Pieces, h.row.Committed.Reservation = placed, nil, r
	h.save()
	return true
}

// A ban says until when a workflow may have no hold, and why its last was given up.
type ban struct {
	until  core.Time
	reason string
	// outranked is set if that was for a higher job. It may then not fall back on an earlier promise either.
	outranked bool
}

// bar gives a hold up, and keeps its workflow from another until backfill has had a pass.
func (b *book) bar(h *hold, n ban) {
	if b.view != nil {
		n.until = b.env.Now().Add(b.view.Cycle + passTime)
		b.barred[h.id.Job] = n
	}
	b.giveUp(h, n.reason)
}

// delayedBy returns a higher job that backfill's next pass has planned later because of a new
// reservation, or zero. Plans also drift, and a guess may have had the job on nodes that it cannot
// use. So only the delay beyond the start that it could have without the reservation counts.
func (b *book) delayedBy(h *hold, r *reservation) uint64 {
	v := b.view
	due := dueBeside(r)
	for place, w := range v.queue {
		start, higher := due[w.ID]
		delete(due, w.ID)
		if !higher || w.Nodes == nil || w.Start <= start.Add(planGrain) {
			continue
		}
		start = max(start, min(v.earliestFor(b.board(h.row.Part), place), w.Start))
		if by := start.Add(planGrain); w.Start > by && v.earliestFor(b.board(nil), place) > by {
			return w.ID
		}
	}
	return 0
}

// dueBeside returns, by job, the starts that were planned for those that outranked a reservation.
func dueBeside(r *reservation) map[uint64]core.Time {
	due := make(map[uint64]core.Time, len(r.GetHigher()))
	for _, j := range slices.Backward(r.GetHigher()) {
		due[j.Job] = core.Time(j.Start)
	}
	return due
}

// earliestFor returns when the job at a place in the queue could start on a board, behind those before it.
func (v *view) earliestFor(b *board, place int) core.Time {
	for _, w := range v.queue[:place] {
		b.take(w.nodes, w.expected(b.now))
	}
	j := v.queue[place].Job
	for n := range int32(len(v.Nodes)) {
		if j.Named && !slices.Contains(j.Nodes, n) {
			b.take([]int32{n}, span{0, core.Never})
		}
	}
	return b.within(j.Usable).earliest(v.needsOf(j), j.Limit)
}
