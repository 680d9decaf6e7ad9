package partners

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
	"tutti/internal/scheduling/hosting"
	"tutti/internal/scheduling/jobspec"
)

// A remote is the link to a partner's cluster.
type remote struct {
	*partner
	// cluster has the name SITE/CLUSTER, and name is the partner's own for it.
	cluster *site.Cluster
	name    string
	// opening is zero while the link is closed.
	opening uint64
	// steady says that the cluster's clock is in step with its site's, and heard is when that last had all its news.
	steady bool
	heard  core.Time

	gathering gathering
}

func toPartner(m *wire.ToPartner) *wire.Message {
	return &wire.Message{Body: &wire.Message_ToPartner{ToPartner: m}}
}

// Env returns the parent's environment, in which partners' clusters are peers too.
func (d *Desk) Env() core.SchedulerEnv { return env{d.env, d} }

type env struct {
	core.SchedulerEnv
	desk *Desk
}

func (e env) Send(peer core.Peer, msg *wire.Message) {
	if core.Remote(peer.Group) {
		e.desk.remotes[peer.Group].order(e.SchedulerEnv.Send, msg.GetToChild())
	} else {
		e.SchedulerEnv.Send(peer, msg)
	}
}

func (e env) Advise(peer core.Peer, msg *wire.Message) {
	if core.Remote(peer.Group) {
		e.desk.remotes[peer.Group].order(e.SchedulerEnv.Advise, msg.GetToChild())
	} else {
		e.SchedulerEnv.Advise(peer, msg)
	}
}

func (e env) InStep(group int) bool {
	if core.Remote(group) {
		return e.desk.remotes[group].inStep()
	}
	return e.SchedulerEnv.InStep(group)
}

func (e env) LastHeard(peer core.Peer) core.Time {
	if !core.Remote(peer.Group) {
		return e.SchedulerEnv.LastHeard(peer)
	}
	r := e.desk.remotes[peer.Group]
	heard := e.SchedulerEnv.LastHeard(r.peer())
	if r.steady && !e.Faultless() {
		return min(heard, r.heard)
	}
	return heard
}

func (r *remote) inStep() bool { return r.opening != 0 && r.steady && r.doubt() <= mostDoubt }

func (r *remote) order(send func(core.Peer, *wire.Message), m *wire.ToChild) {
	if r.opening == 0 {
		return
	}
	order := crossing.Copy(&r.rules, m, crossing.Conversion{Shift: r.clock.offset})
	if order.Body == nil {
		return
	}
	send(r.peer(), toPartner(&wire.ToPartner{Body: &wire.ToPartner_Order{Order: &wire.Order{Cluster: r.name, Opening: r.opening, Order: order}}}))
	if job := cmp.Or(order.GetForget().GetJob(), order.GetRelease().GetJob()); job != 0 {
		r.withdrawIfFinished(job)
	}
}

// Finished tells a partner's cluster that a workflow which may have used it is no longer live.
func (d *Desk) Finished(group int, job uint64) { d.remotes[group].withdrawIfFinished(job) }

// withdrawIfFinished also follows any sign that the host has missed that. It keeps a guest until then, where a child needs no such word.
func (r *remote) withdrawIfFinished(job uint64) {
	if !r.parent.Unfinished(job) {
		r.order(r.env.Send, &wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: job, Final: true}}})
	}
}

func (r *remote) close() {
	if r.opening != 0 {
		r.opening = 0
		r.parent.Lose(r.cluster.Group)
	}
}

func (r *remote) hear(m *wire.News) {
	if m = r.gather(m); m == nil {
		return
	}
	if m.GetNews().GetInventory() != nil && r.clock.measured != 0 {
		r.close()
		r.opening = m.Opening
		if !r.steady {
			r.askTimeSoon()
		}
	}
	if r.opening == 0 || m.Opening != r.opening {
		return
	}
	switch body := m.Body.(type) {
	case *wire.News_Closed:
		r.close()
	case *wire.News_Dismissal_:
		if job := body.Dismissal.GetJob(); job != 0 {
			r.parent.CancelOn(r.cluster.Group, job, "cancelled on "+r.cluster.Name+" by "+r.row.Name)
		}
	case *wire.News_News:
		news := crossing.Copy(&r.rules, body.News, crossing.Conversion{Shift: -r.clock.offset})
		if r.vet(news) {
			r.parent.Hear(r.cluster.Group, news)
		}
	}
}

// vet reports whether the parent can be given some news. A faulty host can then be wrong only about its own pieces.
func (r *remote) vet(m *wire.ToParent) bool {
	unsound := func(q *wire.Quote) bool { return len(q.From) != len(q.Room) || !slices.IsSorted(q.From) }
	switch news := crossing.Body(m).(type) {
	case *wire.Inventory:
		for _, report := range news.Reports {
			r.vetReport(report)
		}
	case *wire.Report:
		r.vetReport(news)
	case *wire.Nudge:
		if news.Revision == hosting.AnyRevision {
			r.withdrawIfFinished(news.Job)
		}
	case *wire.Quote:
		news.Reason = cut(news.Reason)
		return !unsound(news)
	case *wire.Estimates:
		for _, quote := range news.Quotes {
			quote.Turn, quote.Reason = false, cut(quote.Reason)
		}
		return !slices.ContainsFunc(news.Quotes, unsound)
	}
	return true
}

// mostRunBytes is room for a few lists of a very wide piece's scattered nodes.
const mostRunBytes = 1 << 20

// cut bounds the text that a partner can have this site keep.
func cut(text string) string {
	if runes := []rune(text); len(runes) > jobspec.MaxComment {
		return string(runes[:jobspec.MaxComment])
	}
	return text
}

func (r *remote) vetReport(report *wire.Report) {
	report.Reason, report.Progress = cut(report.Reason), cut(report.Progress)
	if report.Phase == wire.Phase_PHASE_ENDED && slices.ContainsFunc(report.Pieces, func(run *wire.RunStatus) bool { return run.Unheard != "" }) {
		r.withdrawIfFinished(report.Job) // No Forget may follow for a long time.
	}
	slices.SortFunc(report.StageIns, func(a, b *wire.RunStatus) int { return cmp.Compare(a.Piece, b.Piece) })
	report.Pieces, report.StageIns = r.vetRuns(report.Job, report.Pieces), r.vetRuns(report.Job, report.StageIns)
	// The host keeps a start by its own clock, which may have drifted or been put right since.
	start, decided := r.parent.StartOf(report.Job, report.Attempt, report.Revision)
	switch drift := start.Sub(core.Time(report.Start)).Abs(); {
	case !decided:
	case report.Phase == wire.Phase_PHASE_COMMITTED && drift >= leastDrift:
		// An inventory has yet to open the link.
		r.timers.Set(&timers.Timer{}, r.env.Now(), func() { r.parent.Retime(r.cluster.Group, report.Job) })
	case report.Phase == wire.Phase_PHASE_READY && drift+min(r.doubt(), mostDoubt) > core.MaxOffsetError:
		report.Phase, report.Reason = wire.Phase_PHASE_COMMITTED, "its site's clock has moved against this one's since the start was agreed"
	}
}

// vetRuns returns nil unless each is of another piece that may be on the cluster.
func (r *remote) vetRuns(job uint64, runs []*wire.RunStatus) []*wire.RunStatus {
	last := int32(-1)
	for _, run := range runs {
		if run.Piece <= last || proto.Size(run) > mostRunBytes || !r.parent.MayRun(job, run.Piece, r.cluster.Name) {
			return nil
		}
		last, run.Detail, run.LastWords = run.Piece, cut(run.Detail), cut(run.LastWords)
		vetChanges(run.Changes)
	}
	return runs
}

// mostEvents is more than a run's status keeps.
const mostEvents = 32

func vetChanges(changes *wire.Changes) {
	if changes == nil {
		return
	}
	changes.Awaits, changes.Latest = cut(changes.Awaits), changes.Latest[max(0, len(changes.Latest)-mostEvents):]
	for _, event := range changes.Latest {
		event.Text = cut(event.Text)
	}
	if loss := changes.Loss; loss != nil && jobspec.Lost(loss.Outcome) {
		loss.Detail = cut(loss.Detail)
	} else {
		changes.Loss = nil
	}
}
