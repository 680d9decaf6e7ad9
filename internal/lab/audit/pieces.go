package audit

import (
	"slices"
	"strconv"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// checkPieces checks an attempt's needs and services, and the cancels of its single pieces.
func (h *history) checkPieces(v *Verdict, j *job, a *attempt) {
	if !j.described() || j.pieceCancels == nil && !slices.ContainsFunc(j.submit.Pieces, func(p trace.Piece) bool { return p.Service || p.Needs != nil }) {
		return
	}
	// late allows for the faults that could have kept news of some runs from another.
	late := func(run *record.Run, at, news float64, sources ...*record.Run) bool {
		return min(at, h.closed) > h.faults.on(append(sources, a.runs...)...).keeping(run).deadline(news, lag, down|cut|silent, j.groups())
	}
	for _, run := range a.runs {
		if run.Piece == nil || *run.Piece >= len(j.submit.Pieces) {
			continue
		}
		piece, work := j.submit.Pieces[*run.Piece], j.workEnded(a)
		if ready := j.needsMet(a, piece); run.Begun != nil && (a.short || *run.Begun < max(ready, a.lastStart)-blur) {
			v.blame(j, "began piece %d at %v, before all had started and those that it needs were ready", *run.Piece, moment(*run.Begun))
		} else if len(piece.Needs) > 0 && !a.short && ready < never && late(run, min(or(run.Begun, never), a.brokenAt(), or(run.Told, endOf(run)), work), max(ready, a.lastStart, run.Start)) {
			v.blame(j, "could have begun piece %d at %v, and had it wait", *run.Piece, moment(ready))
		}
		if !piece.Service || j.cancelsPiece(run) || j.unclearEnd {
			continue
		}
		if run.Outcome == record.Completed && !h.exitedByItself(run) && endOf(run) < work-record.MergeWithin.Seconds() && !h.disowned(run) {
			v.blame(j, "stopped its service, piece %d, at %v, before the others had ended", *run.Piece, moment(endOf(run)))
		} else if work < never && !j.lostWork(a) && late(run, or(run.Told, endOf(run)), work+j.gracesBefore(*run.Piece)) {
			v.blame(j, "had only services left at %v, and piece %d ran until %v", moment(work), *run.Piece, moment(endOf(run)))
		}
	}
	for _, c := range j.pieceCancels {
		for _, run := range a.runs {
			if c.Answer == record.OK && sameIndex(run.Piece, c.Piece) && a.lastStart < or(c.Sent, c.Due) && h.outlives(j, run, c.Replied) {
				v.blame(j, "had piece %d cancelled at %v, which ran until %v", *c.Piece, moment(c.Replied), moment(endOf(run)))
			}
		}
	}
}

// widenCancels lets the cancel of a piece stand for that of a job which ended so, unless work that nobody had cancelled was stopped with it.
func (j *job) widenCancels() {
	stopped := func(run *record.Run) bool {
		return run.Outcome == record.Cancelled && !j.isService(run) && !j.cancelsPiece(run)
	}
	if j.final != record.Cancelled || slices.ContainsFunc(j.attempts, func(a *attempt) bool { return slices.ContainsFunc(a.runs, stopped) }) {
		return
	}
	for _, c := range j.pieceCancels {
		j.cancels = append(j.cancels, &record.Cancel{ID: c.ID, Due: c.Due, Sent: c.Sent, Replied: c.Replied, Answer: record.Unknown})
	}
}

func (j *job) isService(run *record.Run) bool {
	return j.described() && run.Piece != nil && *run.Piece < len(j.submit.Pieces) && j.submit.Pieces[*run.Piece].Service
}

func sameIndex(a, b *int) bool { return a != nil && b != nil && *a == *b }

func (j *job) cancelsPiece(run *record.Run) bool {
	return slices.ContainsFunc(j.pieceCancels, func(c *record.Cancel) bool { return sameIndex(c.Piece, run.Piece) })
}

func (a *attempt) brokenAt() float64 {
	if first := a.firstBroken(); first != nil {
		return *first.End
	}
	return never
}

// needsMet returns when the last of the pieces that one needs was ready on some node.
func (j *job) needsMet(a *attempt, piece trace.Piece) float64 {
	met := -never
	for i, other := range j.submit.Pieces {
		if !slices.Contains(piece.Needs, other.Name) && !slices.Contains(piece.Needs, strconv.Itoa(i)) {
			continue
		}
		ready := never
		for _, run := range a.runs {
			if sameIndex(run.Piece, &i) {
				ready = min(ready, or(run.Ready, never))
			}
		}
		met = max(met, ready)
	}
	return met
}

// workEnded returns when the last of an attempt's pieces that are no services did.
func (j *job) workEnded(a *attempt) float64 {
	ended := -never
	for _, run := range a.runs {
		if !j.isService(run) {
			ended = max(ended, endOf(run))
		}
	}
	if ended == -never {
		return never
	}
	return ended
}

// lostWork reports whether the work ended with a node, of which nobody need have heard. The rules for a lost piece's partners then hold.
func (j *job) lostWork(a *attempt) bool {
	return slices.ContainsFunc(a.runs, func(run *record.Run) bool {
		return !j.isService(run) && run.Outcome == record.NodeFailure && endOf(run) == j.workEnded(a)
	})
}

// butLostServices returns an attempt without the services' runs that it outlived, since its work may complete before they are replaced.
func (j *job) butLostServices(a *attempt) *attempt {
	if a.outlived == nil {
		return a
	}
	rest := *a
	awaited := func(run *record.Run) bool {
		return j.isService(run) && slices.Contains(a.outlived, run) && j.submit.Pieces[*run.Piece].OnNodeLoss == trace.Replace &&
			j.workEnded(a) <= endOf(run)+a.patience(endOf(run))
	}
	rest.runs, rest.outlived = slices.DeleteFunc(slices.Clone(a.runs), awaited), slices.DeleteFunc(slices.Clone(a.outlived), awaited)
	return &rest
}
