package parent

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// If the parent was restored alone, a survivor's latest attempt to have had go becomes its workflow's current one, and then runs
// and ends like any other. If the whole site was, nothing of it is left at home, so it is only stopped.

// settleSurvivor deals with one, if all of it has been seen that can be.
func (p *Parent) settleSurvivor(id uint64) {
	s, w := p.search.survivors[id], p.live[id]
	if s.pending() {
		lacked := w == nil && id/core.MaxGroups > p.counter.Restored && !p.wasArchived(id)
		latest := s.latest(lacked)
		if p.lobby.Unborn(id) || (w != nil || lacked) && !p.seenEnough(w, s, latest) || p.running.dying[id] != nil && !p.heardAgain(s) {
			return
		}
		finds := s.finds
		s.row.Groups, s.finds = nil, nil
		for _, f := range finds {
			p.running.noteFound(f)
		}
		if lacked {
			w = p.pieceTogether(id, latest)
			s.row.PiecedTogether = w != nil && !isWhole(latest)
		}
		p.takeOver(w, latest, finds)
		p.env.Put(core.NumberKey(searchTable, id), &s.row)
		p.unbar(id)
	}
	if !s.row.PiecedTogether || p.live[id] == nil {
		delete(p.search.survivors, id)
		p.env.Delete(core.NumberKey(searchTable, id))
	}
}

func (f *find) hadGo() bool {
	phase := f.report.Phase
	return phase == wire.Phase_PHASE_GOING || phase == wire.Phase_PHASE_ENDED && slices.ContainsFunc(f.report.Pieces, jobspec.MayHaveRun)
}

func (f *find) gone() bool {
	return f.report.Phase == wire.Phase_PHASE_ENDED && !slices.ContainsFunc(f.report.Pieces, fenced)
}

// remains reports whether a run, a stage-in or an epilog of it may be going on. Once it is released, its cluster tells when none is.
func (f *find) remains() bool { return !f.gone() || f.report.Lingers }

// latest returns the finds of the last attempt that had go, or failing that of the last. A partner has no say in
// that if the backup lacks the workflow, which may never have named it.
func (s *survivor) latest(lacked bool) []*find {
	var last, lastGo uint32
	for _, f := range s.finds {
		if lacked && f.link.remote() {
			continue
		}
		last = max(last, f.report.Attempt)
		if f.hadGo() {
			lastGo = max(lastGo, f.report.Attempt)
		}
	}
	return slices.DeleteFunc(slices.Clone(s.finds), func(f *find) bool { return f.report.Attempt != cmp.Or(lastGo, last) })
}

// heardAgain reports whether each of the site's own clusters on which s was found is in touch. A partner's may never be again.
func (p *Parent) heardAgain(s *survivor) bool {
	return every(s.row.Groups, func(group int32) bool { return core.Remote(int(group)) || p.link(int(group)).open })
}

// seenEnough reports whether every piece of the latest attempt has been found, or no more can be. w may be nil.
func (p *Parent) seenEnough(w *workflow, s *survivor, latest []*find) bool {
	switch {
	case !every(s.row.Groups, func(group int32) bool { return p.link(int(group)).open }):
		return false
	case !p.counter.RestoredAlone:
		return every(s.finds, (*find).gone)
	case slices.ContainsFunc(s.finds, (*find).isGuest):
		return !slices.ContainsFunc(s.finds, (*find).remains)
	}
	described := every(latest, func(f *find) bool { return f.remnant != nil || f.link.remote() })
	if !described && (w == nil || w.menu != nil) {
		return false
	}
	if w != nil {
		return countRuns(latest) == len(w.asked.Pieces) || !slices.ContainsFunc(w.ways(), func(pt *part) bool { return p.search.awaits(pt.link) })
	}
	part, task := describedBy(latest)
	return part != nil && countRuns(latest) == int(part.AllPieces) || len(p.search.row.Groups) == 0 ||
		!p.search.awaitsOwnClusters() && (!task.GetAbroad() || task.HomeJob != 0)
}

func countRuns(finds []*find) (runs int) {
	for _, f := range finds {
		runs += len(f.report.Pieces)
	}
	return runs
}

// takeOver adopts the latest attempt if that had go, and lets go of all the others. w may be nil.
func (p *Parent) takeOver(w *workflow, latest, all []*find) {
	adopts := p.counter.RestoredAlone && w != nil && slices.ContainsFunc(latest, (*find).hadGo) && (!w.begun() || latest[0].report.Attempt > w.row.Attempt)
	for _, f := range all {
		p.running.chargeStageIns(f.link, f.report)
		if adopts && slices.Contains(latest, f) {
			continue
		}
		if w != nil && !w.begun() && f.report.Attempt >= w.row.Attempt {
			w.row.FalseStarts += f.report.Attempt + 1 - w.row.Attempt
			w.row.Attempt = f.report.Attempt + 1
			p.save(w)
		}
		if w != nil && !w.begun() && !adopts {
			p.running.noteVoided(w, f.link, f.report)
		}
		if f.report.Phase == wire.Phase_PHASE_ENDED {
			p.running.closeAttempt(f.link, f.report)
		} else {
			p.sendRelease(f.link, f.report.Job, f.report.Attempt, p.running.pastOutcome(f.report))
		}
	}
	if adopts {
		p.adopt(w, latest)
	}
}

// adopt makes an attempt that had go the current one. A part that was not found counts as forgotten by its cluster.
func (p *Parent) adopt(w *workflow, finds []*find) {
	p.agreeing.dropRound(w)
	for _, pt := range w.parts {
		p.sendWithdraw(w, pt)
		pt.partState = partState{}
	}
	report := finds[slices.IndexFunc(finds, (*find).hadGo)].report
	row := proto.CloneOf(w.row)
	row.Ticket = p.lobby.Overtaken(w.id, report.Attempt)
	row.Attempt, row.FalseStarts, row.Stage = report.Attempt, min(row.FalseStarts, report.Attempt-1), rows.ParentProgress_STAGE_GO
	row.Revision, row.Acknowledged, row.Reserved, row.Start = report.Revision, report.Revision, report.Revision+1, report.Start
	row.Signals, row.PieceSignals, row.Cancelled, row.Noted, row.Culprit, row.Leads, row.Ports = &wire.Signals{}, nil, nil, nil, nil, nil, nil
	if w.menu != nil {
		row.Chosen = w.chosenIn(finds)
	}
	w.row, w.phase, w.offered = row, idle, row.Reserved
	w.applyChoice()
	row.Retries = w.spec.Book && !w.spec.NoRequeue
	w.rankAsAccepted()
	for _, f := range finds {
		if pt := f.link.parts[w.id]; pt != nil {
			pt.report = f.report
		}
		p.catchUp(f.link, f.report)
	}
	for _, run := range w.runs() {
		row.Leads, row.Ports = append(row.Leads, run.GetLead()), append(row.Ports, run.GetPort())
	}
	p.running.nameGroups(w)
	p.note(w, 0, "begun after the backup from which its scheduler has since been restored")
	row.History[len(row.History)-1].At = max(w.start().Seconds(), row.History[len(row.History)-2].At)
	p.announce(w, tuttiv1.State_STATE_PROMISED, w.start(), "")
	for _, pt := range w.parts {
		if pt.link.open {
			pt.session = pt.link.session
			p.reconcilePart(w, pt, pt.report)
		}
	}
	p.step(w)
}

// chosenIn returns the options that an attempt was given. A piece that was not found has the first that is left to it.
func (w *workflow) chosenIn(finds []*find) []*tuttiv1.Piece {
	found := piecesIn(finds, len(w.asked.Pieces))
	misfits := func(c *combination) (count int) {
		for i, option := range c.pieces {
			if !fits(option, found[i], finds) {
				count++
			}
		}
		return count
	}
	chosen := slices.Clone(slices.MinFunc(w.menu.combinations, func(a, b *combination) int { return misfits(a) - misfits(b) }).pieces)
	for i, piece := range found {
		if piece != nil {
			chosen[i] = proto.CloneOf(chosen[i])
			chosen[i].Nodes, chosen[i].MaxNodes = cmp.Or(piece.Nodes, chosen[i].Nodes), 0
		}
	}
	return chosen
}

// fits reports whether a piece, which is nil if it was not found, may have had an option. A partner tells only of its nodes.
func fits(option, piece *tuttiv1.Piece, finds []*find) bool {
	switch {
	case piece == nil:
		return !slices.ContainsFunc(finds, func(f *find) bool { return f.link.cluster.Name == option.Cluster && len(f.report.Pieces) > 0 })
	case jobspec.Remote(piece):
		return piece.Cluster == option.Cluster && (piece.Nodes == 0 || option.Nodes <= piece.Nodes && piece.Nodes <= max(option.Nodes, option.MaxNodes))
	}
	return piece.Alternative == option.Alternative
}

// piecesIn returns the pieces that have runs, by their indices, in a list of at least some length.
func piecesIn(finds []*find, least int) []*tuttiv1.Piece {
	pieces := make([]*tuttiv1.Piece, least)
	for _, f := range finds {
		told := f.remnant.GetPart().GetPieces()
		for i, run := range f.report.Pieces {
			pieces = append(pieces, make([]*tuttiv1.Piece, max(0, int(run.Piece)+1-len(pieces)))...)
			if i < len(told) {
				pieces[run.Piece] = proto.CloneOf(told[i])
			} else {
				names, _ := hostlist.Expand(run.Nodes) // Without them it has its option's size.
				pieces[run.Piece] = &tuttiv1.Piece{Nodes: int32(len(names))}
			}
			pieces[run.Piece].Cluster = f.link.cluster.Name
			if tasks := f.remnant.GetTasks(); i < len(tasks) {
				pieces[run.Piece].Script = tasks[i].Script
			}
		}
	}
	return pieces
}

// catchUp learns of a limit that the current attempt was given after the backup, which the parent must not undo.
func (p *Parent) catchUp(l *link, report *wire.Report) {
	p.takeLimit(l, report.Job, report.Attempt, report.Room.GetLimit())
	p.askForRemnant(l, report)
}

func (p *Parent) takeLimit(l *link, job uint64, attempt uint32, limit int64) {
	if w, _ := p.find(l, job); w != nil && w.begun() && w.row.Attempt == attempt && time.Duration(limit) > w.limit() {
		w.row.Limit = time.Duration(limit).Seconds()
		w.applyChanges()
		p.announce(w, w.row.State, core.Time(w.row.ShownStart), w.row.Reason)
	}
}
