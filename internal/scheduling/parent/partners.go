package parent

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// served is the parent as a partners.Parent.
type served struct{ *Parent }

// PartnerRevoked implements core.Partnered.
func (p *Parent) PartnerRevoked(partner int, revoked []*wire.Revocation) {
	p.partners.Revoked(partner, revoked)
}

// addLink makes a closed link.
func (g *registry) addLink(cluster *site.Cluster) {
	none := &sentHold{}
	g.links = append(g.links, &link{
		cluster: cluster, index: len(g.links), parts: map[uint64]*part{}, ways: map[uint64][]*part{}, lastHold: none, lastGone: none,
	})
}

// remoteLink returns the link to a partner's cluster.
func (g *registry) remoteLink(group int) *link { return g.links[g.remotes[group]] }

// clusterNamed returns one of the site's clusters or of its partners', or nil.
func (g *registry) clusterNamed(name string) *site.Cluster {
	return cmp.Or(g.site.Cluster(name), g.partners.Cluster(name))
}

func (l *link) remote() bool { return core.Remote(l.cluster.Group) }

// unneeded marks a link whose being closed is no news.
func (l *link) unneeded() bool { return l.remote() && len(l.workflows) == 0 }

func (p served) AddRemote(cluster *site.Cluster) {
	p.remotes[cluster.Group] = len(p.links)
	p.addLink(cluster)
}

func (p served) Hear(group int, m *wire.ToParent) { p.hear(p.link(group), m) }

func (p served) Lose(group int) { p.lose(p.link(group)) }

func (p served) Unfinished(job uint64) bool { return p.live[job] != nil }

func (p served) StartOf(job uint64, attempt, revision uint32) (core.Time, bool) {
	if w := p.live[job]; w != nil && w.decided() && w.row.Attempt == attempt && w.row.Revision == revision {
		return w.start(), true
	}
	return 0, false
}

func (p served) Retime(group int, job uint64) {
	l, jobs := p.link(group), []uint64{job}
	if job == 0 {
		jobs = p.activeOn(l)
	}
	for _, id := range jobs {
		if w, _ := p.find(l, id); w != nil && w.committed() {
			retime := &wire.Retime{Job: id, Attempt: w.row.Attempt, Revision: w.row.Revision, Start: w.row.Start}
			p.send(l, &wire.ToChild{Body: &wire.ToChild_Retime{Retime: retime}})
		}
	}
}

func (p served) MayRun(job uint64, piece int32, cluster string) bool {
	var pieces []*tuttiv1.Piece
	if w := p.live[job]; w != nil {
		pieces = w.asked.Pieces
	} else if stored := p.stored(job); stored == nil {
		return true // Nothing will be made of it.
	} else if pieces = stored.Asked; pieces == nil {
		pieces = stored.Spec.Pieces
	}
	there := func(option *tuttiv1.Piece) bool { return option.Cluster == cluster }
	return int(piece) < len(pieces) && slices.ContainsFunc(jobspec.Options(pieces[piece]), there)
}

// mayLast is the lobby's MayLast. A workflow that has a choice is left to find what is still open to it.
func (p *Parent) mayLast(id uint64, limit float64) (err error) {
	w := p.live[id]
	if w == nil {
		return nil
	}
	if w.isTenant() {
		_, err = p.tenancyOf(jobspec.WithLimit(w.asked, limit))
	} else if w.asked.Deadline != 0 {
		err = jobspec.Overlong(jobspec.WithLimit(w.asked, limit), p.env.Now())
	}
	if w.menu == nil || len(w.menu.combinations) == 1 {
		for _, pt := range w.parts {
			if pt.link.remote() {
				err = cmp.Or(err, p.partners.CheckLimit(pt.link.cluster.Group, pt.wire, limit))
			}
		}
	}
	return err
}

func (p served) NewGuestID() uint64 { return p.lobby.NewID() }

func (p served) GuestEnded(job *tuttiv1.Summary) { p.lobby.Ended(job.Id, lobby.Job{State: job.State}) }

func (p served) ArchiveGuest(job *tuttiv1.Job, again bool) {
	if s := job.Summary; !again {
		p.lobby.History.Put(s.Id, job)
	} else if was := p.stored(s.Id); was != nil { // Otherwise it has expired.
		s.Recorded, s.Corrections = was.Summary.Recorded, was.Summary.Corrections
		p.correct(job)
	}
}

// guest describes a partner's workflow that this site hosts, or returns nil.
func (g *registry) guest(id uint64) *tuttiv1.Job { return g.partners.Host.Job(id) }

func (g *registry) guestForLobby(id uint64) (lobby.Job, bool) {
	s := g.guest(id).GetSummary()
	return lobby.Job{User: s.GetUser(), State: s.GetState()}, s != nil
}

func (g *registry) refuseGuest(id uint64) error {
	if g.guest(id) != nil {
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d is a partner's guest, which this site can only cancel", id)
	}
	return nil
}

// guestsIn returns the guests that a listing shows, given the ids that it names.
func (g *registry) guestsIn(ls *listing, ids []uint64) []*tuttiv1.Summary {
	return g.partners.Host.Summaries(func(id uint64, user string) bool {
		_, named := slices.BinarySearch(ids, id)
		return (named || len(ls.request.Ids) == 0) && ls.admits(user)
	})
}

// followGrants has all of a workflow's clusters place it afresh, if its hosts now grant another priority. A host reopens its links for that. w may be nil.
func (p *Parent) followGrants(w *workflow) {
	if w == nil || w.parts[0].wire.Order == nil {
		return
	}
	order := p.partners.OrderOf(w.id, w.asked, w.submitted)
	if order.MostPriority == w.parts[0].wire.Order.MostPriority {
		return
	}
	for _, pt := range w.ways() {
		pt.wire = proto.CloneOf(pt.wire)
		pt.wire.Order.MostPriority = order.MostPriority
	}
	if w.eligible() && !w.decided() {
		p.agreeing.dropRound(w)
		p.watchAfresh(w)
		w.hasten()
		p.wake(w)
	}
}

// forgottenRuns stands for the pieces of an attempt that had go, and that a partner, or a cluster that was restored alone, no longer
// knows. Only a restore does that. So they may have completed, or still be running, and no attempt follows by itself.
func (g *registry) forgottenRuns(w *workflow, pt *part) (runs []*wire.RunStatus) {
	backedUp := g.ranAtTheBackup(w)
	if !pt.link.remote() && !pt.link.restoredAlone && !backedUp || !w.begun() {
		return nil
	}
	w.recallParted(pt)
	known := w.runs()
	for _, piece := range pt.pieces {
		run := known[piece]
		if run == nil && backedUp {
			run = g.runUpToTheBackup(w, pt.link, piece)
		} else if run.GetEnded() == 0 || unheard(run) {
			run = &wire.RunStatus{
				Piece: int32(piece), Nodes: run.GetNodes(), Portion: run.GetPortion(), Started: run.GetStarted(), Ended: int64(max(pt.link.closedAt, core.Time(run.GetStarted()), 1)),
				Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, Untold: true, Basis: wire.Basis_BASIS_TWO_READINGS,
				Detail: "its scheduler no longer knows of it, and may have been restored from a backup",
			}
		}
		runs = append(runs, run)
	}
	return runs
}

// A pause before a partner is asked again grows to mostGrowth times its length. That between attempts does so after usualFalseStarts.
const mostGrowth, usualFalseStarts = 32, 8

// restartGap is the least time between the ends of two attempts. A partner may go on ending each at once, and every one costs all its clusters some writes.
func (w *workflow) restartGap() time.Duration {
	if w.row.FalseStarts <= usualFalseStarts || !jobspec.Crosses(w.asked.Pieces) {
		return retryPause
	}
	return retryPause * time.Duration(min(w.row.FalseStarts-usualFalseStarts, mostGrowth))
}

// stagger lengthens a pause at random. A parent cannot leave another home's unseen holds out of a quote, so two homes
// that each take one cluster first would otherwise keep in step, and both be refused for ever. It grows with the failed
// rounds, each of which keeps room on every cluster, since a partner may go on refusing.
func (g *registry) stagger(w *workflow) time.Duration {
	if !jobspec.Crosses(w.asked.Pieces) {
		return 0
	}
	return time.Duration(g.env.Random() % (uint64(retryPause) * uint64(min(max(w.rounds/maxRounds, 1), mostGrowth))))
}
