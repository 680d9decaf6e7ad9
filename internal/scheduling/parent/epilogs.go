package parent

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A workflow and its epilogs take turns, on all clusters together:
//  1. Between two attempts it is the turn of each cluster that owes epilogs, and that is saved. Until it has paid, or its epilogs have
//     surely ended, no cluster may name nodes for the workflow.
//  2. A cluster is told to run them only once nothing of the workflow can be running.
//  3. Dependents wait until all have paid.

// epilogPoll is how often a debt is looked at while it waits for a fence, a restore or a stage-in.
const epilogPoll = time.Second

// longestFence is how much longer than the node timeout a piece can go on with no word from its scheduler, on any kind of cluster.
const longestFence = 13 * time.Minute

// leastFence returns for how long a part that has started surely goes on unfrozen with no word from its scheduler.
// A short fence is about the node timeout, and a partner's may be the least that there is.
func (w *workflow) leastFence(pt *part, nodeTimeout time.Duration) time.Duration {
	const long = 10 * time.Minute
	if w.spec.NoRequeue {
		return long
	} else if pt.link.remote() {
		nodeTimeout = 0
	}
	return min(long, max(nodeTimeout, core.LeastShortTimeout)*99/100-core.SilenceShown)
}

// An epilogDebt is what the clusters owe one workflow, or a partner's guest.
type epilogDebt struct {
	row *rows.ParentEpilogs
	// asked has, by group, the serial of each that has not been answered in its session.
	asked map[int32]uint64
	// stoppedBy is when the attempt that this leader has seen stopping has surely done so, or zero.
	stoppedBy core.Time
	// overBy is its workflow's, as last seen.
	overBy core.Time
	timer  timers.Timer
}

func (g *registry) debtOf(job uint64) *epilogDebt {
	if g.epilogs[job] == nil {
		g.epilogs[job] = &epilogDebt{row: &rows.ParentEpilogs{Job: job}, asked: map[int32]uint64{}}
	}
	return g.epilogs[job]
}

func (g *registry) loadEpilogs(job uint64, value []byte) error {
	return proto.Unmarshal(value, g.debtOf(job).row)
}

// epilogsMayRun reports whether a workflow must not be given nodes.
func (g *registry) epilogsMayRun(job uint64) bool {
	d := g.epilogs[job]
	return d != nil && len(d.row.Allowed) > 0
}

func (r *runner) hearEpilogDebts(l *link, m *wire.EpilogDebts) {
	paid, group := m.Paid, l.number()
	if m.Complete {
		paid = slices.Sorted(maps.Keys(r.epilogs))
	}
	owed := map[uint64]bool{}
	for _, debt := range m.Owed {
		d := r.debtOf(debt.Job)
		if owed[debt.Job], d.asked[group] = true, debt.Serial; !slices.Contains(d.row.Groups, group) {
			d.row.Groups = append(d.row.Groups, group)
			r.saveDebt(d)
		}
		r.reviewEpilogs(debt.Job)
	}
	for _, job := range paid {
		if d := r.epilogs[job]; d != nil && !owed[job] && slices.Contains(d.row.Groups, group) {
			delete(d.asked, group)
			d.row.Groups, d.row.Allowed = without(d.row.Groups, group), without(d.row.Allowed, group)
			r.saveDebt(d)
			r.followPayment(job)
		}
	}
}

func without(groups []int32, group int32) []int32 {
	return slices.DeleteFunc(groups, func(other int32) bool { return other == group })
}

func (r *runner) saveDebt(d *epilogDebt) {
	if key := core.NumberKey(epilogTable, d.row.Job); len(d.row.Groups) > 0 {
		r.env.Put(key, d.row)
	} else {
		r.timers.Stop(&d.timer)
		delete(r.epilogs, d.row.Job)
		r.env.Delete(key)
	}
}

// followPayment lets a workflow, or its dependents, go on if they may.
func (r *runner) followPayment(job uint64) {
	if w := r.live[job]; w != nil {
		r.show(w, core.Time(w.row.ShownStart), w.row.Reason)
		r.wake(w)
	} else if d := r.dying[job]; d != nil {
		r.endIfGone(d)
	}
}

// reviewAllEpilogs follows the beginning of a term, and the opening or closing of a link.
func (r *runner) reviewAllEpilogs() {
	for _, job := range slices.Sorted(maps.Keys(r.epilogs)) {
		r.reviewEpilogs(job)
	}
}

func (r *runner) reviewEpilogsSoon(job uint64) {
	if d := r.epilogs[job]; d != nil {
		r.timers.Set(&d.timer, r.env.Now(), func() { r.reviewEpilogs(job) })
	}
}

// reviewEpilogs allows those that may run, and ceases to wait for those of a cluster that has been out of reach for too long.
func (r *runner) reviewEpilogs(job uint64) {
	d := r.epilogs[job]
	if d == nil {
		return
	}
	now, had := r.env.Now(), len(d.row.Allowed)
	rests, next := r.rests(d)
	for _, group := range d.row.Groups {
		l, allowed := r.link(int(group)), slices.Contains(d.row.Allowed, group)
		serial, asked := d.asked[group]
		switch over := l.closedAt.Add(lingerPatience + l.cluster.Epilog.Limit); {
		case l.open && asked && (rests || r.betweenAttempts(job)):
			if !allowed {
				d.row.Allowed = append(d.row.Allowed, group)
				r.saveDebt(d)
			}
			if rests {
				delete(d.asked, group)
				leave := &wire.EpilogDebt{Job: job, Serial: serial, ExitCode: r.hetjobsExitCode(job)}
				r.send(l, &wire.ToChild{Body: &wire.ToChild_AllowEpilogs{AllowEpilogs: leave}})
			}
		case l.open || !allowed:
		case now < over:
			next = min(next, over)
		default:
			d.row.Allowed = without(d.row.Allowed, group)
			r.saveDebt(d)
		}
	}
	if r.timers.Stop(&d.timer); next != core.Never {
		r.timers.Set(&d.timer, next, func() { r.reviewEpilogs(job) })
	}
	if len(d.row.Allowed) != had {
		r.followPayment(job)
	}
}

// betweenAttempts reports whether a workflow is live, and no cluster may name nodes for it yet.
func (g *registry) betweenAttempts(job uint64) bool {
	w := g.live[job]
	return w != nil && (!w.decided() || w.committed() && g.epilogsMayRun(job))
}

// rests reports whether nothing of a job can be running on any cluster. If something can, it returns when that may end with no news.
func (r *runner) rests(d *epilogDebt) (rests bool, until core.Time) {
	job, poll := d.row.Job, r.env.Now().Add(epilogPoll)
	w, dying := r.live[job], r.dying[job]
	if w != nil {
		d.overBy = w.overBy(r.site.Policy.NodeTimeout)
	}
	switch {
	case r.fencedOn(job, d.row.Groups):
		until = poll
	case d.overBy != 0 && r.env.Now() >= d.overBy && (w != nil || dying != nil && len(dying.Groups) > 0):
		rests = true
	case w != nil && w.row.Stage == rows.ParentProgress_STAGE_STOPPING, dying != nil && len(dying.Groups) > 0:
		// It may wait for ever for the word of a machine, but its leases and fences are no longer renewed.
		if d.stoppedBy == 0 {
			d.stoppedBy = r.env.Now().Add(longestFence + r.site.Policy.NodeTimeout + r.longestStop(job))
		}
		rests, until = r.env.Now() >= d.stoppedBy, d.stoppedBy
	case w != nil && !r.betweenAttempts(job):
		d.stoppedBy, until = 0, core.Never
	case w != nil:
		hidden := r.fencedOn(job, w.groups()) || r.mayBeFoundOn(job, w.groups()) || r.lobby.BehindFence(job) != ""
		d.stoppedBy, rests, until = 0, !hidden && r.fencedLoss(job) == nil && !r.lingers(w), poll
	case dying != nil:
		rests, until = !r.mayBeHidden(job, dyingForLobby(dying), dying.Forgetful), poll
	default:
		rests, until = !slices.ContainsFunc(r.links, func(l *link) bool { return !l.remote() && r.mayHideOn(l, job) }), poll
	}
	if rests {
		return true, core.Never
	}
	if d.overBy > r.env.Now() {
		until = min(until, d.overBy)
	}
	return false, until
}

// mayHideOn reports whether a restore may hide a script of a job that is not live. One that the backup lacks may be on any cluster.
func (r *runner) mayHideOn(l *link, job uint64) bool {
	return l.mayRunOld(job) || r.fencedOn(job, []int32{l.number()}) && !r.lobby.Knows(job)
}

// overBy returns when the time limit has surely ended all of an attempt that has had go, though some of it is out of touch, or else zero.
// A piece that is silent for long is frozen, and may make that time up afterwards, so its limit proves nothing.
func (w *workflow) overBy(nodeTimeout time.Duration) core.Time {
	if !w.begun() {
		return 0
	}
	limit := core.DurationOf(jobspec.LongestLimit(w.spec)) + max(core.KillGrace, jobspec.GraceOf(w.spec))
	over := w.start().Add(core.StartWindow + limit + limit/100)
	for _, pt := range w.parts {
		since := core.Never
		if pt.report == nil {
			since = w.start()
		} else if !pt.link.open && !pt.ended() {
			since = pt.link.closedAt
		}
		for _, run := range pt.report.GetPieces() {
			if run.Silence != nil {
				since = min(since, core.Time(run.Silence.Since))
			}
			if run.Frozen != 0 || run.Ended == 0 && since == core.Never {
				return 0 // Its cluster will say when it has ended.
			}
		}
		if since < over.Add(-w.leastFence(pt, nodeTimeout)) || since != core.Never && slices.ContainsFunc(pt.wire.Pieces, outlivesNodes) {
			return 0
		}
	}
	return over
}

// outlivesNodes marks a piece whose fence is much shorter.
func outlivesNodes(piece *tuttiv1.Piece) bool { return jobspec.Outlives(piece.OnNodeLoss) }

// longestStop allows each of a workflow's pieces its grace, one after another.
func (r *runner) longestStop(job uint64) time.Duration {
	spec := r.finished(job).GetSpec()
	if w := r.live[job]; w != nil {
		spec = w.spec
	}
	if spec == nil {
		return 0
	}
	return time.Duration(len(spec.Pieces)) * jobspec.GraceOf(spec)
}

// hetjobsExitCode returns that of the script of a hetjob that has finished or been requeued, and otherwise zero.
func (r *runner) hetjobsExitCode(id uint64) int32 {
	if w := r.live[id]; w != nil && r.betweenAttempts(id) && w.spec.Pieces[0].Script.GetHetjob() {
		return w.row.LastExitCode
	}
	if job := r.finished(id); len(job.GetRuns()) > 0 && job.Spec.Pieces[0].Script.GetHetjob() {
		return job.ExitCode
	}
	return 0
}

// releaseAfterEpilogs repeats the commit of a start that was decided while epilogs could run, once they cannot.
func (n *negotiator) releaseAfterEpilogs(w *workflow) {
	for _, pt := range w.parts {
		if pt.report.GetAfterEpilogs() && pt.toldOfEpilogs != pt.report && pt.link.open && !n.epilogsMayRun(w.id) {
			pt.toldOfEpilogs = pt.report
			n.send(pt.link, n.commitMessage(w, pt))
		}
	}
}
