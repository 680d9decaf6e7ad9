package parent

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A round is one try at agreeing a start: quotes, and then holds. For a workflow
// that already has a start, it is a move.
type round struct {
	*poll
	precedence
	// fallsBack is set if the round asks for the start from before a move, with no quotes.
	fallsBack bool
	// The rest is set once the holds are sent.
	revision uint32
	start    core.Time
	// why says what keeps the start from being sooner.
	why   string
	holds []*sentHold
	// answers counts the children's answers to the holds, which are due by deadline.
	answers  int
	refused  bool
	deadline core.Time
}

func (p *Parent) stepOpen(w *workflow) {
	// A child takes no more holds for an attempt that it has ended.
	if i := slices.IndexFunc(w.parts, (*part).ended); i >= 0 {
		p.giveUp(w, w.parts[i].lossOfHold())
		return
	}
	if !w.every(func(pt *part) bool { return pt.report.GetRevision() == 0 }) {
		p.giveUp(w, "the parent scheduler changed leader while it was agreeing a start")
		return
	}
	p.reconsider(w)
	p.negotiate(w)
}

// negotiate begins or carries on a round, if one is called for.
func (p *Parent) negotiate(w *workflow) {
	if p.stays(w) {
		p.stay(w)
		return
	}
	switch {
	case w.phase == holding:
		p.weighHolds(w, w.round)
	case w.phase == quoting && w.round.silent() == nil:
		p.weighQuotes(w, w.round)
	}
	if parts := p.partsToAsk(w); parts != nil && p.reached(w, w.pausedUntil) && p.reachable(w, parts) && !p.awaitsApplicant(w) && p.mayAsk(w) {
		p.beginRound(w, parts)
		return
	}
	if w.phase == fresh {
		w.phase = due
	}
	p.aimIfGivenUp(w)
}

func (p *Parent) beginRound(w *workflow, parts []*part) {
	early := w.phase == fresh
	w.phase = quoting
	for _, pt := range parts {
		pt.nudged = false
		p.sendAims(pt.link) // The quotes must have them.
	}
	if w.applying() {
		p.apply(w)
	}
	if p.mayFallBack(w) {
		p.fallBack(w)
		return
	}
	if !w.decided() {
		p.dropFallback(w)
	}
	r := &round{poll: p.newPoll(parts, &wire.Ask{Firm: w.rounds > 0})}
	r.heard = func(b *bid) {
		b.part.nudged = b.quote.Turn && (!w.decided() || w.swaps(r))
		b.part.hadTurn = b.part.hadTurn || b.quote.Turn
		p.noteOffer(w, b)
		p.weighSoon(w, r)
	}
	w.round = r
	w.forced, w.needed = min(w.forced, w.rounds), min(w.needed, w.rounds)
	w.rounds++
	if !early {
		p.ask(r.poll)
		return
	}
	w.phase = filing
	p.askEarly(r.poll)
	p.env.WhenSaved(func() {
		if w.round == r {
			w.phase = quoting
			p.weighSoon(w, r)
		}
	})
}

// weighSoon wakes w if its round has all that it waited for.
func (p *Parent) weighSoon(w *workflow, r *round) {
	if w.phase == quoting && r.silent() == nil {
		p.wake(w)
	}
}

func (p *Parent) weighQuotes(w *workflow, r *round) {
	now := p.env.Now()
	if why := r.refusal(); why != "" && !w.decided() {
		p.endRound(w, false)
		if p.hasOthers(w, r, why) {
			p.wake(w)
		} else {
			p.finish(w, tuttiv1.State_STATE_FAILED, why, 0)
		}
		return
	}
	first := now
	if w.swaps(r) {
		first = now.Add(swapAhead)
	}
	o := r.outlook(first)
	if why := r.missesBooking(o); why != "" && w.applying() {
		p.turnDown(w, why)
		return
	} else if why != "" {
		o.firm, o.reason = false, why
	}
	if o.firm && p.awaitsEarlier(w, r, o.start) {
		return
	}
	if (o.firm || o.turn && r.again) && w.repeats(r, now, o.start) {
		p.endRound(w, false)
		w.phase = due
		return
	}
	o = p.crowd.avoid(w, r, o)
	apart := o.turn && !o.firm && !w.ordinary()
	if passOver := p.noteQuotes(w, r, o); passOver {
		o.firm = false
	}
	if !w.decided() && !o.firm {
		p.announce(w, tuttiv1.State_STATE_WAITING, o.start, o.reason)
		w.submitters.estimated(o)
		p.aimByQuotes(w, r.bids)
	}
	if o.firm && (!w.decided() || worthMoving(now, w.start(), o.start)) {
		r.why = w.asPromised(o.reason)
		p.sendHolds(w, r, o.start)
		return
	}
	if o.firm && !w.swaps(r) {
		p.restate(w, o.reason)
	}
	p.endRound(w, apart)
	w.rounds = 0
}

func (p *Parent) sendHolds(w *workflow, r *round, start core.Time) {
	p.closeQuotes(w, r)
	// By now all that was saved or sent about w before the asks has been
	// saved and heard, and any later change that bears on a hold drops the round. So a
	// hold need wait for the disk only to reserve its revision. Nobody waits for a move.
	w.offered++
	send, slack := p.env.Advise, commitSlack
	chosen := p.book(w, r, start)
	withheld := w.decided() || r.fallsBack || chosen || w.offered > w.row.Reserved
	if withheld {
		send = p.env.Send
	}
	if w.decided() {
		slack = moveSlack
	}
	if w.offered > w.row.Reserved {
		w.row.Reserved = w.offered
		p.save(w)
	}
	w.phase, r.revision, r.start = holding, w.offered, start
	r.deadline = min(p.env.Now().Add(w.holdPatience()), start.Add(slack))
	p.wakeAt(w, r.deadline)
	for i, b := range r.bids {
		pt := b.part
		hold := &wire.Hold{Part: pt.wire, Attempt: w.row.Attempt, Revision: r.revision, Start: int64(start), FallsBack: r.fallsBack}
		if !w.decided() {
			hold.Tasks = p.tasks(w, w.spec, pt)
		} else if !slices.Contains(w.parts, pt) {
			p.join(w, r, pt, hold)
		}
		r.holds = append(r.holds, recordHold(&r.bids[i], start, withheld))
		pt.link.carry(send, &wire.ToChild{Body: &wire.ToChild_Hold{Hold: hold}})
	}
}

func (p *Parent) held(l *link, held *wire.Held) {
	w, pt := p.find(l, held.Job)
	if w == nil || w.phase != holding || held.Attempt != w.row.Attempt || held.Revision != w.round.revision {
		return
	}
	w.round.answers++
	hold := w.round.holds[slices.IndexFunc(w.round.bids, func(b bid) bool { return b.part == pt })]
	hold.withheld = false
	if held.Ok {
		pt.tentative = held.Revision
		hold.placed(l)
	} else {
		w.round.refused = true
	}
	p.wake(w)
}

func (p *Parent) weighHolds(w *workflow, r *round) {
	late := p.reached(w, r.deadline)
	// A crash may undo a first hold. But the partners of a lost move would have let go of a promised start.
	placed := func(b bid) bool { return b.part.tentative == r.revision && (!w.decided() || b.part.keeps(r.revision)) }
	switch {
	case !late && every(r.bids, placed):
		p.commit(w, r)
	case late || r.refused || r.answers == len(w.parts) && !w.decided():
		p.endRound(w, false)
		w.phase = due
		if r.fallsBack {
			p.dropFallback(w)
		}
		if w.rounds%maxRounds == 0 {
			p.pause(w, r.start)
		}
	}
}

// pause follows too many failed rounds. A move is left until the next nudges.
func (p *Parent) pause(w *workflow, estimate core.Time) {
	if w.decided() {
		w.phase, w.rounds = idle, 0
		return
	}
	w.pausedUntil = p.env.Now().Add(retryPause)
	p.show(w, estimate, "other jobs took the nodes that it was offered; it will ask again shortly")
}

// commit decides the round. The children hear of a first decision while it is being saved:
// it is shown to nobody until then, so a leader that lacks it can release their holds.
// They hear of a move only afterwards, because committing it lets go of a promised start.
func (p *Parent) commit(w *workflow, r *round) {
	send := p.env.Send
	w.phase = idle
	if !w.decided() {
		w.beginHope(r.poll)
		send, w.phase = p.env.Advise, saving
		if l := w.slowToCommit(); l != nil {
			p.show(w, r.start, l.cluster.Name+" is making sure of its hold")
		}
		row := w.row
		p.env.WhenSaved(func() { p.decisionSaved(w, row) })
	}
	w.row.Fallback = p.fallbackFor(w, r.start)
	if w.swaps(r) {
		p.swap(w, r)
	}
	w.row.Stage = rows.ParentProgress_STAGE_COMMITTED
	w.row.Revision, w.row.Start, w.row.Rounds = r.revision, int64(r.start), w.rounds
	w.row.Reserved, w.row.Why = r.revision+1, r.why
	p.save(w)
	p.witnessPromise(w)
	if p.observer != nil {
		p.observer.Agreed(int(w.rounds))
	}
	w.round, w.rounds = nil, 0
	for _, pt := range w.parts {
		pt.nudged, pt.openings, pt.aim = false, openings{}, aim{}
		pt.link.carry(send, p.commitMessage(w, pt))
	}
	p.wake(w)
}

// decisionSaved follows the first decision of the attempt that row is about.
func (p *Parent) decisionSaved(w *workflow, row *rows.ParentProgress) {
	if p.live[w.id] != w {
		return
	}
	if w.row == row {
		w.phase = confirming
	}
	p.wake(w)
}

func (p *Parent) witnessPromise(w *workflow) {
	if !p.env.Witnessing() {
		return
	}
	seen := &wire.Witness{
		Kind: wire.Witness_KIND_PROMISE, Job: w.id, Attempt: w.row.Attempt, Revision: w.row.Revision, Start: w.row.Start, Rounds: w.row.Rounds,
	}
	if w.menu != nil {
		seen.Where = w.summary.Where
	}
	p.env.Witness(seen)
}

// endRound gives back whatever the children keep for an undecided round.
func (p *Parent) endRound(w *workflow, apart bool) {
	r := w.round
	w.phase, w.round = idle, nil
	p.closeQuotes(w, r)
	for i, b := range r.bids {
		switch {
		case r.holds != nil:
			r.holds[i].nodes, r.holds[i].withheld = 0, false
			p.sendAbort(w, b.part, r.revision)
			if !slices.Contains(w.parts, b.part) {
				p.turnAway(w, b.part)
			}
		case b.quote == nil || b.quote.Turn:
			b.part.nudged = b.part.nudged && !apart
			p.sendDecline(b.part, apart)
		}
	}
}

// dropRound interrupts the round in progress, if any. It will be run again.
func (p *Parent) dropRound(w *workflow) {
	if w.phase.inRound() {
		p.endRound(w, false)
		w.phase, w.rounds = due, 0
	} else if w.phase == fresh {
		w.phase = due
	}
}
