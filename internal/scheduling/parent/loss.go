package parent

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// An attempt can end without word from some of its nodes. If it is requeued, it is kept as a
// loss until they are heard from, and its children go on reporting it. The invariants:
//  1. No round begins while a loss has a fence. So only the latest loss can have one.
//  2. One that turns out not to have been lost ends its workflow, unless a later attempt may have undone its work.
//     If it completed, and it is not known whether any of those began, the workflow is held. So it is if it
//     completed unless a silent machine had failed.
//  3. A loss's runs are counted in its workflow's use exactly as they are saved.

func lossKey(loss *rows.ParentLoss) core.Key {
	return core.NumberKey(lossTable, loss.Job, uint64(loss.Attempt))
}

func (p *Parent) loadLoss(value []byte) error {
	loss := &rows.ParentLoss{}
	err := proto.Unmarshal(value, loss)
	p.losses[loss.Job] = append(p.losses[loss.Job], loss)
	return err
}

func unheard(run *wire.RunStatus) bool { return run.GetUnheard() != "" }
func fenced(run *wire.RunStatus) bool  { return run.GetFence() != 0 }

// noteLoss keeps the current attempt, which has ended, if word of it may yet come.
func (p *Parent) noteLoss(w *workflow) {
	p.supersede(w.id, w.row.Attempt, w.runs())
	if !w.anyRun(unheard) {
		return
	}
	loss := &rows.ParentLoss{Job: w.id, Attempt: w.row.Attempt, Chosen: w.row.Chosen, FalseStarts: new(w.row.FalseStarts)}
	for piece, run := range w.runs() {
		if run == nil {
			run = &wire.RunStatus{}
		}
		loss.Runs, loss.Groups = append(loss.Runs, run), append(loss.Groups, int32(p.site.Cluster(w.spec.Pieces[piece].Cluster).Group))
	}
	p.losses[w.id] = append(p.losses[w.id], loss)
	p.env.Put(lossKey(loss), loss)
}

// supersede marks the losses before an attempt, if that may have undone their work: it had its joint
// start, or a script of it began and did not complete. While its end is not known, its fence holds them back.
// While even its beginning is not, they are in doubt.
func (p *Parent) supersede(job uint64, attempt uint32, runs []*wire.RunStatus) {
	w, spoilt := p.live[job], !slices.ContainsFunc(runs, notStarted)
	doubtful := false
	for piece, run := range runs {
		if w != nil && jobspec.RunsScript(p.task(w, piece)) && jobspec.MayHaveRun(run) && run.GetOutcome() != wire.Outcome_OUTCOME_COMPLETED {
			spoilt, doubtful = spoilt || jobspec.Began(run) && !fenced(run), doubtful || !jobspec.Began(run)
		}
	}
	for _, loss := range p.losses[job] {
		if loss.Attempt >= attempt || loss.Superseded {
			continue
		}
		loss.Superseded, loss.Doubts = spoilt, slices.DeleteFunc(loss.Doubts, func(other uint32) bool { return other == attempt })
		if doubtful {
			loss.Doubts = append(loss.Doubts, attempt)
		}
		p.env.Put(lossKey(loss), loss)
	}
}

// doubtAbout says why it is as wrong to finish a workflow, which may be nil, as to run it again, or returns "".
func (p *Parent) doubtAbout(w *workflow) string {
	if w == nil {
		return ""
	}
	for _, loss := range p.losses[w.id] {
		switch _, bad := p.judgeLoss(w, loss); {
		case loss.Superseded:
		case !bad && len(loss.Doubts) > 0:
			return jobspec.CompletedInDoubt
		case bad && p.completedIfAlive(w, loss):
			return jobspec.ExitedInDoubt
		}
	}
	return ""
}

// exitedInDoubt reports whether an attempt that has just been lost is one for which its workflow will be held.
func (p *Parent) exitedInDoubt(w *workflow) bool {
	return w.anyRun(unheard) && !slices.Contains(w.runs(), nil) && p.completedIfAlive(w, &rows.ParentLoss{Runs: w.runs()})
}

// completedIfAlive reports whether a loss may have had its joint start, and has completed if its silent machines were only cut off.
func (p *Parent) completedIfAlive(w *workflow, loss *rows.ParentLoss) bool {
	hoped := proto.CloneOf(loss)
	for _, run := range hoped.Runs {
		if end := run.IfAlive; end != nil {
			run.Outcome, run.Stopped, run.Released = end.Outcome, end.At, end.Ordered
			if run.StartUnheard {
				run.Started = end.At // It matters only that it has one.
			}
		}
	}
	_, bad := p.judgeLoss(w, hoped)
	return !bad && !slices.ContainsFunc(hoped.Runs, notStarted)
}

// fencedLoss returns the loss that may still be running, or nil.
func (p *Parent) fencedLoss(job uint64) *rows.ParentLoss {
	if losses := p.losses[job]; len(losses) > 0 && slices.ContainsFunc(losses[len(losses)-1].Runs, fenced) {
		return losses[len(losses)-1]
	}
	return nil
}

// fenceOf returns where a workflow's last attempt may be running, and until when. That is zero if it is not.
func (p *Parent) fenceOf(job uint64) (nodes string, until core.Time) {
	for _, run := range p.fencedLoss(job).GetRuns() {
		if core.Time(run.Fence) > until {
			until, nodes = core.Time(run.Fence), run.Unheard
		}
	}
	return nodes, until
}

// applyFence has w's parts begin no sooner than its fence, and reports whether that changes them.
func (p *Parent) applyFence(w *workflow) (changed bool) {
	begin := core.TimeOf(w.spec.Begin)
	if _, fence := p.fenceOf(w.id); fence != 0 {
		begin = max(begin, fence.Add(core.ArmAhead))
	}
	for _, pt := range w.ways() {
		if pt.wire.Begin != int64(begin) {
			pt.wire, changed = proto.CloneOf(pt.wire), true
			pt.wire.Begin = int64(begin)
		}
	}
	return changed
}

// followFence tells the children and the clients of a waiting workflow that its fence has moved.
// The parts keep their places, and a reserved start from the fence on.
func (p *Parent) followFence(w *workflow) {
	p.show(w, 0, w.row.Reason)
	if p.applyFence(w) && w.eligible() {
		for _, pt := range w.parts {
			pt.openings, pt.aim = openings{}, aim{}
			p.sendWatch(pt)
		}
	}
	w.hasten()
	p.wake(w)
}

// correctLoss takes a cluster's latest word of some pieces of an attempt, if that is a loss. It returns the time after which they do not count, or zero.
func (p *Parent) correctLoss(l *link, job uint64, attempt uint32, pieces []*wire.RunStatus) (until core.Time) {
	i := slices.IndexFunc(p.losses[job], func(loss *rows.ParentLoss) bool { return loss.Attempt == attempt })
	if i < 0 || int(p.losses[job][i].Groups[pieces[0].Piece]) != l.cluster.Group {
		return 0
	}
	loss, w := p.losses[job][i], p.live[job]
	wasFenced, doubted := loss == p.fencedLoss(job), p.doubtAbout(w)
	counted := w != nil && loss.FalseStarts != nil && p.anyMayHaveRun(w, loss.Runs)
	for _, run := range pieces {
		p.chargeMore(loss, run)
		loss.Runs[run.Piece] = run
	}
	until = p.waiveInLoss(l, loss)
	p.env.Put(lossKey(loss), loss)
	if counted && !p.anyMayHaveRun(w, loss.Runs) {
		p.noteFalseStart(w, loss)
	}
	p.supersede(job, attempt, loss.Runs)
	p.dropHeardLosses(job)
	if w == nil || !w.begun() && p.finishLate(w) {
		return until
	}
	if wasFenced {
		p.followFence(w)
		p.lobby.Unfenced(job)
	}
	// Word of a silent machine settles what else may have happened. A cluster that has only forgotten it, as in a restore, does not.
	forgotten := slices.ContainsFunc(loss.Runs, func(run *wire.RunStatus) bool { return run.IfAlive != nil && !unheard(run) })
	if !w.begun() && (!forgotten || doubted != jobspec.ExitedInDoubt) && p.lobby.FollowDoubt(job, doubted, p.doubtAbout(w)) {
		p.finishAs(w, loss)
	}
	return until
}

func (p *Parent) dropLoss(loss *rows.ParentLoss) {
	p.env.Delete(lossKey(loss))
	rest := slices.DeleteFunc(p.losses[loss.Job], func(other *rows.ParentLoss) bool { return other == loss })
	p.losses[loss.Job] = rest
	if len(rest) == 0 {
		delete(p.losses, loss.Job)
	}
}

// judgeLoss is judge for an attempt that was put down as lost.
func (p *Parent) judgeLoss(w *workflow, loss *rows.ParentLoss) (v verdict, bad bool) {
	verdicts := make([]verdict, len(loss.Runs))
	for piece, run := range loss.Runs {
		verdicts[piece] = verdictOn(piece, run, true)
		if toldAmiss(run, p.groupsOf(w, loss.Runs)) {
			return verdict{piece: piece, run: run, outcome: wire.Outcome_OUTCOME_NODE_FAILURE}, true
		}
	}
	return p.blame(w, loss.Runs, verdicts, nil)
}

// noteFalseStart takes a loss that has turned out never to have run. Once the next attempt's
// tasks have been given the count of restarts, it is put right only for the one after.
func (p *Parent) noteFalseStart(w *workflow, loss *rows.ParentLoss) {
	row := w.row
	row.Uncounted = append(row.Uncounted, jobspec.Restarts(loss.Attempt, *loss.FalseStarts))
	if !w.decided() && !w.phase.inRound() {
		row.FalseStarts, row.Uncounted = jobspec.Recount(row.Attempt, row.FalseStarts, row.Uncounted)
	}
	p.save(w)
}

// standsFor reports whether a loss came to its own end after all, and its work is still there.
func (p *Parent) standsFor(w *workflow, loss *rows.ParentLoss) bool {
	v, bad := p.judgeLoss(w, loss)
	return !loss.Superseded && (!bad || !v.lost())
}

// finishLate finishes a workflow whose current attempt has not begun, if a loss stands for it,
// and no later one may still be running, or is in doubt.
func (p *Parent) finishLate(w *workflow) (finished bool) {
	for _, loss := range p.losses[w.id] {
		if fenced := p.fencedLoss(w.id); (fenced == nil || fenced == loss) && len(loss.Doubts) == 0 && p.standsFor(w, loss) {
			p.finishAs(w, loss)
			return true
		}
	}
	p.dropHeardLosses(w.id)
	return false
}

// dropHeardLosses drops those of which no more word can come, unless one may yet end its workflow.
func (p *Parent) dropHeardLosses(job uint64) {
	for _, loss := range slices.Clone(p.losses[job]) {
		if w := p.live[job]; !slices.ContainsFunc(loss.Runs, unheard) && (w == nil || !p.standsFor(w, loss)) {
			p.dropLoss(loss)
		}
	}
}

// finishAs finishes a workflow that has not started again, as a loss turned out to have ended. One that is still lost fails it.
func (p *Parent) finishAs(w *workflow, loss *rows.ParentLoss) {
	if w.decided() {
		p.giveUp(w, "an earlier attempt had come to its end")
	}
	if w.menu != nil {
		p.dropRound(w)
		p.take(w, loss.Chosen)
	}
	ended := p.endWithScript(w, loss.Runs, p.endOf(loss.Runs))
	switch v, bad := p.judgeLoss(w, loss); {
	case !bad:
		p.finishAt(w, ended, tuttiv1.State_STATE_COMPLETED, jobspec.HeardLate, 0)
	case v.lost():
		p.finishAt(w, ended, tuttiv1.State_STATE_FAILED, w.describe(v)+jobspec.NotRequeued, v.run.GetExitCode())
	default:
		p.finishAt(w, ended, v.state(), w.describe(v)+"; "+jobspec.HeardLate, v.run.GetExitCode())
	}
	job := p.stored(w.id)
	restarts := jobspec.Restarts(job.Attempt, job.FalseStarts)
	job.Attempt, job.FalseStarts, job.Runs = loss.Attempt, loss.Attempt-min(max(restarts, 1), loss.Attempt), nil
	for piece, run := range loss.Runs {
		shown := jobspec.PieceRun(w.spec.Pieces[piece].Nodes, run)
		addUse(job, piece, w.spec.Pieces[piece].Cluster, -shown.GetNodeSeconds())
		job.Runs = append(job.Runs, shown)
		if piece == 0 || shown.Started < job.Summary.Start {
			job.Summary.Start = shown.Started
		}
	}
	archive.Put(p.env, w.id, job)
}

// chargeMore adds to a workflow's earlier attempts what a correction adds to one of their pieces.
// The attempt as which it has finished is not among them.
func (p *Parent) chargeMore(loss *rows.ParentLoss, is *wire.RunStatus) {
	id, piece := loss.Job, int(is.Piece)
	cluster := p.site.GroupName(int(loss.Groups[piece]))
	more := func(spec *tuttiv1.JobSpec) float64 {
		nodes := nodesIn(loss, spec, piece)
		return jobspec.Used(nodes, is) - jobspec.Used(nodes, loss.Runs[piece])
	}
	if w := p.live[id]; w != nil {
		w.row.PieceSeconds = append(w.row.PieceSeconds, make([]float64, len(w.spec.Pieces)-len(w.row.PieceSeconds))...)
		w.row.PieceSeconds[piece] += more(w.spec)
		w.row.NodeSeconds += more(w.spec)
		if w.menu != nil {
			w.row.Earlier = noteEarlier(w.row.Earlier, piece, cluster, more(w.spec))
		}
		p.save(w)
	} else if job := p.stored(id); job != nil && job.Attempt != loss.Attempt && more(job.Spec) != 0 {
		addUse(job, piece, cluster, more(job.Spec))
		p.correct(job)
	}
}

func nodesIn(loss *rows.ParentLoss, spec *tuttiv1.JobSpec, piece int) int32 {
	if loss.Chosen != nil {
		return loss.Chosen[piece].Nodes
	}
	return spec.Pieces[piece].Nodes
}

// addUse changes what a piece of an archived workflow used in its earlier attempts.
func addUse(job *tuttiv1.Job, piece int, cluster string, nodeSeconds float64) {
	s := job.Summary
	if s.Choices != "" {
		s.Earlier = noteEarlier(s.Earlier, piece, cluster, nodeSeconds)
	}
	s.Uses = storedUses(job)
	s.Uses[piece].NodeSeconds = max(0, s.Uses[piece].NodeSeconds+nodeSeconds)
	s.NodeSeconds = max(0, s.NodeSeconds+nodeSeconds)
}

// reconcileLosses stops waiting for word of the pieces that a child no longer knows.
func (p *Parent) reconcileLosses(l *link, inventory *wire.Inventory) {
	known := map[core.Key]bool{}
	for _, report := range inventory.Reports {
		if p.losses[report.Job] != nil {
			known[lossKey(&rows.ParentLoss{Job: report.Job, Attempt: report.Attempt})] = true
		}
	}
	for _, job := range slices.Sorted(maps.Keys(p.losses)) {
		for _, loss := range slices.Clone(p.losses[job]) {
			var closed []*wire.RunStatus
			for piece, run := range loss.Runs {
				if int(loss.Groups[piece]) == l.cluster.Group && unheard(run) && !known[lossKey(loss)] {
					run = proto.CloneOf(run)
					run.Unheard, run.Fence = "", 0
					closed = append(closed, run)
				}
			}
			if closed != nil {
				p.correctLoss(l, job, loss.Attempt, closed)
			}
		}
	}
}
