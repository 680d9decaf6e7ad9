// Package planner keeps one cluster's queue, and decides what starts when. It counts
// nodes and never names them.
//
// Running jobs and holds are laid on timelines. A pass then gives each queued entry, in
// order of rank, the earliest start that fits. An entry is an ordinary job, which starts
// when that start is now, or a workflow's part, for which the planner answers the parent.
package planner

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
)

// A Host carries out what a planner decides.
type Host interface {
	// Launch starts jobs, and returns those that must wait for a later pass.
	Launch(starts []Start) (left []Start)
	// Displace gives up a hold that is in the way of a higher entry.
	Displace(h *Hold, reason string)
	// SaveHold follows a change to the lots that a hold takes.
	SaveHold(h *Hold)
	// Nudge, Quote and Survey go to the parent.
	Nudge(*wire.Nudge)
	Quote(*wire.Quote)
	Survey(*wire.Survey)
	// RoughEstimate says, at little cost, when a queued entry may start and why it waits.
	RoughEstimate(e *Entry) (core.Time, string)
	// QuoteLater sends q with a better estimate for an entry that is queued, or is
	// queued only for the moment if passing is set.
	QuoteLater(q *wire.Quote, e *Entry, passing bool)
	// Running lists the spans that were given to Occupy, in a fixed order.
	Running() []Span
	// Draining lists the drained nodes that have runs, in a fixed order.
	Draining() []DrainingNode
	// InTheWay counts the free nodes that suit a piece, and that it excludes.
	InTheWay(*tuttiv1.Piece) int32
	// SaveAbsences keeps a row for the next leader.
	SaveAbsences(*rows.ChildAbsences)
	// SaveBooking keeps a booked part for the next leader, until DeleteBooking.
	SaveBooking(*wire.Part)
	DeleteBooking(job uint64)
	// SavePart keeps any other waiting part for the next leader, until DeletePart.
	SavePart(*rows.ChildPart)
	DeletePart(job uint64)
	// SaveUnsaved keeps the earliest reserved start of the waiting parts that are not saved, or zero, and the
	// highest priority of those that may rank anywhere, or nil.
	SaveUnsaved(from int64, unranked *int64)
}

// A Start is an ordinary job whose reserved start is now, and its nodes of each lot.
type Start struct {
	Entry *Entry
	Take  []int32
}

// A Planner is called from one goroutine.
type Planner struct {
	*Queue
	env    core.SchedulerEnv
	timers *timers.Queue
	host   Host
	policy *site.Policy

	layers
	// divisions counts the calls of Divide.
	divisions int

	parts    parts
	holds    holds
	absences absences
	clearing clearing

	reservations reservations
	// passed has, for each job that replaces its lost nodes, the entries that it has overtaken.
	passed map[uint64][]*Entry
	// endings is by workflow.
	endings map[uint64]*ending

	pace      pace
	trial     trial
	deepTrial deepTrial
	sampler   sampler
	surveyor  surveyor
}

// New returns the planner of a cluster that has no nodes up yet. It does not use env
// before Start.
func New(env core.SchedulerEnv, timers *timers.Queue, s *site.Site, cluster *site.Cluster, host Host) *Planner {
	p := &Planner{
		env: env, timers: timers, host: host, policy: &s.Policy,
		pace:   pace{quick: newPass()},
		layers: newLayers(len(cluster.Classes), nil, nil),
		parts: parts{
			byJob: map[uint64]*part{}, alternatives: map[uint64][]*part{},
			unsaved: unsaved{fresh: map[uint64]bool{}}, wave: &wave{}, takes: map[uint64][]int32{},
			allowance: allowance{byOwner: map[*Member]int64{}}, remnants: map[uint64]remnant{},
		},
		holds:    holds{armedByJob: map[uint64]*Hold{}},
		surveyor: surveyor{clusters: len(s.Clusters)},
		absences: absences{row: &rows.ChildAbsences{}},
		passed:   map[uint64][]*Entry{},
		endings:  map[uint64]*ending{},
	}
	p.reservations.tenants = map[string][]*part{}
	p.pace.divide(len(cluster.Classes))
	p.Queue = &Queue{
		Tree:    fairshare.NewTree[*Entry](s.Accounts, s.Policy.HalfLife),
		cluster: cluster, planner: p, quotas: quotas{site: s, byHolder: map[site.Cap]*quota{}},
		index: index{families: map[string]*family{}, priorities: map[int64]int{}},
	}
	return p
}

// entriesInBatch is how many entries a batch lets begin, or withdraws.
const entriesInBatch = 1024

// Age forgets the past, lets usage decay, and lets entries begin.
func (p *Planner) Age(now core.Time) {
	for _, layer := range p.everyLayer() {
		layer.Trim(int64(now))
	}
	p.yielding.Trim(int64(now))
	p.Tree.Decay(now)
	p.begins.RunSome(now, entriesInBatch)
}

// PlanIfDue runs a pass and a survey, if they are called for. It must wait until it is
// known which nodes are up.
func (p *Planner) PlanIfDue(now core.Time) {
	p.noteCapacity(now)
	p.noteExpected()
	p.admit()
	p.reviewTenants()
	p.passIfDue(now)
	p.reviewTenants()
	p.quoteDeepMoves()
	p.tryDeepIfDue(now)
	p.surveyIfDue(now)
}

// beginHorizon is how far ahead a workflow at the front may ask to begin.
func (p *Planner) beginHorizon() time.Duration { return core.BeginHorizons * p.policy.Horizon }

// Total adds up counts of nodes.
func Total(counts []int32) (sum int32) {
	for _, n := range counts {
		sum += n
	}
	return sum
}
