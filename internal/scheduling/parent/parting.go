package parent

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A parting has the workflows that may use a cluster do without it, since its partnership has ended. Only that end is saved:
// a new leader goes through them all again. Meanwhile a workflow that takes a step is dealt with first, so none starts there.
type parting struct {
	// reason is empty while the partnership stands.
	reason string
	// first has the workflows that may have holds, which the partner is told of only during the farewell.
	first []uint64
	// The link's workflows up to done have been dealt with.
	done uint64
	// due is set while the next slice waits for the disk.
	due bool
}

func (p served) PartFrom(group int, reason string) {
	l := p.link(group)
	l.parting.reason, l.parting.first, l.parting.done = reason, p.activeOn(l), 0
	p.partSome(l)
}

func (p served) Parting(group int) bool {
	l := p.link(group)
	return l.workflows.after(l.parting.done) != 0
}

func (p served) Rejoin(group int) { p.link(group).parting.reason = "" }

func (p served) DyingOn(group int) (goneBy core.Time, some bool) {
	for _, d := range p.running.dying { //nolint:gocritic // a maximum
		if slices.Contains(d.Groups, int32(group)) {
			goneBy, some = max(goneBy, core.Time(d.GoneBy)), true
		}
	}
	return goneBy, some
}

func (p served) CancelOn(group int, job uint64, reason string) {
	if l := p.link(group); l.parts[job] != nil || l.ways[job] != nil {
		p.doWithout(p.live[job], l, reason)
	}
}

// recallAllParted is for a new leader.
func (w *workflow) recallAllParted() {
	if len(w.row.Parted) > 0 {
		for _, pt := range w.parts {
			w.recallParted(pt)
		}
	}
}

// barredFrom says why a workflow must do without a cluster, or returns "".
func (w *workflow) barredFrom(l *link) string {
	if l.parting.reason == "" && w.lacksInputs(l) {
		return notStagedOn(l)
	}
	return l.parting.reason
}

// partedLink returns one of w's links that it is barred from and has yet to do without, or nil.
func (w *workflow) partedLink() *link {
	for _, pt := range w.ways() {
		if w.barredFrom(pt.link) != "" && (!pt.forgone || !w.begun() && slices.Contains(w.parts, pt)) {
			return pt.link
		}
	}
	return nil
}

// partSome does one slice.
func (p *Parent) partSome(l *link) {
	s := &l.parting
	for spent := 0; spent < stepSlice && s.reason != ""; {
		id := l.workflows.after(s.done)
		switch {
		case len(s.first) > 0:
			id, s.first = s.first[0], s.first[1:]
		case id == 0:
			return
		default:
			s.done = id
		}
		if w := p.live[id]; w != nil {
			spent += w.effort()
			p.doWithout(w, l, s.reason)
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

// doWithout has a workflow make no more use of a partner's cluster. It is cancelled only if it is running there, or cannot start elsewhere.
func (p *Parent) doWithout(w *workflow, l *link, reason string) {
	there := func(pt *part) bool { return pt.link == l }
	present, other := slices.IndexFunc(w.parts, there), w.forgo(there, reason)
	if present >= 0 && (w.begun() && !w.keepCompleted(w.parts[present]) || !w.begun() && other == nil) {
		host{p}.Cancel(w.id, reason)
		return
	}
	if !w.begun() {
		p.agreeing.dropRound(w)
	}
	if present >= 0 && !w.begun() {
		if w.decided() {
			p.running.giveUp(w, l.cluster.Name+" is no longer open to it")
		}
		p.agreeing.dropFallback(w)
		p.agreeing.changeTo(w, other)
	}
	if !w.decided() {
		w.hasten()
	}
	p.agreeing.syncCandidates(w)
	if l.parts[w.id] == nil {
		p.withdraw(l, w.id)
	}
	p.save(w)
	p.wake(w)
}

// forgo rules out some of w's ways, and returns the first combination that is left, or nil.
func (w *workflow) forgo(which func(*part) bool, reason string) (left *combination) {
	for _, pt := range w.ways() {
		pt.forgone = pt.forgone || which(pt)
	}
	if w.menu == nil {
		return nil
	}
	for _, c := range slices.Backward(w.menu.combinations) {
		if slices.ContainsFunc(c.parts, func(pt *part) bool { return pt.forgone }) {
			c.refusal, c.forgone = reason, reason
		} else {
			left = c
		}
	}
	return left
}

// keepCompleted reports whether all of a part's pieces have completed. If so it saves that, since its cluster may never say so again.
func (w *workflow) keepCompleted(pt *part) bool {
	w.recallParted(pt)
	runs := pt.report.GetPieces()
	completed := func(run *wire.RunStatus) bool { return run.Outcome == wire.Outcome_OUTCOME_COMPLETED && !unheard(run) }
	if !pt.ended() || len(runs) != len(pt.pieces) || !every(runs, completed) {
		return false
	}
	w.row.Parted = append(slices.DeleteFunc(slices.Clone(w.row.Parted), pt.has), runs...)
	return true
}

// recallParted gives a part the report that keepCompleted has saved, if it has.
func (w *workflow) recallParted(pt *part) {
	if runs := slices.DeleteFunc(slices.Clone(w.row.Parted), func(run *wire.RunStatus) bool { return !pt.has(run) }); len(runs) > 0 && pt.needsLink() {
		pt.forgone, pt.report = true, &wire.Report{Phase: wire.Phase_PHASE_ENDED, Pieces: runs}
	}
}

func (pt *part) has(run *wire.RunStatus) bool { return slices.Contains(pt.pieces, int(run.Piece)) }

// needsLink is false once nothing more can come of a part.
func (pt *part) needsLink() bool { return !pt.forgone || !pt.ended() }
