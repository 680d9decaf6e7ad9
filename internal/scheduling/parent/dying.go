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
	"tutti/internal/scheduling/lobby"
)

// leaveLobby follows finish. A workflow that was cancelled after go, has a fence, lingers, is owed epilogs or awaits its results, is dying
// until each child has said that nothing of it is left, and knows that. Until then its dependents wait, and it
// counts against its array's throttle.
func (r *runner) leaveLobby(w *workflow, ended core.Time, exitCode int32) {
	job := w.forLobby()
	job.Ended, job.ExitCode = ended, exitCode
	attempt, groups := r.remains(w)
	delete(r.behindLast, w.id)
	forgetful := r.forgetfulOf(w, groups)
	if groups == nil && r.epilogs[w.id] == nil && !r.staging.results[w.id].withholds() && !r.mayBeHidden(w.id, job, forgetful) {
		r.lobby.Ended(w.id, job)
		return
	}
	r.dying[w.id] = &rows.ParentDying{
		Job: w.id, Attempt: attempt, Groups: groups, Forgetful: forgetful, State: job.State, ExitCode: exitCode,
		User: job.User, Name: new(w.asked.Name), Ticket: job.Ticket, Started: int64(job.Started), Ended: int64(job.Ended),
	}
	for _, pt := range w.parts {
		if d := r.dying[w.id]; pt.link.remote() {
			d.GoneBy = max(d.GoneBy, int64(r.env.Now().Add(core.LinkLease))+pt.wire.Limit+pt.wire.Grace)
		}
	}
	r.keepStopOrder(w, r.dying[w.id])
	r.namesakes.set(job.User, w.asked.Name, w.id, job.Ticket.GetArray() == 0)
	r.env.Put(core.NumberKey(dyingTable, w.id), r.dying[w.id])
}

// remains returns the attempt of w that may be running, and the groups where it may.
func (r *runner) remains(w *workflow) (attempt uint32, groups []int32) {
	lingered, lingering := r.lingering(w)
	if attempt, groups = r.runsLeft(w); groups == nil || attempt == lingered {
		return lingered, append(groups, lingering...)
	}
	return attempt, groups
}

// runsLeft is that for its pieces alone.
func (r *runner) runsLeft(w *workflow) (attempt uint32, groups []int32) {
	if loss := r.fencedLoss(w.id); loss != nil {
		for piece, run := range loss.Runs {
			if fenced(run) {
				groups = append(groups, loss.Groups[piece])
			}
		}
		return loss.Attempt, groups
	}
	for _, pt := range w.parts {
		if w.begun() && (!pt.ended() || slices.ContainsFunc(pt.report.Pieces, fenced)) {
			groups = append(groups, int32(pt.link.cluster.Group))
		}
	}
	return w.row.Attempt, groups
}

func (r *runner) loadDying(id uint64, value []byte) error {
	d := &rows.ParentDying{}
	if err := proto.Unmarshal(value, d); err != nil {
		return err
	}
	r.dying[id] = d
	r.lobby.Loaded(id, d.Ticket)
	return nil
}

func dyingForLobby(d *rows.ParentDying) lobby.Job {
	return lobby.Job{
		User: d.User, Ticket: d.Ticket, State: cmp.Or(d.State, tuttiv1.State_STATE_CANCELLED), Begun: true,
		Started: core.Time(d.Started), Ended: core.Time(d.Ended), ExitCode: d.ExitCode,
	}
}

// gone notes that nothing of an attempt is left on a cluster.
func (r *runner) gone(l *link, job uint64, attempt uint32) {
	d := r.dying[job]
	if d == nil || d.Attempt != attempt {
		return
	}
	d.Groups = slices.DeleteFunc(d.Groups, func(group int32) bool { return int(group) == l.cluster.Group })
	if !r.endIfGone(d) {
		r.env.Put(core.NumberKey(dyingTable, job), d)
	}
}

// endIfGone reports whether nothing of it can be left anywhere.
func (r *runner) endIfGone(d *rows.ParentDying) bool {
	if len(d.Groups) == 0 {
		r.tellOfCancel(d)
	}
	if r.epilogs[d.Job] != nil {
		r.reviewEpilogsSoon(d.Job)
		return false
	}
	if len(d.Groups) > 0 || r.staging.results[d.Job].withholds() || r.mayBeHidden(d.Job, dyingForLobby(d), d.Forgetful) {
		return false
	}
	delete(r.dying, d.Job)
	r.namesakes.set(d.User, d.GetName(), d.Job, false)
	r.env.Delete(core.NumberKey(dyingTable, d.Job))
	r.lobby.Ended(d.Job, dyingForLobby(d))
	return true
}

func (r *runner) endAllGone() {
	for _, id := range slices.Sorted(maps.Keys(r.dying)) {
		if d := r.dying[id]; d != nil {
			r.endIfGone(d)
		}
	}
}

// mayBeHidden reports whether a restore, of one of some clusters or of the parent, may hide something of a finished workflow there.
func (r *runner) mayBeHidden(id uint64, job lobby.Job, groups []int32) bool {
	return r.fencedOn(id, groups) || endedUnseen(job) && r.mayBeFoundOn(id, groups)
}

// endedUnseen reports whether a workflow's end did not come from its runs, and so does not rule out a later attempt.
func endedUnseen(job lobby.Job) bool {
	return job.Started == 0 || job.State == tuttiv1.State_STATE_CANCELLED
}

// reconcileDying takes an attempt that a child no longer knows to be gone from it. If a restore may have lost its end, the child is asked for that.
func (r *runner) reconcileDying(l *link, inventory *wire.Inventory) {
	known := map[uint64]bool{}
	for _, report := range inventory.Reports {
		if d := r.dying[report.Job]; d != nil && d.Attempt == report.Attempt {
			known[d.Job] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.dying)) {
		switch d := r.dying[id]; {
		case known[id]:
		case r.counter.RestoredAlone && id/core.MaxGroups <= r.counter.Restored && !l.remote() && slices.Contains(d.Groups, l.number()):
			r.sendRelease(l, id, d.Attempt, wire.Outcome_OUTCOME_CANCELLED)
		default:
			r.gone(l, id, d.Attempt)
		}
	}
}
