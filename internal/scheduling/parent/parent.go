// Package parent schedules coupled workflows. It agrees a start with the
// clusters' children, lets the pieces start together, and ends them together.
// All that it knows of a child comes over the link in link.proto.
//
// Messages and calls only note facts and wake the workflows that they concern.
// Each woken workflow then takes whatever step its facts call for. So a new
// leader needs no recovery logic of its own: the children's inventories restore
// the facts, and the same steps follow.
package parent

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/calibration"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/partners"
	"tutti/internal/scheduling/transfers"
)

// The parent's tables, beside those of lobby, history and jobspec. Submissions sort
// before progress, which Load relies on.
const (
	counterTable     = 'c'
	dyingTable       = 'd'
	epilogTable      = 'o'
	lossTable        = 'l'
	lienTable        = 'u'
	reservationTable = 'v'
	submissionTable  = 's'
	progressTable    = 'w'
	lateWordTable    = 'V'
	finishedTable    = 'W'
	standbyTable     = 'Y'
)

// Parent is the core.Scheduler for workflows. It loads them, serves calls, and hands each message
// and each step to the negotiator or the runner.
type Parent struct {
	*registry
	agreeing *negotiator
	running  *runner

	// byUser has the live workflows by owner.
	byUser map[string]map[uint64]*workflow
	// lastSubmitted is the latest of any workflow that has been loaded.
	lastSubmitted core.Time
	// active has the workflows that did more than wait for their turn at their last
	// step, and unsure those of them whose state may be unknown.
	active, unsure map[uint64]bool
	steps          steps
	unparking      timers.Timer
	// search is nil unless one follows a restore.
	search *search
}

var (
	_ core.Scheduler = (*Parent)(nil)
	_ core.Follower  = (*Parent)(nil)
)

// New returns a parent with no workflows.
func New(env core.SchedulerEnv, s *site.Site) *Parent {
	g := &registry{env: env, site: s, live: map[uint64]*workflow{}, counts: map[tuttiv1.State]int32{}, losses: map[uint64][]*rows.ParentLoss{}, weights: map[string]int{}}
	p := &Parent{
		registry: g,
		agreeing: newNegotiator(g),
		running:  &runner{registry: g, dying: map[uint64]*rows.ParentDying{}, behindLast: map[uint64]bool{}},
		byUser:   map[string]map[uint64]*workflow{},
		active:   map[uint64]bool{},
		unsure:   map[uint64]bool{},
	}
	g.rights, g.namesakes, g.epilogs = newRights(), namesakes{}, map[uint64]*epilogDebt{}
	g.driver, p.agreeing.attempts, p.running.starts = p, p.running, p.agreeing
	g.remotes, g.partners = map[int]int{}, partners.New(env, s, &p.timers, served{p})
	g.env = g.partners.Env()
	p.lobby = lobby.New(env, &p.timers, s, core.ParentGroup, host{p}, records)
	p.lobby.MayLinger, p.lobby.CancelFinished = g.mayLinger, p.running.cancelResults
	g.staging = staging{queue: transfers.New(g.env, &p.timers, g.sendCopy), inputs: map[uint64]copies{}, results: map[uint64]*results{}}
	p.lobby.MayUpdate, p.lobby.MayBook, p.lobby.MayCross = p.mayUpdate, p.agreeing.mayBook, g.partners.Check
	p.lobby.MayLast, p.lobby.MayUseKey = p.mayLast, g.mayUseKey
	p.lobby.MayBeUrgent, p.lobby.MayBeTenant, g.reservations.tenants = g.mayBeUrgent, g.mayBeTenant, map[string]int32{}
	for _, cluster := range s.Clusters {
		p.addLink(cluster)
	}
	return p
}

// Load restores one row.
func (p *Parent) Load(key core.Key, value []byte) error {
	if lobby.Owns(key) {
		return p.lobby.Load(key, value)
	} else if partners.Owns(key) {
		return p.partners.Load(key, value)
	}
	switch key.Table() {
	case searchTable:
		return p.loadSearch(key, value)
	case dyingTable:
		return p.running.loadDying(key.Number(), value)
	case resultsTable:
		return p.running.loadResults(value)
	case epilogTable:
		return p.loadEpilogs(key.Number(), value)
	case lienTable:
		return p.rights.loadLien(key.Number(), value)
	case reservationTable:
		return p.reservations.load(value)
	case lossTable:
		return p.running.loadLoss(value)
	case counterTable:
		return proto.Unmarshal(value, &p.counter)
	case submissionTable:
		return p.loadSubmission(value)
	case progressTable:
		return p.loadProgress(value)
	}
	return fmt.Errorf("the parent has no table %q", key.Table())
}

// Follows implements core.Follower.
func (p *Parent) Follows(table byte) bool {
	return table == submissionTable || table == progressTable || table == partners.Table
}

// Followed implements core.Follower.
func (p *Parent) Followed() int { return len(p.active) }

// Unload implements core.Follower. Progress is replaced whole by the next Load, or
// else goes with its submission.
func (p *Parent) Unload(key core.Key) {
	if w := p.live[key.Number()]; w != nil && key.Table() == submissionTable {
		p.lobby.Unloaded(w.id, w.row.GetTicket())
		p.evict(w)
	}
}

func (p *Parent) loadSubmission(value []byte) error {
	submission := &rows.ParentSubmission{}
	if err := proto.Unmarshal(value, submission); err != nil {
		return err
	}
	for piece := range jobspec.EveryOption(submission.Spec.Pieces) {
		if p.clusterNamed(piece.Cluster) == nil {
			return fmt.Errorf("workflow %d needs cluster %q, which is not in the site file", submission.Job, piece.Cluster)
		}
	}
	p.lastSubmitted = max(p.lastSubmitted, core.Time(submission.Submitted))
	p.admit(submission)
	return nil
}

func (p *Parent) loadProgress(value []byte) error {
	row := &rows.ParentProgress{}
	if err := proto.Unmarshal(value, row); err != nil {
		return err
	}
	w := p.live[row.Job]
	if w == nil {
		return fmt.Errorf("workflow %d has progress but no submission", row.Job)
	}
	p.lobby.Unloaded(w.id, w.row.GetTicket())
	p.lobby.Loaded(w.id, row.Ticket)
	p.lobby.Names(w.id, w.asked, row.Ticket)
	p.namesakes.set(w.asked.User, w.asked.Name, w.id, row.Ticket.GetArray() == 0)
	w.row, w.offered = row, row.Reserved
	p.weighEvents(w)
	p.running.noteLingering(w)
	p.noteInputs(w)
	w.applyChoice()
	w.applyChanges()
	w.rankAsAccepted()
	p.agreeing.crowd.follow(w)
	p.show(w, core.Time(row.ShownStart), row.Reason)
	include(p.active, w.id, w.decided() || w.spec.Book)
	return nil
}

// Start begins a term, with every link closed.
func (p *Parent) Start() {
	p.agreeing.bounds.Stretch = calibration.Stretch(p.counter.Stretch)
	p.running.registerDying()
	p.searchSoon()
	p.redate()
	p.watchGuess()
	for _, l := range p.links {
		l.closedAt = p.env.Now()
		p.expect(l)
		p.agreeing.aimWithout(l)
	}
	for _, id := range slices.Sorted(maps.Keys(p.losses)) {
		if w := p.live[id]; w != nil {
			p.running.applyFence(w)
			p.show(w, core.Time(w.row.ShownStart), w.row.Reason)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.active)) {
		p.wake(p.live[id])
	}
	for _, r := range slices.Clone(p.reservations.list) {
		p.followSlots(r)
	}
	p.running.reviewAllEpilogs()
	p.startLiens()
	p.partners.Start()
	p.startStaging()
	for _, id := range slices.Sorted(maps.Keys(p.running.dying)) {
		if d := p.running.dying[id]; d.Starts != nil {
			p.running.tellOfCancelSoon(d)
		}
	}
	p.lobby.Start()
}
