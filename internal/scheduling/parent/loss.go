package parent

import (
	"cmp"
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
//  2. A loss outlasts that word for as long as it may decide its workflow's fate.
//  3. A loss's runs are counted in its workflow's use as they are saved, up to its ChargedUntil.

func lossKey(loss *rows.ParentLoss) core.Key {
	return core.NumberKey(lossTable, loss.Job, uint64(loss.Attempt))
}

func (r *runner) loadLoss(value []byte) error {
	loss := &rows.ParentLoss{}
	err := proto.Unmarshal(value, loss)
	r.losses[loss.Job] = append(r.losses[loss.Job], loss)
	return err
}

func unheard(run *wire.RunStatus) bool { return run.GetUnheard() != "" }
func fenced(run *wire.RunStatus) bool  { return run.GetFence() != 0 }

// asLoss returns the current attempt, which has ended.
func (r *runner) asLoss(w *workflow) *rows.ParentLoss {
	loss := &rows.ParentLoss{Job: w.id, Attempt: w.row.Attempt, Chosen: w.row.Chosen, FalseStarts: new(w.row.FalseStarts)}
	for piece, run := range w.runs() {
		loss.Runs = append(loss.Runs, cmp.Or(run, &wire.RunStatus{}))
		loss.Groups = append(loss.Groups, int32(r.clusterNamed(w.spec.Pieces[piece].Cluster).Group))
	}
	return loss
}

// noteLoss keeps the current attempt, which has ended, if it is still needed.
func (r *runner) noteLoss(w *workflow, chargedUntil core.Time) {
	r.noteFollower(w, w.row.Attempt, w.runs())
	if loss := r.asLoss(w); r.needs(loss) {
		loss.ChargedUntil = int64(chargedUntil)
		r.losses[w.id] = append(r.losses[w.id], loss)
		r.env.Put(lossKey(loss), loss)
	}
}

// needs reports whether word of a loss may yet come, or it may decide its workflow's fate.
func (r *runner) needs(loss *rows.ParentLoss) bool {
	w := r.live[loss.Job]
	if w != nil && w.row.Ticket.GetRestored() != 0 && jobspec.Decide(w.spec.NoRequeue, r.attemptOf(w, loss)).Exited != 0 {
		return true
	}
	return slices.ContainsFunc(loss.Runs, unheard) || w != nil && jobspec.Matters(w.spec.NoRequeue, r.attemptOf(w, loss))
}

// lossOf returns one of a workflow's attempts, or nil if it is not kept.
func (r *runner) lossOf(job uint64, attempt uint32) *rows.ParentLoss {
	if i := slices.IndexFunc(r.losses[job], func(loss *rows.ParentLoss) bool { return loss.Attempt == attempt }); i >= 0 {
		return r.losses[job][i]
	}
	return nil
}

// noteFollower tells the losses before an attempt whether that may have undone their work: it had its
// joint start, or a script of it may have begun and did not complete.
func (r *runner) noteFollower(w *workflow, attempt uint32, runs []*wire.RunStatus) {
	follows := !slices.ContainsFunc(runs, notStarted) || slices.ContainsFunc(r.scriptsOf(w, runs), func(run *wire.RunStatus) bool {
		return jobspec.MayHaveRun(run) && run.GetOutcome() != wire.Outcome_OUTCOME_COMPLETED
	})
	for _, loss := range r.losses[w.id] {
		if loss.Attempt >= attempt || follows == slices.Contains(loss.Followers, attempt) {
			continue
		}
		loss.Followers = slices.DeleteFunc(loss.Followers, func(other uint32) bool { return other == attempt })
		if follows {
			loss.Followers = append(loss.Followers, attempt)
		}
		r.env.Put(lossKey(loss), loss)
	}
}

// fencedLoss returns the loss that may still be running, or nil.
func (g *registry) fencedLoss(job uint64) *rows.ParentLoss {
	if losses := g.losses[job]; len(losses) > 0 && slices.ContainsFunc(losses[len(losses)-1].Runs, fenced) {
		return losses[len(losses)-1]
	}
	return nil
}

// fenceOf returns where a workflow's last attempt may be running, and until when. That is zero if it is not.
func (g *registry) fenceOf(job uint64) (nodes string, until core.Time) {
	for _, run := range g.fencedLoss(job).GetRuns() {
		if core.Time(run.Fence) > until {
			until, nodes = core.Time(run.Fence), run.Unheard
		}
	}
	return nodes, until
}

// applyFence has w's parts begin no sooner than its fence or its last reminder, and reports whether that changes them.
func (r *runner) applyFence(w *workflow) (changed bool) {
	begin := max(core.TimeOf(w.spec.Begin), w.tenancy.first, core.Time(w.row.Reminded))
	_, fence := r.fenceOf(w.id)
	if fence != 0 {
		begin = max(begin, fence.Add(core.ArmAhead))
	}
	for _, pt := range w.ways() {
		if pt.wire.Begin != int64(begin) {
			pt.wire, changed = proto.CloneOf(pt.wire), true
			pt.wire.Begin, pt.wire.Fenced = int64(begin), fence != 0 && begin == fence.Add(core.ArmAhead)
		}
	}
	return changed
}

// followFence tells the children and the clients of a waiting workflow that its fence has moved.
// The parts keep their places, and a reserved start from the fence on.
func (r *runner) followFence(w *workflow) {
	r.show(w, 0, w.row.Reason)
	if r.applyFence(w) && w.eligible() {
		r.watchAfresh(w)
	}
	w.hasten()
	r.wake(w)
}

// correctLoss takes a cluster's latest word of some pieces of an attempt, if that is a loss.
func (r *runner) correctLoss(l *link, job uint64, attempt uint32, pieces []*wire.RunStatus) {
	loss, w := r.lossOf(job, attempt), r.live[job]
	if loss == nil || int(loss.Groups[pieces[0].Piece]) != l.cluster.Group {
		return
	}
	wasFenced := loss == r.fencedLoss(job)
	counted := w != nil && loss.FalseStarts != nil && r.anyMayHaveRun(w, loss.Runs)
	was := proto.CloneOf(loss)
	for _, run := range pieces {
		loss.Runs[run.Piece] = run
	}
	loss.ChargedUntil = r.standbyOf(job, attempt).GetChargedUntil()
	for piece := range loss.Runs {
		r.chargeMore(was, loss, piece)
	}
	r.env.Put(lossKey(loss), loss)
	if counted && !r.anyMayHaveRun(w, loss.Runs) {
		r.noteFalseStart(w, loss)
	}
	if w != nil {
		r.noteFollower(w, attempt, loss.Runs)
		if !w.begun() {
			r.followVerdict(w)
		}
		r.lobby.HeedHold(job, attempt, jobspec.WishOf(loss.Runs...))
	}
	r.dropHeardLosses(job)
	if wasFenced && r.live[job] != nil {
		r.followFence(w)
		r.lobby.Unfenced(job)
	}
}

func (r *runner) dropLoss(loss *rows.ParentLoss) {
	r.env.Delete(lossKey(loss))
	rest := slices.DeleteFunc(r.losses[loss.Job], func(other *rows.ParentLoss) bool { return other == loss })
	r.losses[loss.Job] = rest
	if len(rest) == 0 {
		delete(r.losses, loss.Job)
	}
}

// noteFalseStart takes a loss that has turned out never to have run. Once the next attempt's
// tasks have been given the count of restarts, it is put right only for the one after.
func (r *runner) noteFalseStart(w *workflow, loss *rows.ParentLoss) {
	row := w.row
	row.Uncounted = append(row.Uncounted, jobspec.Restarts(loss.Attempt, *loss.FalseStarts))
	if !w.decided() && !w.phase.inRound() {
		row.FalseStarts, row.Uncounted = jobspec.Recount(row.Attempt, row.FalseStarts, row.Uncounted)
	}
	r.save(w)
}

// dropHeardLosses drops those of which no more word can come, unless one may yet end its workflow.
func (r *runner) dropHeardLosses(job uint64) {
	for _, loss := range slices.Clone(r.losses[job]) {
		if !r.needs(loss) {
			r.dropLoss(loss)
		}
	}
}

// chargeMore adds to a workflow's earlier attempts what a correction adds to one of their pieces.
// The attempt as which it has finished is not among them.
func (r *runner) chargeMore(was, loss *rows.ParentLoss, piece int) {
	id := loss.Job
	cluster := r.link(int(loss.Groups[piece])).cluster.Name
	more := func(spec *tuttiv1.JobSpec) float64 {
		nodes := nodesIn(loss, spec, piece)
		return usedUntil(nodes, loss.Runs[piece], core.Time(loss.ChargedUntil)) - usedUntil(nodes, was.Runs[piece], core.Time(was.ChargedUntil))
	}
	if w := r.live[id]; w != nil {
		r.chargeLive(w, piece, cluster, more(w.spec))
	} else if job := r.stored(id); job != nil && job.Attempt != loss.Attempt && more(job.Spec) != 0 {
		addUse(job, piece, cluster, more(job.Spec))
		r.correct(job)
	}
}

// chargeLive is addUse for a workflow that has not finished.
func (r *runner) chargeLive(w *workflow, piece int, cluster string, nodeSeconds float64) {
	w.row.PieceSeconds = append(w.row.PieceSeconds, make([]float64, len(w.spec.Pieces)-len(w.row.PieceSeconds))...)
	w.row.PieceSeconds[piece] += nodeSeconds
	w.row.NodeSeconds += nodeSeconds
	if w.menu != nil {
		w.row.Earlier = noteEarlier(w.row.Earlier, piece, cluster, nodeSeconds)
	}
	r.save(w)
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
func (r *runner) reconcileLosses(l *link, inventory *wire.Inventory) {
	known := map[core.Key]bool{}
	for _, report := range inventory.Reports {
		if r.losses[report.Job] != nil {
			known[lossKey(&rows.ParentLoss{Job: report.Job, Attempt: report.Attempt})] = true
		}
	}
	for _, job := range slices.Sorted(maps.Keys(r.losses)) {
		for _, loss := range slices.Clone(r.losses[job]) {
			var closed []*wire.RunStatus
			for piece, run := range loss.Runs {
				if int(loss.Groups[piece]) == l.cluster.Group && unheard(run) && !known[lossKey(loss)] {
					run = proto.CloneOf(run)
					run.Unheard, run.Fence = "", 0
					closed = append(closed, run)
				}
			}
			if closed != nil {
				r.correctLoss(l, job, loss.Attempt, closed)
			}
		}
	}
}
