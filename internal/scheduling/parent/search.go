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
)

// A cluster that was not restored with its parent may have attempts that are later than the backup. So the parent searches
// the first inventory of each: its partners' after any restore, and its own too if it was restored alone. The invariants:
//  1. No workflow of the backup gets a new start until every cluster that it may use has been searched, and what was
//     found of it has been dealt with. So whatever is found is from before the restore.
//  2. What is found is not forgotten until all of it has been seen that can be. A new leader sees it again.
//  3. Until then, nobody is told that an id which the backup lacks was never given out.

// searchTable has the ParentSearch under its bare letter, and each ParentSurvivor under its job.
const searchTable = 'r'

// SearchKey names the ParentSearch row.
const SearchKey = core.Key(searchTable)

// searchPoll is how often a search looks for what no message tells it of, such as a cancel or the making of a task.
const searchPoll = time.Second

type search struct {
	row       rows.ParentSearch
	survivors map[uint64]*survivor
	poll      timers.Timer
}

// A survivor is a workflow of which something has been found.
type survivor struct {
	row   rows.ParentSurvivor
	finds []*find
}

// A find is one attempt on one cluster. Its remnant is nil until the child has answered, which a partner's never does.
type find struct {
	link    *link
	report  *wire.Report
	remnant *wire.Remnant
}

// pending is false for no survivor, and for one that has been pieced together.
func (s *survivor) pending() bool { return s != nil && len(s.row.Groups) > 0 }

func (s *survivor) isOn(l *link) bool { return s != nil && slices.Contains(s.row.Groups, l.number()) }

func (l *link) number() int32 { return int32(l.cluster.Group) }

func (s *search) awaits(l *link) bool { return slices.Contains(s.row.Groups, l.number()) }

func (s *search) awaitsOwnClusters() bool {
	return slices.ContainsFunc(s.row.Groups, func(group int32) bool { return !core.Remote(int(group)) })
}

func (p *Parent) loadSearch(key core.Key, value []byte) error {
	if p.search == nil {
		p.search = &search{survivors: map[uint64]*survivor{}}
	}
	if key == SearchKey {
		return proto.Unmarshal(value, &p.search.row)
	}
	s := &survivor{}
	p.search.survivors[key.Number()] = s
	return proto.Unmarshal(value, &s.row)
}

// pollSearch carries on any search, from the start of a term until nothing is left of it.
func (p *Parent) pollSearch() {
	s := p.search
	if s == nil {
		return
	}
	if len(s.row.Groups)+len(s.survivors) == 0 {
		p.search = nil
	}
	for _, l := range p.links {
		l.search = p.search
	}
	if p.search == nil {
		return
	}
	p.timers.Set(&s.poll, p.env.Now().Add(searchPoll), func() {
		for _, l := range p.links {
			if s.awaits(l) && p.partners.Withdrawn(l.cluster.Group) {
				p.searchThrough(l, &wire.Inventory{})
			}
		}
		p.settleSurvivors()
		for _, cluster := range p.site.Clusters {
			p.partners.Host.FollowFence(cluster.Group)
		}
		p.pollSearch()
	})
}

// searchThrough takes an inventory, and returns what of it is to be reconciled now.
func (p *Parent) searchThrough(l *link, inventory *wire.Inventory) *wire.Inventory {
	s := p.search
	if s == nil {
		return inventory
	}
	for _, found := range s.survivors { //nolint:gocritic // each is changed alone
		found.finds = slices.DeleteFunc(found.finds, func(f *find) bool { return f.link == l })
	}
	first := s.awaits(l)
	for _, report := range inventory.Reports {
		if first {
			p.examine(l, report)
		}
	}
	for _, report := range inventory.Reports {
		p.keepBack(l, report)
	}
	if first {
		p.crossOff(l)
	}
	p.settleSurvivors()
	if first {
		for id := l.workflows.after(0); id != 0; id = l.workflows.after(id) {
			p.unbar(id)
		}
	}
	return &wire.Inventory{Reports: slices.DeleteFunc(slices.Clone(inventory.Reports), func(r *wire.Report) bool { return s.survivors[r.Job].isOn(l) && !p.isUnderway(r) })}
}

func (p *Parent) crossOff(l *link) {
	row := &p.search.row
	row.Groups = slices.DeleteFunc(row.Groups, func(group int32) bool { return group == l.number() })
	if len(row.Groups) == 0 {
		p.env.Delete(SearchKey)
	} else {
		p.env.Put(SearchKey, row)
	}
}

// isUnderway reports whether the parent knows an attempt to have had go, and still follows it.
func (p *Parent) isUnderway(report *wire.Report) bool {
	w := p.live[report.Job]
	return w != nil && w.begun() && w.row.Attempt == report.Attempt || p.running.lossOf(report.Job, report.Attempt) != nil
}

// examine notes a survivor, if a report in a cluster's first inventory is later than the backup.
func (p *Parent) examine(l *link, report *wire.Report) {
	var later bool
	switch w := p.live[report.Job]; {
	case p.isUnderway(report):
		p.catchUp(l, report)
	case w == nil:
		p.running.noteFound(&find{link: l, report: report})
		later = p.lacks(report.Job) || p.lobby.Unborn(report.Job)
	case l.parts[w.id] == nil && l.ways[w.id] == nil: // Only a faulty partner says so.
	case w.begun():
		later = report.Attempt > w.row.Attempt
	default: // The restore has counted one attempt more.
		later = report.Attempt+1 >= w.row.Attempt || report.Phase != wire.Phase_PHASE_ENDED
	}
	found := p.search.survivors[report.Job]
	if !later || found.isOn(l) {
		return
	}
	if found == nil {
		found = &survivor{}
		p.search.survivors[report.Job] = found
	}
	found.row.Groups = append(found.row.Groups, l.number())
	p.env.Put(core.NumberKey(searchTable, report.Job), &found.row)
}

// lacks reports whether an id may have been given out between the backup and the restore.
func (p *Parent) lacks(id uint64) bool {
	return p.counter.RestoredAlone && id/core.MaxGroups > p.counter.Restored && id < p.search.row.Before
}

// keepBack takes a report if it is about a survivor that is pending, and says whether it has.
func (p *Parent) keepBack(l *link, report *wire.Report) bool {
	if p.search == nil || !p.search.survivors[report.Job].isOn(l) || p.isUnderway(report) {
		return false
	}
	s := p.search.survivors[report.Job]
	if slices.ContainsFunc(report.Pieces, func(run *wire.RunStatus) bool { return run.Piece >= jobspec.MaxPieces }) {
		return false // Only a faulty partner says so.
	}
	if f := s.find(l, report.Attempt); f != nil {
		f.report = report
		return true
	}
	s.finds = append(s.finds, &find{link: l, report: report})
	if p.counter.RestoredAlone {
		p.askForRemnant(l, report)
	} else {
		p.sendRelease(l, report.Job, report.Attempt, wire.Outcome_OUTCOME_KILLED_ALONE)
	}
	return true
}

func (s *survivor) find(l *link, attempt uint32) *find {
	if i := slices.IndexFunc(s.finds, func(f *find) bool { return f.link == l && f.report.Attempt == attempt }); i >= 0 {
		return s.finds[i]
	}
	return nil
}

func (p *Parent) askForRemnant(l *link, report *wire.Report) {
	question := &wire.Remnant{Job: report.Job, Attempt: report.Attempt, WithTasks: p.live[report.Job] == nil}
	host{p}.Tell(l.cluster.Group, &wire.JobNews{Remnant: question})
}

func (p *Parent) takeRemnant(l *link, remnant *wire.Remnant) {
	if p.search != nil && p.search.survivors[remnant.Job].isOn(l) {
		if f := p.search.survivors[remnant.Job].find(l, remnant.Attempt); f != nil {
			if f.remnant = remnant; f.isGuest() && f.report.Phase != wire.Phase_PHASE_ENDED {
				p.sendRelease(l, remnant.Job, remnant.Attempt, wire.Outcome_OUTCOME_CANCELLED)
			}
			p.settleSurvivor(remnant.Job)
		}
	}
	p.takeLimit(l, remnant.Job, remnant.Attempt, remnant.Part.GetLimit()) // It may have been changed before the start.
}

func (p *Parent) settleSurvivors() {
	for _, id := range slices.Sorted(maps.Keys(p.search.survivors)) {
		p.settleSurvivor(id)
	}
	p.running.endAllGone()
	p.lobby.Recheck()
}

// soughtOn returns a link on which a workflow may yet be found, or nil. Until then it is kept out of the queues, and so delays
// no other job. A booking keeps its room, and needs all of its links for a start anyway.
func (w *workflow) soughtOn() *link {
	if w.ways()[0].link.search == nil || w.begun() || w.asked.Book {
		return nil
	}
	for _, pt := range w.ways() {
		if pt.link.seeks(w.id) {
			return pt.link
		}
	}
	return nil
}

// mayBeFoundOn reports whether the search has yet to deal with a workflow on one of some clusters.
func (g *registry) mayBeFoundOn(id uint64, groups []int32) bool {
	return slices.ContainsFunc(g.links, func(l *link) bool { return l.seeks(id) && slices.Contains(groups, l.number()) })
}

func (l *link) seeks(id uint64) bool {
	s := l.search
	return s != nil && (id < s.row.Before && s.awaits(l) || s.survivors[id].isOn(l))
}

// unbar has a workflow join the queues, if only the search can have kept it out.
func (p *Parent) unbar(id uint64) {
	if w := p.live[id]; w != nil && id/core.MaxGroups <= p.counter.Restored && w.eligible() && !w.decided() {
		p.agreeing.queueAfresh(w)
		p.seek(w)
	}
}

func (l *link) unsearched() string {
	why := "it may have been started on " + l.cluster.Name + " after the backup that was restored, so it waits for word from there"
	if l.remote() {
		why += ", or for the partnership's end"
	}
	return why
}

// Seeks implements lobby.Seeker.
func (p host) Seeks(id uint64) bool {
	s := p.search
	return s != nil && p.live[id] == nil && (s.survivors[id].pending() || p.lacks(id) && s.awaitsOwnClusters() && !p.wasArchived(id))
}

// checkSearched refuses to signal a workflow, or an array's tasks, while the count of its signals may be the backup's.
func (p *Parent) checkSearched(id uint64) error {
	if p.search == nil {
		return nil
	}
	return p.checkReach(id)
}

// isGuest reports whether a find is known to be a partner's. Its home will be told that it is forgotten, so it is only stopped.
func (f *find) isGuest() bool {
	part := f.remnant.GetPart()
	return part.GetOrder() != nil && part.AllPieces == 0
}

func (p served) SeeksGuests(group int) bool {
	if p.search == nil {
		return false
	}
	l, isOwn := p.link(group), func(f *find) bool { return f.remnant != nil && !f.isGuest() }
	for id, s := range p.search.survivors { //nolint:gocritic // any will do
		if s.isOn(l) && p.live[id] == nil && !slices.ContainsFunc(s.finds, isOwn) {
			return true
		}
	}
	return p.search.awaits(l)
}
