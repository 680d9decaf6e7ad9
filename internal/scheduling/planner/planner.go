// Package planner keeps one cluster's queue, and decides what starts when. It counts
// nodes and never names them.
//
// Running jobs and holds are laid on timelines. A pass then gives each queued entry, in
// order of rank, the earliest start that fits. An entry is an ordinary job, which starts
// when that start is now, or a workflow's part, for which the planner answers the parent.
package planner

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
)

// How long a pass may be put off after a change that seldom starts anything.
const (
	soon        = 10 * time.Millisecond
	afterStarts = time.Second
)

// A Host carries out what a planner decides.
type Host interface {
	// Launch starts jobs, and returns those that must wait for a later pass.
	Launch(starts []Start) (left []Start)
	// Displace gives up a hold that is in the way of a higher admin priority.
	Displace(h *Hold)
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
	// SaveAbsences keeps a row for the next leader.
	SaveAbsences(*rows.ChildAbsences)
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
	parts    parts
	holds    holds
	absences absences

	// dirty is set when a pass might start something, and nextPass is when one may run.
	dirty    bool
	nextPass core.Time
	// later asks for a pass at laterAt.
	later    timers.Timer
	laterAt  core.Time
	pass     pass
	yielding yielding
	sampler  sampler
	surveyor surveyor
}

// New returns the planner of a cluster that has no nodes up yet. It does not use env
// before Start.
func New(env core.SchedulerEnv, timers *timers.Queue, s *site.Site, cluster *site.Cluster, host Host) *Planner {
	p := &Planner{
		env: env, timers: timers, host: host, policy: &s.Policy,
		layers:   newLayers(len(cluster.Classes), nil, nil),
		parts:    parts{byJob: map[uint64]*part{}, behind: map[uint64][]uint64{}},
		absences: absences{row: &rows.ChildAbsences{}},
	}
	p.Queue = &Queue{
		Tree:    fairshare.NewTree[*Entry](s.Accounts, s.Policy.HalfLife),
		cluster: cluster, planner: p,
		shapes: shapeIndex{byKey: map[string]*shape{}},
		sieve:  sieve{byClasses: map[string]int32{}},
	}
	p.pass.planner = p
	return p
}

// Age forgets the past, and lets usage decay.
func (p *Planner) Age(now core.Time) {
	for _, layer := range p.everyLayer() {
		layer.Trim(int64(now))
	}
	p.Tree.Decay(now)
}

// PlanIfDue runs a pass and a survey, if they are called for. It must wait until it is
// known which nodes are up.
func (p *Planner) PlanIfDue(now core.Time) {
	p.noteCapacity(now)
	p.passIfDue(now)
	p.surveyIfDue(now)
}

// passIfDue runs a pass if one is called for. A long pass is followed by a rest,
// or each step of every agreement would queue behind another. Asks do not wait
// for the rest to end: they get a pass that goes only as far as they need.
func (p *Planner) passIfDue(now core.Time) {
	brief := now < p.nextPass
	if !p.dirty || brief && len(p.parts.asks) == 0 {
		return
	}
	p.coverShortfalls(now)
	p.yieldFallbacks(now)
	p.yieldToPriority(now)
	p.dirty = brief
	p.pass.run(now, brief)
	if brief {
		return
	}
	p.nextPass = now.Add(p.pass.rest())
	p.timers.Stop(&p.later)
	// Starts and decay change the order, which may let a job into room that others kept.
	switch {
	case len(p.pass.starts) > 0:
		p.replanIn(afterStarts)
	case p.pass.roomNow:
		p.replanIn(fairshare.DecayStep)
	}
}

// NextPass returns when PlanIfDue next has work.
func (p *Planner) NextPass(now core.Time) core.Time {
	if !p.dirty {
		return core.Never
	}
	return max(now, p.nextPass)
}

// Replan asks for a pass, at the end of this batch or of the present rest.
func (p *Planner) Replan() {
	p.dirty = true
	p.version++
}

// ReplanSoon is Replan for a change that can start only other entries, and seldom does.
// Many such changes share one pass.
func (p *Planner) ReplanSoon() {
	p.version++
	p.replanIn(soon)
}

func (p *Planner) replanIn(d time.Duration) {
	if at := p.env.Now().Add(d); !p.later.Pending() || at < p.laterAt {
		p.laterAt = at
		p.timers.Set(&p.later, at, func() { p.dirty = true })
	}
}

// beginHorizon is how far ahead a workflow at the front may ask to begin. It is
// longer than the horizon, because such a workflow is asking for notice.
func (p *Planner) beginHorizon() time.Duration { return 3 * p.policy.Horizon }

// Total adds up counts of nodes.
func Total(counts []int32) (sum int32) {
	for _, n := range counts {
		sum += n
	}
	return sum
}
