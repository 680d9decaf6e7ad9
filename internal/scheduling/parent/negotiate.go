package parent

import (
	"cmp"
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
	// awaitsElderUntil is set once it has waited for a twin.
	awaitsElderUntil core.Time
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

func (n *negotiator) stepOpen(w *workflow) {
	// A child takes no more holds for an attempt that it has ended.
	if i := slices.IndexFunc(w.parts, (*part).ended); i >= 0 {
		n.attempts.giveUp(w, w.parts[i].lossOfHold())
		return
	}
	if !w.every(func(pt *part) bool { return pt.report.GetRevision() == 0 }) {
		n.attempts.giveUp(w, "the parent scheduler changed leader while it was agreeing a start")
		return
	}
	n.reconsider(w)
	n.negotiate(w)
}

// negotiate begins or carries on a round, if one is called for.
func (n *negotiator) negotiate(w *workflow) {
	if n.stays(w) {
		n.stay(w)
		return
	}
	switch {
	case w.phase == holding:
		n.weighHolds(w, w.round)
	case w.phase == quoting && w.round.silent() == nil:
		if gaveWay := n.weighQuotes(w, w.round); gaveWay {
			return // Its elder asks first.
		}
	}
	if parts := n.partsToAsk(w); parts != nil && n.reached(w, w.pausedUntil) && n.reachable(w, parts) && !n.awaitsApplicant(w) && n.mayAsk(w) {
		n.beginRound(w, parts)
		return
	}
	if w.phase == fresh {
		w.phase = due
	}
	n.aimIfGivenUp(w)
	n.declineLone(w)
}

func (n *negotiator) beginRound(w *workflow, parts []*part) {
	early := w.phase == fresh
	w.phase = quoting
	for _, pt := range parts {
		pt.nudged, pt.keptAt = false, 0
		n.sendAims(pt.link) // The quotes must have them.
	}
	if w.applying() {
		n.apply(w)
	}
	if n.mayFallBack(w) {
		n.fallBack(w)
		return
	}
	if !w.decided() {
		n.dropFallback(w)
	}
	r := &round{poll: n.newPoll(parts, &wire.Ask{Firm: w.rounds > 0, Unwatched: !early && len(w.submitters.calls) == 0})}
	r.heard = func(b *bid) {
		b.part.nudged = b.quote.Turn && (!w.decided() || w.swaps(r))
		b.part.hadTurn = b.part.hadTurn || b.quote.Turn
		n.noteOffer(w, b)
		n.weighSoon(w, r)
	}
	w.round = r
	w.forced, w.needed = min(w.forced, w.rounds), min(w.needed, w.rounds)
	if w.rounds == 0 {
		w.twin.urged = nil
	}
	w.rounds++
	if !early {
		n.ask(r.poll)
		return
	}
	w.phase = filing
	n.askEarly(r.poll)
	n.env.WhenSaved(func() {
		if w.round == r {
			w.phase = quoting
			n.weighSoon(w, r)
		}
	})
}

// weighSoon wakes w if its round has all that it waited for.
func (n *negotiator) weighSoon(w *workflow, r *round) {
	if w.phase == quoting && r.silent() == nil {
		n.wake(w)
	}
}

func (n *negotiator) weighQuotes(w *workflow, r *round) (gaveWay bool) {
	now := n.env.Now()
	if why := cmp.Or(r.refusal(), n.tooLong(w, r.poll)); why != "" && !w.decided() {
		n.endRound(w, false)
		if n.hasOthers(w, r, why) {
			n.wake(w)
		} else {
			n.attempts.finish(w, tuttiv1.State_STATE_FAILED, why, 0)
		}
		return false
	}
	first := now.Add(n.leadForSaves(w))
	if w.swaps(r) {
		first = max(first, now.Add(swapAhead))
	}
	o := r.outlook(first)
	if why := r.missesBooking(o); why != "" && w.applying() {
		n.turnDown(w, why)
		return false
	} else if why != "" {
		o.firm, o.reason = false, why
	}
	if o.firm && n.awaitsEarlier(w, r, o.start) {
		return false
	}
	if (o.firm || o.turn && r.again) && w.repeats(r, now, o.start) {
		n.endRound(w, false)
		w.phase = due
		return false
	}
	o, elder := n.behindElders(w, r, o)
	o = n.inTime(w, r.poll, n.crowd.avoid(w, r, o))
	apart := o.turn && !o.firm && !w.ordinary()
	if passOver := n.noteQuotes(w, r, o); passOver {
		o.firm = false
	}
	if !w.decided() && !o.firm {
		n.announce(w, tuttiv1.State_STATE_WAITING, o.start, o.reason)
		w.submitters.estimated(o)
		n.aimByQuotes(w, r.bids)
	}
	if o.firm && (!w.decided() || w.gainsBy(o.start, now)) {
		if elder != nil {
			n.giveWay(w, r, elder)
			return true
		}
		r.why = w.asPromised(o.reason)
		n.sendHolds(w, r, o.start)
		return false
	}
	if o.firm && !w.swaps(r) {
		n.restate(w, o.reason)
	}
	n.endRound(w, apart)
	w.rounds = 0
	return false
}

func (n *negotiator) sendHolds(w *workflow, r *round, start core.Time) {
	n.closeQuotes(w, r)
	// By now all that was saved or sent about w before the asks has been
	// saved and heard, and any later change that bears on a hold drops the round. So a
	// hold need wait for the disk only to reserve its revision. Nobody waits for a move.
	w.offered++
	send, slack := n.env.Advise, commitSlack
	chosen := n.book(w, r, start)
	withheld := w.decided() || r.fallsBack || chosen || w.offered > w.row.Reserved
	if withheld {
		send = n.env.Send
	}
	if w.decided() {
		slack = moveSlack
	}
	if w.offered > w.row.Reserved {
		w.row.Reserved = w.offered
		n.save(w)
	}
	w.phase, r.revision, r.start = holding, w.offered, start
	r.deadline = min(n.env.Now().Add(w.holdPatience()), start.Add(slack))
	n.wakeAt(w, r.deadline)
	for i, b := range r.bids {
		pt := b.part
		hold := &wire.Hold{Part: pt.wire, Attempt: w.row.Attempt, Revision: r.revision, Start: int64(start), FallsBack: r.fallsBack, ClearBy: r.clearBy(start)}
		if !w.decided() {
			hold.Tasks = n.tasks(w, w.spec, pt)
		} else if !slices.Contains(w.parts, pt) {
			n.join(w, r, pt, hold)
		}
		r.holds = append(r.holds, recordHold(&r.bids[i], start, withheld))
		pt.link.carry(send, &wire.ToChild{Body: &wire.ToChild_Hold{Hold: hold}})
	}
}

func (n *negotiator) held(l *link, held *wire.Held) {
	w, pt := n.find(l, held.Job)
	if w == nil || w.phase != holding || held.Attempt != w.row.Attempt || held.Revision != w.round.revision {
		return
	}
	i := slices.IndexFunc(w.round.bids, func(b bid) bool { return b.part == pt })
	if i < 0 {
		return // Only a faulty partner answers what it was not asked.
	}
	w.round.answers++
	hold := w.round.holds[i]
	hold.withheld = false
	if held.Ok {
		pt.tentative = held.Revision
		hold.placed(l)
	} else {
		w.round.refused = true
	}
	n.wake(w)
}

func (n *negotiator) weighHolds(w *workflow, r *round) {
	late := n.reached(w, r.deadline)
	// A crash may undo a first hold. But the partners of a lost move would have let go of a promised start.
	placed := func(b bid) bool { return b.part.tentative == r.revision && (!w.decided() || b.part.keeps(r.revision)) }
	switch {
	case !late && every(r.bids, placed):
		n.commit(w, r)
	case late || r.refused || r.answers == len(w.parts) && !w.decided():
		n.endRound(w, false)
		w.phase = due
		if r.fallsBack {
			n.dropFallback(w)
		}
		if w.rounds%maxRounds == 0 {
			n.pause(w, r.start)
		}
	}
}

// pause follows too many failed rounds. A move is left until the next nudges.
func (n *negotiator) pause(w *workflow, estimate core.Time) {
	if w.decided() {
		w.phase, w.rounds = idle, 0
		return
	}
	w.pausedUntil = n.env.Now().Add(retryPause + n.stagger(w))
	n.show(w, estimate, "a cluster has not held the start that it offered, for lack of nodes or of memory for its scripts; it will ask again shortly")
}

// commit decides the round. The children hear of a first decision while it is being saved:
// it is shown to nobody until then, so a leader that lacks it can release their holds.
// They hear of a move only afterwards, because committing it lets go of a promised start.
func (n *negotiator) commit(w *workflow, r *round) {
	send := n.env.Send
	w.phase = idle
	if !w.decided() {
		w.beginHope(r.poll)
		send, w.phase = n.env.Advise, saving
		if l := w.slowToCommit(); l != nil {
			n.show(w, r.start, l.cluster.Name+" is making sure of its hold")
		}
		row := w.row
		n.env.WhenSaved(func() { n.decisionSaved(w, row) })
	}
	w.row.Fallback = n.fallbackFor(w, r.start)
	if w.swaps(r) {
		n.swap(w, r)
	}
	w.row.Stage = rows.ParentProgress_STAGE_COMMITTED
	w.row.Revision, w.row.Start, w.row.Rounds = r.revision, int64(r.start), w.rounds
	w.row.Reserved, w.row.Why = r.revision+1, r.why
	n.save(w)
	n.witnessPromise(w)
	if n.observer != nil {
		n.observer.Agreed(int(w.rounds))
	}
	w.round, w.rounds = nil, 0
	for _, pt := range w.parts {
		pt.nudged, pt.openings, pt.aim = false, openings{}, aim{}
		pt.link.carry(send, n.commitMessage(w, pt))
	}
	n.wake(w)
}

// decisionSaved follows the first decision of the attempt that row is about.
func (n *negotiator) decisionSaved(w *workflow, row *rows.ParentProgress) {
	if n.live[w.id] != w {
		return
	}
	if w.row == row {
		w.phase = confirming
	}
	n.wake(w)
}

func (n *negotiator) witnessPromise(w *workflow) {
	if !n.env.Witnessing() {
		return
	}
	seen := &wire.Witness{
		Kind: wire.Witness_KIND_PROMISE, Job: w.id, Attempt: w.row.Attempt, Revision: w.row.Revision, Start: w.row.Start, Rounds: w.row.Rounds,
	}
	if w.menu != nil {
		seen.Where = w.summary.Where
	}
	n.env.Witness(seen)
}

// endRound gives back whatever the children keep for an undecided round.
func (n *negotiator) endRound(w *workflow, apart bool) {
	r := w.round
	w.phase, w.round = idle, nil
	n.closeQuotes(w, r)
	for i, b := range r.bids {
		switch {
		case r.holds != nil:
			r.holds[i].nodes, r.holds[i].withheld = 0, false
			n.sendAbort(w, b.part, r.revision)
			if !slices.Contains(w.parts, b.part) {
				n.turnAway(w, b.part)
			}
		case b.quote == nil || b.quote.Turn:
			b.part.nudged = b.part.nudged && !apart
			n.sendDecline(b.part, apart)
		}
	}
}

// dropRound interrupts the round in progress, if any. It will be run again.
func (n *negotiator) dropRound(w *workflow) {
	if w.phase.inRound() {
		n.endRound(w, false)
		w.phase, w.rounds = due, 0
	} else if w.phase == fresh {
		w.phase = due
	}
}
