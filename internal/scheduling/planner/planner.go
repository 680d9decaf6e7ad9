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
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
)

// A Host carries out what a planner decides.
type Host interface {
	// Launch starts jobs, and returns those that must wait for a later pass.
	Launch(starts []Start) (left []Start)
	// Displace gives up a hold that is in the way of a higher admin priority.
	Displace(h *Hold)
	// Nudge and Quote go to the parent.
	Nudge(*wire.Nudge)
	Quote(*wire.Quote)
	// RoughEstimate says, at little cost, when a queued entry may start and why it waits.
	RoughEstimate(e *Entry) (core.Time, string)
	// QuoteLater sends q with a better estimate for an entry that is queued, or is
	// queued only for the moment if passing is set.
	QuoteLater(q *wire.Quote, e *Entry, passing bool)
	// Running lists the spans that were given to Occupy, in a fixed order.
	Running() []Span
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
	parts parts
	holds holds

	// dirty is set when a pass might start something, and nextPass is when one may run.
	dirty    bool
	nextPass core.Time
	pass     pass
	yielding yielding
	sampler  sampler
}

// New returns the planner of a cluster that has no nodes up yet. It does not use env
// before Start.
func New(env core.SchedulerEnv, timers *timers.Queue, s *site.Site, cluster *site.Cluster, host Host) *Planner {
	p := &Planner{
		env: env, timers: timers, host: host, policy: &s.Policy,
		layers: newLayers(len(cluster.Classes), nil, nil),
		parts:  parts{byJob: map[uint64]*part{}},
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

// PlanIfDue runs a pass if one is called for. A long pass is followed by a rest,
// or each step of every agreement would queue behind another. Asks do not wait
// for the rest to end: they get a pass that goes only as far as they need.
func (p *Planner) PlanIfDue(now core.Time) {
	brief := now < p.nextPass
	if !p.dirty || brief && len(p.parts.asks) == 0 {
		return
	}
	p.coverShortfalls(now)
	p.yieldToPriority(now)
	p.dirty = brief
	p.pass.run(now, brief)
	if !brief {
		p.nextPass = now.Add(p.pass.rest())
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
