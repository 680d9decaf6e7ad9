package parent

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// A restore begins a new epoch, in which the parent searches every cluster for the attempts of earlier ones. The invariants:
//  1. Each is stopped with its grace, and none is taken over. A cluster is clear once nothing is left of any.
//  2. No workflow of an earlier epoch joins a queue until every cluster that it may use is clear. So whatever is found of it is old.
//  3. A cluster keeps what was found until the parent has saved its report. A new leader finds it again.

// searchTable has the ParentSearch under its bare letter.
const searchTable = 'r'

// SearchKey names the ParentSearch row.
const SearchKey = core.Key(searchTable)

// searchPoll is how often a search looks for what no message tells it of, such as the making of a task or the end of a partnership.
const searchPoll = time.Second

type search struct {
	row rows.ParentSearch
	// found has, by job, the old attempts that the rows do not follow.
	found map[uint64][]*oldAttempt
	poll  timers.Timer
}

// An oldAttempt is one on one cluster. If the backup lacks its workflow, that cluster is asked for its remnant.
type oldAttempt struct {
	link    *link
	report  *wire.Report
	remnant *wire.Remnant
}

func (a *oldAttempt) stopped() bool {
	return a.report.Phase == wire.Phase_PHASE_ENDED && !slices.ContainsFunc(a.report.Pieces, fenced)
}

func (a *oldAttempt) gone() bool { return a.stopped() && !a.report.Lingers }

func (l *link) number() int32 { return int32(l.cluster.Group) }

func (s *search) awaits(l *link) bool { return s != nil && slices.Contains(s.row.Groups, l.number()) }

// loadSearch passes over the other rows that formats 6 and 7 had in its table.
func (p *Parent) loadSearch(key core.Key, value []byte) error {
	if key != SearchKey {
		return nil
	}
	p.setSearch(&search{found: map[uint64][]*oldAttempt{}})
	return proto.Unmarshal(value, &p.search.row)
}

func (p *Parent) setSearch(s *search) {
	p.search = s
	for _, l := range p.links {
		l.search = s
	}
}

// BeginEpoch implements lobby.Host. A link that is open has been brought into line already.
func (p host) BeginEpoch() {
	if p.search == nil {
		p.setSearch(&search{found: map[uint64][]*oldAttempt{}})
	}
	restoreCounter(&p.counter, true)
	p.running.distrustResults()
	p.env.Put(CounterKey, &p.counter)
	row := &p.search.row
	row.Before = core.JobID(core.ParentGroup, max(p.counter.Last, jobspec.NumberAt(p.env.Now()))+1)
	for _, l := range p.links {
		if l.open {
			p.askForKeys(l, 0)
		} else if !p.search.awaits(l) {
			row.Groups = append(row.Groups, l.number())
		}
	}
	p.env.Put(SearchKey, row)
	p.searchSoon()
}

// searchThrough takes an inventory, and returns what of it is to be reconciled as usual.
func (p *Parent) searchThrough(l *link, inventory *wire.Inventory) []*wire.Report {
	if p.search == nil {
		return inventory.Reports
	}
	p.search.take(func(a *oldAttempt) bool { return a.link == l })
	p.searchSoon()
	return slices.DeleteFunc(slices.Clone(inventory.Reports), func(r *wire.Report) bool { return p.keepBack(l, r) })
}

// take removes some of what has been found, and returns it in the order of its jobs.
func (s *search) take(these func(*oldAttempt) bool) (taken []*oldAttempt) {
	for _, id := range slices.Sorted(maps.Keys(s.found)) {
		s.found[id] = slices.DeleteFunc(s.found[id], func(a *oldAttempt) bool {
			if these(a) {
				taken = append(taken, a)
			}
			return these(a)
		})
		if len(s.found[id]) == 0 {
			delete(s.found, id)
		}
	}
	return taken
}

// keepBack takes a report if it is of an old attempt that the rows do not follow, and says whether it has.
func (p *Parent) keepBack(l *link, report *wire.Report) bool {
	s, id := p.search, report.Job
	if s == nil || id >= s.row.Before || !s.awaits(l) && !p.lacks(id) || p.isUnderway(report) ||
		slices.ContainsFunc(report.Pieces, func(run *wire.RunStatus) bool { return run.Piece >= jobspec.MaxPieces }) { // Only a faulty partner says so.
		return false
	}
	p.searchSoon()
	if a := s.find(l, id, report.Attempt); a != nil {
		a.report = report
		return true
	}
	s.found[id] = append(s.found[id], &oldAttempt{link: l, report: report})
	if p.lacks(id) && !l.remote() {
		host{p}.Tell(l.cluster.Group, &wire.JobNews{Remnant: &wire.Remnant{Job: id, Attempt: report.Attempt}})
	}
	if report.Phase != wire.Phase_PHASE_ENDED {
		p.sendRelease(l, id, report.Attempt, wire.Outcome_OUTCOME_REQUEUED)
	}
	return true
}

func (s *search) find(l *link, job uint64, attempt uint32) *oldAttempt {
	if s == nil {
		return nil
	}
	if i := slices.IndexFunc(s.found[job], func(a *oldAttempt) bool { return a.link == l && a.report.Attempt == attempt }); i >= 0 {
		return s.found[job][i]
	}
	return nil
}

// isUnderway reports whether the parent knows an attempt to have had go, and still follows it.
func (p *Parent) isUnderway(report *wire.Report) bool {
	w := p.live[report.Job]
	return w != nil && w.begun() && w.row.Attempt == report.Attempt || p.running.lossOf(report.Job, report.Attempt) != nil
}

func (p *Parent) searchSoon() {
	if p.search != nil {
		p.timers.Set(&p.search.poll, p.env.Now(), p.followSearch)
	}
}

// followSearch carries one on, from the start of a term until nothing is left of it.
func (p *Parent) followSearch() {
	s := p.search
	busy := map[*link]bool{}
	for id, found := range s.found { //nolint:gocritic // any will do
		for _, a := range found {
			busy[a.link] = busy[a.link] || !a.gone() || p.lobby.Unborn(id)
		}
	}
	for _, l := range p.links {
		if s.awaits(l) && (l.open && !busy[l] || p.partners.Withdrawn(l.cluster.Group)) {
			p.clear(l)
		}
	}
	p.archiveLost()
	if len(s.row.Groups)+len(s.found) > 0 || p.mayFindLost() {
		p.timers.Set(&s.poll, p.env.Now().Add(searchPoll), p.followSearch)
		return
	}
	p.env.Delete(SearchKey)
	p.setSearch(nil)
	p.lobby.Recheck()
}

// clear saves the reports of a cluster on which nothing old is left, and lets in what has waited for that.
func (p *Parent) clear(l *link) {
	for _, a := range p.search.take(func(a *oldAttempt) bool { return a.link == l && !p.lacks(a.report.Job) }) {
		if w := p.live[a.report.Job]; w != nil && !lobby.Outdated(w.row.Ticket, a.report.Attempt) {
			p.reportOld(w, a)
		}
		p.closeOld(a)
	}
	row := &p.search.row
	row.Groups = slices.DeleteFunc(row.Groups, func(group int32) bool { return group == l.number() })
	p.env.Put(SearchKey, row)
	for id := l.workflows.after(0); id != 0; id = l.workflows.after(id) {
		if w := p.live[id]; id < row.Before && w != nil && w.eligible() && !w.decided() {
			p.agreeing.queueAfresh(w)
			p.seek(w)
		}
	}
	if !l.remote() {
		p.partners.Host.FollowFence(l.cluster.Group)
	}
	p.running.endAllGone()
	p.lobby.Recheck()
}

// reportOld charges a workflow for an attempt that is later than the backup, and has its next one pass that.
func (p *Parent) reportOld(w *workflow, a *oldAttempt) {
	attempt := a.report.Attempt
	for _, run := range a.report.Pieces {
		if jobspec.MayHaveRun(run) && int(run.Piece) < len(w.spec.Pieces) {
			p.running.chargeLive(w, int(run.Piece), a.link.cluster.Name, jobspec.Used(jobspec.CountNodes(run), run))
			p.lobby.HearOldStart(w.id, attempt, jobspec.OldStartReport(run), jobspec.MayBeDone(run))
		}
	}
	if !w.decided() && w.row.Attempt <= attempt {
		if !slices.ContainsFunc(a.report.Pieces, jobspec.MayHaveRun) {
			w.row.FalseStarts += attempt + 1 - w.row.Attempt
		}
		w.row.Attempt = attempt + 1
		p.save(w)
	}
}

// closeOld lets a cluster forget an attempt that has ended. It has queued the part again, as after any requeue.
func (p *Parent) closeOld(a *oldAttempt) {
	p.running.chargeStageIns(a.link, a.report)
	p.running.closeAttempt(a.link, a.report)
	p.withdraw(a.link, a.report.Job)
}

// soughtOn returns a link on which an old attempt of a waiting workflow may be left, or nil. Until then it is kept out of the queues.
func (w *workflow) soughtOn() *link {
	if w.ways()[0].link.search == nil || w.begun() {
		return nil
	}
	for _, pt := range w.ways() {
		if pt.link.seeks(w.id) {
			return pt.link
		}
	}
	return nil
}

// mayBeFoundOn reports whether one may be left on one of some clusters.
func (g *registry) mayBeFoundOn(id uint64, groups []int32) bool {
	return slices.ContainsFunc(g.links, func(l *link) bool { return l.seeks(id) && slices.Contains(groups, l.number()) })
}

func (l *link) seeks(id uint64) bool { return l.search.awaits(l) && id < l.search.row.Before }

// mayRunOld is seeks for a job's epilogs, which the search itself may be waiting for.
func (l *link) mayRunOld(id uint64) bool {
	return l.seeks(id) && (!l.open || slices.ContainsFunc(l.search.found[id], func(a *oldAttempt) bool { return a.link == l && !a.stopped() }))
}

func (l *link) unsearched() string {
	why := "it may have been started on " + l.cluster.Name + " before the restore, so it waits until nothing from then is left there"
	if l.remote() {
		why += ", or for the partnership's end"
	}
	return why
}

func (p served) SeeksGuests(group int) bool { return p.search.awaits(p.link(group)) }
