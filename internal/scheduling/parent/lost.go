package parent

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A workflow that the backup lacks cannot run again. It goes into the history with what its clusters report, so that its owner is told and billed.

// lacks reports whether an id may have been given out between the backup and the restore, and has no row.
func (p *Parent) lacks(id uint64) bool {
	return p.search != nil && p.counter.RestoredAlone && id/core.MaxGroups > p.counter.Restored && id < p.search.row.Before && p.live[id] == nil && !p.wasArchived(id)
}

// mayFindLost reports whether one of the site's own clusters may have yet to tell this leader of such a one.
func (p *Parent) mayFindLost() bool {
	return p.counter.RestoredAlone && slices.ContainsFunc(p.links, func(l *link) bool { return !l.remote() && (l.session == 0 || p.search.awaits(l)) })
}

// Seeks implements lobby.Host.
func (p host) Seeks(id uint64) bool {
	return core.GroupOf(id) == core.ParentGroup && p.lacks(id) && (p.search.found[id] != nil || p.mayFindLost())
}

// archiveLost takes each of which all has ended, once every piece has been found or no more can be.
func (p *Parent) archiveLost() {
	s, more := p.search, p.mayFindLost()
	for _, id := range slices.Sorted(maps.Keys(s.found)) {
		found := s.found[id]
		unfinished := func(a *oldAttempt) bool { return !a.gone() || a.remnant == nil && !a.link.remote() }
		if slices.ContainsFunc(found, unfinished) || !p.lacks(id) {
			continue
		}
		last := lastAttempt(found)
		if (more || len(s.row.Groups) > 0 && slices.ContainsFunc(last, mayBeAbroad)) && !isWhole(last) {
			continue
		}
		if job := p.describeLost(id, last); job != nil {
			p.lobby.History.Put(id, job)
			p.lobby.Publish(id, job.Spec, nil, &tuttiv1.JobEvent{Event: jobspec.EventSubmitted, Time: job.Summary.Submitted})
			p.publishEnd(job, nil)
			p.awaitEpilogs(job)
		}
		delete(s.found, id)
		for _, a := range found {
			p.closeOld(a)
		}
	}
}

// awaitEpilogs keeps a workflow's dependents waiting for any that it is owed.
func (p *Parent) awaitEpilogs(job *tuttiv1.Job) {
	if id := job.Summary.Id; p.epilogs[id] != nil && !jobspec.IsLost(job.Summary) {
		p.running.dying[id] = &rows.ParentDying{Job: id, Attempt: job.Attempt, State: job.Summary.State, User: job.Spec.User, Name: new(job.Spec.Name), Ended: int64(p.env.Now())}
		p.env.Put(core.NumberKey(dyingTable, id), p.running.dying[id])
	}
	p.lobby.Recheck()
}

// lastAttempt returns what was found of the last that had runs, or failing that of the last. A partner has no say in which that is.
func lastAttempt(found []*oldAttempt) []*oldAttempt {
	var last, lastRun uint32
	for _, a := range found {
		if !a.link.remote() {
			if last = max(last, a.report.Attempt); slices.ContainsFunc(a.report.Pieces, jobspec.MayHaveRun) {
				lastRun = max(lastRun, a.report.Attempt)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(found), func(a *oldAttempt) bool { return a.report.Attempt != cmp.Or(lastRun, last) })
}

// mayBeAbroad reports whether an attempt is this site's own, and may have a piece at a partner's.
func mayBeAbroad(a *oldAttempt) bool {
	part := a.remnant.GetPart()
	return part.GetOrder() != nil && part.AllPieces > 0
}

// isWhole reports whether every piece of an attempt is known to have been found. A guest's parts do not count those.
func isWhole(found []*oldAttempt) bool {
	var runs, all int32
	for _, a := range found {
		runs, all = runs+int32(len(a.report.Pieces)), max(all, a.remnant.GetPart().GetAllPieces())
	}
	return all > 0 && runs == all
}

// describeLost returns its row for the archive, or nil if no cluster of this site knows its owner.
func (p *Parent) describeLost(id uint64, found []*oldAttempt) *tuttiv1.Job {
	i := slices.IndexFunc(found, func(a *oldAttempt) bool { return a.remnant.GetPart() != nil })
	if i < 0 {
		return nil
	}
	part, now := found[i].remnant.Part, p.env.Now().Seconds()
	pieces, runs := piecesOf(found, int(part.AllPieces))
	spec := &tuttiv1.JobSpec{
		User: part.User, Account: part.Account, Name: found[i].remnant.Name, Limit: time.Duration(part.Limit).Seconds(),
		NoRequeue: part.NoRequeue, ForParent: part.AtOnce, Pieces: pieces,
	}
	submitted := core.Time(part.Submitted).Seconds()
	job := &tuttiv1.Job{Spec: spec, Attempt: found[i].report.Attempt, Ended: now, Summary: jobspec.Summarize(id, spec, submitted)}
	for piece, run := range runs {
		job.Runs = append(job.Runs, jobspec.PieceRun(pieces[piece].Nodes, run))
		job.Summary.Start, job.ExitCode = cmp.Or(job.Summary.Start, job.Runs[piece].Started), cmp.Or(job.ExitCode, run.GetExitCode())
	}
	state, why := tuttiv1.State_STATE_FAILED, ", and it was stopped: submit it again"
	completed := func(run *wire.RunStatus) bool { return jobspec.CameToItsEnd(run) && jobspec.ExitedWithZero(run) }
	switch succeeded := isWhole(found) && every(runs, completed) && !slices.ContainsFunc(runs, owesBytes); {
	case succeeded && part.HasResults:
		why = ", and its run had succeeded, but its results may still be in the folders in which it ran"
	case succeeded:
		state, why = tuttiv1.State_STATE_COMPLETED, ""
	case slices.ContainsFunc(runs, jobspec.ExitedWithZero):
		why = ", and a piece had exited with 0: it may have completed"
	case !slices.ContainsFunc(runs, func(run *wire.RunStatus) bool { return run != nil && jobspec.MayHaveRun(run) }):
		why = ", and it had yet to start: submit it again"
	}
	job.Summary.State, job.Summary.Reason, job.Summary.Recorded = state, jobspec.SubmissionLost+why, now
	job.History = []*tuttiv1.Event{{At: submitted, Text: "submitted"}, {At: now, Text: jobspec.Word(state)}}
	return job
}

// piecesOf returns an attempt's pieces and their runs by their indices, in lists of at least some length. A run is nil if it was not found.
func piecesOf(found []*oldAttempt, least int) (pieces []*tuttiv1.Piece, runs []*wire.RunStatus) {
	var unarmed []*tuttiv1.Piece
	pieces, runs = make([]*tuttiv1.Piece, max(1, least)), make([]*wire.RunStatus, max(1, least))
	for _, a := range found {
		for _, run := range a.report.Pieces {
			for int(run.Piece) >= len(pieces) {
				pieces, runs = append(pieces, nil), append(runs, nil)
			}
			pieces[run.Piece], runs[run.Piece] = &tuttiv1.Piece{Cluster: a.link.cluster.Name, Nodes: jobspec.CountNodes(run)}, run
		}
		if len(a.report.Pieces) == 0 {
			unarmed = append(unarmed, a.remnant.GetPart().GetPieces()...)
		}
	}
	for i := range pieces {
		if pieces[i] == nil && len(unarmed) > 0 {
			pieces[i], unarmed = proto.CloneOf(unarmed[0]), unarmed[1:]
		}
		pieces[i] = cmp.Or(pieces[i], &tuttiv1.Piece{Cluster: "unknown"})
	}
	return pieces, runs
}
